#include "rig/launch/child.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "live/system.h"

namespace ranpool::rig {
namespace {

constexpr int kFirstFreeDescriptor = 3;
constexpr int kCouldNotStart = 127;

// The parent has other threads, so nothing here may allocate.
[[noreturn]] void become(pid_t parent, char* const* arguments, std::vector<int>& descriptors,
                         const std::vector<int>& cpus) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kCouldNotStart);
  setpgid(0, 0);
  // Outside the terminal's foreground group, writing an error could otherwise stop it.
  std::signal(SIGTTOU, SIG_IGN);
  live::run_on(cpus);
  // Out of the way first, since one may have the number that another is to get.
  const int above = kFirstFreeDescriptor + static_cast<int>(descriptors.size());
  for (int& descriptor : descriptors) descriptor = fcntl(descriptor, F_DUPFD_CLOEXEC, above);
  for (int target = kFirstFreeDescriptor; const int descriptor : descriptors) dup2(descriptor, target++);
  execv(arguments[0], arguments);
  _exit(kCouldNotStart);
}

double seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

Child::Child(const Command& command) {
  std::vector<char*> arguments(command.arguments.size() + 1);
  for (std::size_t i = 0; i < command.arguments.size(); ++i) {
    arguments[i] = const_cast<char*>(command.arguments[i].c_str());
  }
  std::vector<int> descriptors = command.descriptors;
  const pid_t parent = getpid();
  pid_ = live::checked(fork(), "cannot start a process");
  if (pid_ == 0) become(parent, arguments.data(), descriptors, command.cpus);
}

Child::~Child() {
  signal(SIGKILL);
  while (pid_ != 0 && waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void Child::signal(int number) const {
  if (pid_ != 0) kill(pid_, number);
}

std::optional<Child::End> Child::reap(bool wait) {
  int status = 0;
  rusage usage{};
  if (pid_ == 0 || TEMP_FAILURE_RETRY(wait4(pid_, &status, wait ? 0 : WNOHANG, &usage)) != pid_) return {};
  pid_ = 0;
  const double cpu_s = seconds(usage.ru_utime) + seconds(usage.ru_stime);
  if (WIFEXITED(status)) {
    return End{fmt::format("exited with status {}", WEXITSTATUS(status)), WEXITSTATUS(status), cpu_s};
  }
  return End{fmt::format("was ended by SIG{}", sigabbrev_np(WTERMSIG(status))), std::nullopt, cpu_s};
}

}  // namespace ranpool::rig
