// small_du POOL_FOLDER SITE SECONDS [--log FILE] [--keys FOLDER] [--state FOLDER]
// A DU with simulated UEs, whose PUSCHs and PDSCHs the pool serves. It runs for so many seconds of air time,
// or until SIGINT or SIGTERM.
#include <csignal>
#include <fstream>
#include <iostream>

#include "mac.h"

namespace {

constexpr du::Slot kSlotsAhead = 4;
constexpr std::chrono::microseconds kTick(500);

std::atomic<bool> stop = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables): for a signal

void run(const du::Options& options, std::chrono::duration<double> duration, Mac& mac) {
  du::Client client(options, mac);
  Radio radio(client);
  const std::vector<du::Cell>& cells = client.cells();
  for (du::Time served{}; served < duration && !stop && !mac.has_failed();) {
    // After a stall, it goes on from the present.
    const du::Time tick = (client.now() / kTick + 1) * kTick;
    client.sleep_until(tick);
    du::Budget budget = client.budget();
    if (!budget.in_service) continue;
    for (int cell = 0; cell < static_cast<int>(cells.size()); ++cell) {
      if (cells[cell].prbs > 0 && tick % cells[cell].slot_time == du::Time{})
        mac.schedule(client, radio, cell, cells[cell].slot_at(tick) + kSlotsAhead, budget);
    }
    served += kTick;
  }
}

}  // namespace

int main(int argc, char** argv) try {
  std::map<std::string, std::string> named = {{"--log", "/dev/null"}, {"--keys", ""}, {"--state", ""}};
  const std::size_t known = named.size();
  for (int at = 4; at + 1 < argc; at += 2) named[argv[at]] = argv[at + 1];
  if (argc < 4 || argc % 2 != 0 || named.size() != known)
    throw std::runtime_error("give POOL_FOLDER SITE SECONDS [--log FILE] [--keys FOLDER] [--state FOLDER]");
  for (const int signal : {SIGINT, SIGTERM})
    static_cast<void>(std::signal(signal, [](int /*number*/) { stop = true; }));
  du::Options options;
  options.folder = argv[1];
  options.site = std::stoi(argv[2]);
  options.keys = named["--keys"];
  options.state = named["--state"];
  std::ofstream log(named["--log"]);
  if (!log) throw std::runtime_error("cannot write " + named["--log"]);
  Mac mac(log);
  run(options, std::chrono::duration<double>(std::stod(argv[3])), mac);
  return mac.report(std::cout) ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "small_du: " << error.what() << '\n';
  return 2;
}
