#pragma once

#include <algorithm>
#include <cmath>

#include "base/random.h"
#include "base/time.h"

namespace ranpool::rig::sim {

/// The times at which one core does nothing, as measured for a spinning thread on a shared virtual machine:
/// over 100 us 2.5 times a second, and over 300 us every 8 s. The lengths follow the Pareto law through
/// those two points. Asked about times that never go back.
class Stalls {
 public:
  /// None.
  Stalls() = default;
  Stalls(std::uint64_t seed, Nanos start) : random_(seed), end_(start) { draw(); }

  /// The first moment from `now` on at which the core runs.
  Nanos next_running(Nanos now) {
    while (end_ <= now) draw();
    return start_ <= now ? end_ : now;
  }
  /// When work of this length ends, if it starts at a moment at which the core runs.
  Nanos end_of(Nanos now, Nanos work) const { return now + work + (start_ < now + work ? end_ - start_ : 0); }

 private:
  static constexpr double kMeanGap = 400e6;
  static constexpr double kShortest = 100e3;
  static constexpr double kLongest = 5e6;
  static constexpr double kTailExponent = 2.73;

  void draw() {
    start_ = end_ + static_cast<Nanos>(-kMeanGap * std::log(1 - random_.uniform()));
    const double length = kShortest * std::pow(1 - random_.uniform(), -1 / kTailExponent);
    end_ = start_ + static_cast<Nanos>(std::min(length, kLongest));
  }

  Random random_;
  Nanos start_ = kNever;
  Nanos end_ = kNever;
};

}  // namespace ranpool::rig::sim
