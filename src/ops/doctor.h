#pragma once

#include <string>
#include <vector>

#include "base/time.h"

namespace ranpool::ops {

/// What a thread that only reads the clock went through on one CPU.
struct CoreStalls {
  int cpu = 0;
  int over_100_us = 0;
  int over_300_us = 0;
  Nanos longest = 0;
  Nanos lost = 0;  ///< in stalls of over 100 us
};

struct ClockKeeping {
  bool kept = false;  ///< some daemon says that it has the clock
  /// Its estimate. chrony and ntpd give one; linuxptp leaves the kernel's, and systemd-timesyncd writes zero.
  Nanos error = kNoEstimate;
  bool by_ptp = false;  ///< linuxptp is seen to run

  static constexpr Nanos kNoEstimate = millis(16'000);
};

struct HostFacts {
  Nanos measured_for = 0;
  std::vector<CoreStalls> cores;
  std::size_t receive_buffer_bytes = 0;  ///< as granted to a node's socket
  std::size_t send_buffer_bytes = 0;
  std::string vectors;
  std::string clock_source;
  double clock_read_ns = 0;
  ClockKeeping clock;
  std::string governor;    ///< empty if the kernel does not set the frequency
  std::string huge_pages;  ///< the kernel's list, with the choice in brackets
};

struct Diagnosis {
  std::string subject;
  std::string found;
  std::string advice;  ///< empty if nothing needs to change
};

/// Spins on all of these CPUs at once, as a polling server would. It changes nothing on the host.
HostFacts measure_host(const std::vector<int>& cpus, Nanos span);
std::vector<Diagnosis> diagnose(const HostFacts& host);

}  // namespace ranpool::ops
