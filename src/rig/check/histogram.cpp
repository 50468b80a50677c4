#include "rig/check/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace ranpool::rig {
namespace {

constexpr int kExactBits = 12;
constexpr std::size_t kPerOctave = std::size_t{1} << (kExactBits - 1);

std::size_t bucket_of(std::uint64_t us) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(us)) - kExactBits);
  return shift * kPerOctave + (us >> shift);
}

std::int64_t top_of(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket / kPerOctave, 1) - 1;
  return static_cast<std::int64_t>(((bucket - shift * kPerOctave + 1) << shift) - 1);
}

}  // namespace

void Histogram::add(Nanos duration) {
  const std::int64_t us = (std::max<Nanos>(duration, 0) + micros(1) - 1) / micros(1);
  const std::size_t bucket = bucket_of(us);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++count_;
  sum_us_ += us;
  max_us_ = std::max(max_us_, us);
}

void Histogram::merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  sum_us_ += other.sum_us_;
  max_us_ = std::max(max_us_, other.max_us_);
}

std::int64_t Histogram::quantile_us(double share) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(share * count_));
  std::uint64_t seen = 0;
  for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen >= rank && seen > 0) return std::min(top_of(bucket), max_us_);
  }
  return max_us_;
}

std::uint64_t Histogram::count_above_us(std::int64_t limit) const {
  const std::size_t first = std::min(bucket_of(limit) + 1, buckets_.size());
  return std::accumulate(buckets_.begin() + first, buckets_.end(), std::uint64_t{0});
}

}  // namespace ranpool::rig
