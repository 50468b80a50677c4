#pragma once

#include <algorithm>
#include <cstdint>

#include "cores/cost_scale.h"

namespace ranpool::cores {

/// Tells which of a shard's nearly late results less load would have saved.
///
/// Those are the ones whose jobs ran slowly, and the ones that come again in the next uplink slot, whatever
/// estimate is wrong. The rest are a stall's, which costs the slots that it covers at any load. See
/// journal/stalls.md.
class CloseCalls {
 public:
  /// The uplink's rhythm repeats after `period` slots.
  explicit CloseCalls(Slot period)
      : last_period_((std::uint64_t{2} << std::min(period, kLongestPeriod)) - 1) {}

  /// Once a slot, with its latest result as a share of the window, and the jobs that `scale` was expected of.
  bool is_for_load(double latest_result, const JobTimes& jobs, double scale) {
    ran_ = kFading * ran_ + jobs.spent - jobs.stalled;
    expected_ = kFading * expected_ + scale * jobs.by_table;
    const bool is_close = latest_result > kClose;
    slots_ = slots_ << 1 | (is_close ? 1 : 0);
    return is_close && (ran_ > kSlow * expected_ || (slots_ >> kSameStall & last_period_) != 0);
  }

 private:
  static constexpr double kClose = 0.85;
  /// Close calls that are fewer slots apart may be one stall's.
  static constexpr int kSameStall = 3;
  static constexpr Slot kLongestPeriod = 48;
  /// What a slot leaves of earlier jobs' weight, so that about a window's count.
  static constexpr double kFading = 0.6;
  static constexpr double kSlow = 1.1;

  std::uint64_t last_period_;
  std::uint64_t slots_ = 0;  ///< a bit for each that had a close call, the latest lowest
  double ran_ = 0;
  double expected_ = 0;
};

}  // namespace ranpool::cores
