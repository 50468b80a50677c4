#pragma once

#include <algorithm>
#include <cmath>

#include "base/random.h"
#include "base/time.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig::sim {

/// The times at which one core does nothing, in the middle of a round or a job as anywhere else. Asked about
/// times that never go back.
///
/// A quiet host's are as measured for a spinning thread on a shared virtual machine: over 100 us 2.5 times a
/// second, and over 300 us every 8 s, by the Pareto law through those two points. A busy host's have the rate
/// and the length that the scenario gives.
class Stalls {
 public:
  /// None.
  Stalls() = default;
  Stalls(const Simulation& simulation, std::uint64_t seed, Nanos start)
      : quiet_per_s_(simulation.core_stalls ? kQuietPerSecond : 0),
        busy_per_s_(simulation.stalls_per_s),
        busy_length_(simulation.stall),
        random_(seed) {
    if (quiet_per_s_ + busy_per_s_ == 0) return;
    end_ = start;
    draw();
  }

  /// The first moment from `now` on at which the core runs.
  Nanos next_running(Nanos now) {
    while (end_ <= now) draw();
    return start_ <= now ? end_ : now;
  }
  /// When work of this length ends, if it starts at a moment at which the core runs.
  Nanos end_of(Nanos now, Nanos work) const { return now + work + (start_ < now + work ? end_ - start_ : 0); }

 private:
  static constexpr double kQuietPerSecond = 2.5;
  static constexpr double kShortest = 100e3;
  static constexpr double kLongest = 5e6;
  static constexpr double kTailExponent = 2.73;

  void draw() {
    const double per_s = quiet_per_s_ + busy_per_s_;
    start_ = end_ + static_cast<Nanos>(std::min(-1e9 / per_s * std::log(1 - random_.uniform()), 1e17));
    if (busy_per_s_ > 0 && random_.uniform() * per_s < busy_per_s_) {
      end_ = start_ + busy_length_;
      return;
    }
    const double length = kShortest * std::pow(1 - random_.uniform(), -1 / kTailExponent);
    end_ = start_ + static_cast<Nanos>(std::min(length, kLongest));
  }

  double quiet_per_s_ = 0;
  double busy_per_s_ = 0;
  Nanos busy_length_ = 0;
  Random random_;
  Nanos start_ = kNever;
  Nanos end_ = kNever;
};

}  // namespace ranpool::rig::sim
