#include "ops/doctor.h"

#include <fmt/format.h>

#include <algorithm>

namespace ranpool::ops {
namespace {

// One slot in a thousand may be late, and a core that is away for that share of the time uses it all up.
constexpr double kMostLostShare = 0.001;
constexpr std::size_t kAmpleBufferBytes = std::size_t{4} << 20;
constexpr double kSlowClockReadNs = 150;
// A radio unit's downlink gate closes 50 us before its slot.
constexpr Nanos kMostClockError = micros(25);

Diagnosis diagnose_stalls(const HostFacts& host) {
  CoreStalls all;
  std::vector<int> poor;
  for (const CoreStalls& core : host.cores) {
    all.over_100_us += core.over_100_us;
    all.over_300_us += core.over_300_us;
    all.longest = std::max(all.longest, core.longest);
    if (static_cast<double>(core.lost) > kMostLostShare * static_cast<double>(host.measured_for)) {
      poor.push_back(core.cpu);
    }
  }
  const double core_seconds = static_cast<double>(host.measured_for * std::ssize(host.cores)) / 1e9;
  Diagnosis stalls{
      "stalls",
      fmt::format("{:.1f} a second on a core over 100 us, {:.1f} over 300 us, and the longest {} us "
                  "({} CPUs)",
                  all.over_100_us / core_seconds, all.over_300_us / core_seconds, all.longest / micros(1),
                  host.cores.size()),
      ""};
  if (!poor.empty()) {
    stalls.advice = fmt::format(
        "over 0.1% of the time is lost on CPU {}. Keep other programs and interrupts off a server's CPUs "
        "(isolcpus, nohz_full, irqaffinity), lift any CPU quota, or stretch time with time_scale",
        fmt::join(poor, ", "));
  }
  return stalls;
}

Diagnosis diagnose_clock(const ClockKeeping& clock) {
  const std::string advice = fmt::format(
      "on several machines in real time, keep clocks within {} us with PTP (ptp4l and phc2sys). One machine "
      "needs nothing",
      kMostClockError / micros(1));
  if (!clock.kept) return {"clock", "no daemon keeps it", advice};
  if (clock.error > 0 && clock.error < ClockKeeping::kNoEstimate) {
    return {"clock", fmt::format("kept to about {} us, by its daemon's estimate", clock.error / micros(1)),
            clock.error > kMostClockError ? advice : ""};
  }
  // A container hides the daemon, but only linuxptp leaves the estimate untouched.
  if (clock.by_ptp || clock.error > 0)
    return {"clock", "kept by PTP; ranpool_clock_offset_seconds will show how well", ""};
  return {"clock",
          "kept by a daemon that gives no error, as systemd-timesyncd, which can be milliseconds off",
          advice};
}

std::string advise(bool needed, std::string_view advice) { return std::string(needed ? advice : ""); }
std::string or_unknown(const std::string& text) { return text.empty() ? "not reported" : text; }

}  // namespace

std::vector<Diagnosis> diagnose(const HostFacts& host) {
  return {
      diagnose_stalls(host),
      {"sockets",
       fmt::format("{} kB to receive, and {} kB to send", host.receive_buffer_bytes >> 10,
                   host.send_buffer_bytes >> 10),
       advise(std::min(host.receive_buffer_bytes, host.send_buffer_bytes) < kAmpleBufferBytes,
              "bursts may be lost: sysctl net.core.rmem_max=16777216 net.core.wmem_max=16777216")},
      {"vectors", host.vectors,
       advise(host.vectors == "portable",
              "decoding is several times slower without vector instructions. In a virtual machine, pass the "
              "host's CPU model through")},
      {"clock source",
       fmt::format("{}, {:.0f} ns a reading", or_unknown(host.clock_source), host.clock_read_ns),
       advise(host.clock_read_ns > kSlowClockReadNs,
              "nodes read the clock at every step: boot with clocksource=tsc, or kvm-clock in a virtual "
              "machine")},
      diagnose_clock(host.clock),
      {"governor", or_unknown(host.governor),
       advise(!host.governor.empty() && host.governor != "performance",
              "admission goes by measured cost, which a changing frequency upsets: cpupower frequency-set -g "
              "performance")},
      {"huge pages", or_unknown(host.huge_pages),
       advise(host.huge_pages.find("[never]") != std::string::npos,
              "echo madvise > /sys/kernel/mm/transparent_hugepage/enabled")}};
}

}  // namespace ranpool::ops
