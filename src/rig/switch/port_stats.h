#pragma once

#include <atomic>
#include <span>

#include "rig/check/run_facts.h"
#include "rig/network/network.h"

namespace ranpool::rig {

/// A view of what one thread of the switch has counted, by FronthaulFacts::kInterval. It lives in memory that
/// outlives the switch, starts zeroed, and is read once the switch has ended.
class PortStats {
 public:
  static std::size_t bytes_for(Nanos duration);
  explicit PortStats(MutableBytes memory);

  void add(const NetworkStats& stats, Nanos time);
  /// Unlike the rest, it may be read at any time.
  std::int64_t busy() const { return busy_->load(std::memory_order_relaxed); }
  void add_busy(std::int64_t wall_nanos) { busy_->fetch_add(wall_nanos, std::memory_order_relaxed); }
  /// Adds this thread's part.
  void report(FronthaulFacts& facts, NetworkStats& total) const;

 private:
  std::atomic<std::int64_t>* busy_;
  std::span<NetworkStats> intervals_;  ///< the last takes all that comes after the others
};

}  // namespace ranpool::rig
