#pragma once

#include <algorithm>
#include <cmath>

namespace ranpool::cores {

/// What a host's own sites usually ask for in one slot of the rhythm. A heavy host or one with a backlog asks
/// for much all the time, so only a sudden rise above this is a surge. See journal/surges.md.
class UsualDemand {
 public:
  /// The newest slot counts for `weight` of the mean, or for more while few have been seen.
  void add(double work, double weight) {
    weight = std::max(weight, 1 / ++seen_);
    deviation_ = std::lerp(deviation_, std::abs(work - mean_), weight);
    mean_ = std::lerp(mean_, work, weight);
  }
  bool is_exceeded_by(double work) const { return work > mean_ + kDeviations * deviation_; }

 private:
  /// Bursts of a steady load seldom go this far over the mean.
  static constexpr double kDeviations = 4;

  double mean_ = 0;
  double deviation_ = 0;
  double seen_ = 0;
};

}  // namespace ranpool::cores
