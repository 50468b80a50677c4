#include <sys/socket.h>
#include <sys/timex.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <latch>
#include <thread>

#include "live/socket.h"
#include "nr/simd/vector_target.h"
#include "ops/doctor.h"

namespace ranpool::ops {
namespace {

// Not the clock that nodes use, whose steps would pass for stalls.
Nanos steady_now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

CoreStalls spin(int cpu, Nanos span) {
  CoreStalls stalls{cpu};
  for (Nanos last = steady_now(), end = last + span; last < end;) {
    const Nanos now = steady_now();
    const Nanos gap = now - std::exchange(last, now);
    stalls.longest = std::max(stalls.longest, gap);
    if (gap <= micros(100)) continue;
    ++stalls.over_100_us;
    stalls.over_300_us += gap > micros(300) ? 1 : 0;
    stalls.lost += gap;
  }
  return stalls;
}

// The best of several batches, since a stall may hit one.
double clock_read_ns() {
  constexpr int kReads = 1000;
  Nanos best = kNever;
  for (int batch = 0; batch < 20; ++batch) {
    const Nanos start = steady_now();
    for (int read = 0; read < kReads; ++read) live::wall_now();
    best = std::min(best, steady_now() - start);
  }
  return static_cast<double>(best) / kReads;
}

std::string first_line(const std::string& file) {
  std::ifstream in(file);
  std::string line;
  std::getline(in, line);
  return line;
}

ClockKeeping clock_keeping() {
  timex discipline{};
  const int state = adjtimex(&discipline);
  ClockKeeping clock{state >= 0 && state != TIME_ERROR, micros(discipline.esterror)};
  std::error_code hidden;
  for (const std::filesystem::path& process : std::filesystem::directory_iterator("/proc", hidden)) {
    const std::string name = first_line(process / "comm");
    clock.by_ptp |= name == "phc2sys" || name == "ptp4l";
  }
  return clock;
}

}  // namespace

HostFacts measure_host(const std::vector<int>& cpus, Nanos span) {
  HostFacts host;
  host.measured_for = span;
  host.cores.resize(cpus.size());
  std::latch ready(std::ssize(cpus));
  std::vector<std::jthread> threads;
  for (std::size_t i = 0; i < cpus.size(); ++i) {
    threads.emplace_back([&, i] {
      live::run_on({cpus[i]});
      ready.arrive_and_wait();
      host.cores[i] = spin(cpus[i], span);
    });
  }
  threads.clear();

  const live::Socket socket;
  host.receive_buffer_bytes = socket.receive_buffer_bytes();
  int send_bytes = 0;
  socklen_t size = sizeof send_bytes;
  getsockopt(socket.number(), SOL_SOCKET, SO_SNDBUF, &send_bytes, &size);
  host.send_buffer_bytes = send_bytes;

  host.vectors = nr::vector_target();
  host.clock_source = first_line("/sys/devices/system/clocksource/clocksource0/current_clocksource");
  host.clock_read_ns = clock_read_ns();
  host.clock = clock_keeping();
  host.governor =
      first_line("/sys/devices/system/cpu/cpu" + std::to_string(cpus.front()) + "/cpufreq/scaling_governor");
  host.huge_pages = first_line("/sys/kernel/mm/transparent_hugepage/enabled");
  return host;
}

}  // namespace ranpool::ops
