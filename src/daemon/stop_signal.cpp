#include "daemon/stop_signal.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <initializer_list>
#include <string>

namespace ranpool::daemon {
namespace {

// Every polling core reads it, so it has a cache line to itself.
struct alignas(64) {
  std::atomic<bool> raised = false;
} flag;

bool is_systemd_service() {
  const char* started = std::getenv("SYSTEMD_EXEC_PID");
  return started != nullptr && started == std::to_string(getpid());
}

void handle_with(void (*handler)(int)) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    // A shell starts background jobs with SIGINT ignored, yet one sent to the job by its id is meant.
    if (std::signal(number, handler) == SIG_IGN && number == SIGHUP) std::signal(number, SIG_IGN);
  }
}

}  // namespace

const std::atomic<bool>& stop_signal() {
  // A service has no terminal to lose, and systemd would not start it again.
  if (is_systemd_service()) std::signal(SIGHUP, SIG_IGN);
  handle_with([](int) { flag.raised = true; });
  return flag.raised;
}

void forget_stop_signal() { handle_with(SIG_DFL); }

}  // namespace ranpool::daemon
