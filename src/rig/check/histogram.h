#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace ranpool::rig {

/// Durations, rounded up to whole microseconds: exact below 4,096 us, and within 0.05% above.
class Histogram {
 public:
  void add(Nanos duration);
  void merge(const Histogram& other);

  std::uint64_t count() const { return count_; }
  std::int64_t max_us() const { return max_us_; }
  double mean_us() const { return count_ == 0 ? 0 : static_cast<double>(sum_us_) / count_; }
  /// The least duration that this share of all do not exceed; 0 if there are none.
  std::int64_t quantile_us(double share) const;
  std::uint64_t count_above_us(std::int64_t limit) const;

 private:
  std::vector<std::uint64_t> buckets_;
  std::uint64_t count_ = 0;
  std::uint64_t sum_us_ = 0;
  std::int64_t max_us_ = 0;
};

}  // namespace ranpool::rig
