#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// What the rig's work costs, in microseconds of a core. Hosts differ most in what the kernel takes for a
/// packet, by five times and more.
struct RigPrices {
  struct Packet {
    double each = 0;
    double kilobyte = 0;
  };

  /// A guess, for when there is no time to lose or nothing will poll.
  static RigPrices usual(const Scenario& scenario);
  /// Times this host for a few milliseconds.
  static RigPrices measure(const Scenario& scenario);

  /// Devices, channel and compression for one carrier's slot: when it is idle, and more when it is full.
  double idle_uplink = 0;
  double full_uplink = 0;
  /// On loopback.
  Packet sending;
  Packet receiving;
};

}  // namespace ranpool::rig
