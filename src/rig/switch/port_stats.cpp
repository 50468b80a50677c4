#include "rig/switch/port_stats.h"

#include <algorithm>

namespace ranpool::rig {
namespace {
// A longer run gets totals only, so that its memory does not grow.
constexpr Nanos kLongestCharted = millis(3'600'000);
}  // namespace

std::size_t PortStats::bytes_for(Nanos duration) {
  const Nanos charted = duration > kLongestCharted ? 0 : duration;
  return sizeof(*busy_) + (charted / FronthaulFacts::kInterval + 2) * sizeof(NetworkStats);
}

PortStats::PortStats(MutableBytes memory)
    : busy_(reinterpret_cast<std::atomic<std::int64_t>*>(memory.data())),
      intervals_(reinterpret_cast<NetworkStats*>(busy_ + 1),
                 (memory.size() - sizeof(*busy_)) / sizeof(NetworkStats)) {}

void PortStats::add(const NetworkStats& stats, Nanos time) {
  const auto interval = static_cast<std::size_t>(std::max<Nanos>(time, 0) / FronthaulFacts::kInterval);
  intervals_[std::min(interval, intervals_.size() - 1)].merge(stats);
}

void PortStats::report(FronthaulFacts& facts, NetworkStats& total) const {
  for (const NetworkStats& stats : intervals_) total.merge(stats);
  facts.uplink_bytes = total.uplink_bytes;
  facts.downlink_bytes = total.downlink_bytes;
  facts.peak_queue_bytes = total.peak_queue_bytes;
  facts.dropped = total.dropped;

  const std::size_t count = intervals_.size() - 1;
  facts.uplink_bytes_by_interval.resize(count);
  facts.peak_queue_bytes_by_interval.resize(count);
  facts.dropped_by_interval.resize(count);
  for (std::size_t i = 0; i < count; ++i) {
    facts.uplink_bytes_by_interval[i] += intervals_[i].uplink_bytes;
    facts.dropped_by_interval[i] += intervals_[i].dropped;
    std::uint64_t& peak = facts.peak_queue_bytes_by_interval[i];
    peak = std::max(peak, intervals_[i].peak_queue_bytes);
  }
}

}  // namespace ranpool::rig
