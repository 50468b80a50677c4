#include "live/dpdk/eal.h"

#include <rte_eal.h>
#include <sys/mman.h>
#include <unistd.h>

#include <future>
#include <numeric>

#include "live/dpdk/check.h"
#include "live/system.h"

namespace ranpool::live {
namespace {

bool names_cores(const std::string& argument) {
  return argument.starts_with("-l") || argument.starts_with("-c") || argument.starts_with("--lcores");
}

bool may_lock(std::size_t bytes) {
  void* trial = mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
  return trial != MAP_FAILED && munmap(trial, bytes) == 0;
}

// Its frames hold 2 kB unless it is told otherwise. It drops what is longer, and reports that as sent.
void size_af_packet(std::string& argument, std::size_t frame_bytes, std::size_t longest_frame) {
  if (argument.find("_af_packet") == std::string::npos || argument.find("iface=") == std::string::npos)
    return;
  const auto given = [&](std::string_view key) {
    const std::size_t at = argument.find(key);
    return at == std::string::npos ? 0 : std::strtoul(&argument[at + key.size()], nullptr, 10);
  };
  // The kernel's own header and padding come first.
  constexpr std::size_t kLead = 70;
  const std::size_t frame = given("framesz=") != 0 ? given("framesz=") : frame_bytes;
  if (frame < kLead + longest_frame || frame > frame_bytes) {
    throw InputError(fmt::format("DPDK: framesz={} does not suit fronthaul.mtu: leave it out, or give {}",
                                 frame, frame_bytes));
  }
  if (given("framesz=") == 0) argument += fmt::format(",framesz={}", frame);
  // The driver takes frames to lie end to end, across the kernel's blocks.
  const std::size_t block = std::lcm(frame, static_cast<std::size_t>(getpagesize()));
  if (given("blocksz=") == 0) {
    argument += fmt::format(",blocksz={}", block);
  } else if (given("blocksz=") % block != 0) {
    throw InputError(fmt::format("DPDK: blocksz must be a multiple of {}: leave it out", block));
  }
  if (given("framecnt=") != 0) return;
  // Each queue has two rings, which are locked in memory.
  const std::size_t rings = 2 * std::max(given("qpairs="), 1UL);
  for (const std::size_t frames : {512, 256, 128}) {
    if (may_lock(rings * frames * frame)) {
      argument += fmt::format(",framecnt={}", frames);
      return;
    }
  }
  throw InputError(
      fmt::format("DPDK: AF_PACKET locks {} kB of memory: raise `ulimit -l`", rings * frame / 2));
}

}  // namespace

void start_eal(std::vector<std::string> arguments, std::size_t frame_bytes, std::size_t longest_frame) {
  for (std::string& argument : arguments) size_af_packet(argument, frame_bytes, longest_frame);
  static bool started = false;
  if (started) return;
  const int spare_cpu = allowed_cpus().back();
  if (std::ranges::none_of(arguments, names_cores))
    arguments.insert(arguments.begin(), fmt::format("--lcores=0@{}", spare_cpu));
  arguments.insert(arguments.begin(), {"ranpool", "--no-shconf", "--no-telemetry", "--log-level=error"});
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  // On a thread of its own, which DPDK pins. Its own threads may use any other CPU that this one could.
  const auto start = [&] {
    run_on({spare_cpu});
    return rte_eal_init(static_cast<int>(arguments.size()), pointers.data()) < 0 ? -rte_errno : 0;
  };
  check(std::async(std::launch::async, start).get(), "cannot start");
  started = true;
}

}  // namespace ranpool::live
