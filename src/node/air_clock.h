#pragma once

#include <atomic>

#include "base/time.h"

namespace ranpool::node {

/// A node's clock: the host's monotonic clock, which nobody steps, and a lead that only protocol::ClockCheck
/// moves. It outlives the node's process as the MAC's and the application's slots do, and goes in a reboot.
///
/// Valid as zeroed shared memory, which is *unset*: it then shows a time years before slot 0. So a node that
/// does not know the time has no slot to serve, and learning it is always a step forward.
class AirClock {
 public:
  static constexpr bool is_set(Nanos time) { return time > kUnsetFrom / 2; }

  Nanos at(Nanos steady) const { return steady + kUnsetFrom + lead_.load(std::memory_order_relaxed); }
  void step(Nanos by) { lead_ += by; }
  /// For a rig, which knows that its hosts start right.
  void set(Nanos steady, Nanos time) { lead_ = time - steady - kUnsetFrom; }
  void forget() { lead_ = 0; }

 private:
  static constexpr Nanos kUnsetFrom = kLongAgo / 4;

  std::atomic<Nanos> lead_ = 0;
};

/// What a node's disk tells it of the pool's time after a reboot. There is none while the pool is at its
/// host's.
struct LastLead {
  Nanos lead = 0;   ///< of the pool's time over the host's clock
  Nanos until = 0;  ///< the node did not run beyond this time of the pool
};

}  // namespace ranpool::node
