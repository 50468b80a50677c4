#pragma once

#include <rte_mbuf.h>
#include <rte_ring.h>

#include <atomic>
#include <deque>

#include "base/spin_lock.h"
#include "live/dpdk/dpdk.h"

namespace ranpool::live {

/// Brings each frame of a device on a real network to its shard, and drops those for others.
///
/// A card that steers gives each shard its own queue. Where it does not, whichever shard looks for frames
/// reads every queue and sorts them into rings. So no shard waits for another's round, or does all the work.
class DpdkIntake {
 public:
  static constexpr int kBurst = 32;
  static constexpr unsigned kRingFrames = 1024;

  /// `counters` outlives it.
  DpdkIntake(std::uint16_t device, int numa_node, const DpdkOptions& options, bool steers,
             node::Counters& counters);
  DpdkIntake(const DpdkIntake&) = delete;
  DpdkIntake& operator=(const DpdkIntake&) = delete;
  ~DpdkIntake();

  /// Fills `frames`, whose Ethernet headers are then without a tag, and returns how many there are. For each
  /// shard one thread at a time calls it.
  unsigned receive(std::uint16_t shard, std::span<rte_mbuf*, kBurst> frames, bool& has_more);
  /// A card that took the rules may still not follow them.
  bool steers() const { return steers_.load(std::memory_order_relaxed); }

 private:
  struct alignas(64) Lane {
    /// Of the card's queue with this number.
    SpinLock lock;
    rte_ring* ring = nullptr;
  };

  /// Leaves those for shard `keep` in `frames`, and returns how many. Sets `has_more` if the burst was full.
  unsigned sort(std::uint16_t queue, std::optional<int> keep, std::span<rte_mbuf*, kBurst> frames,
                bool& has_more);
  std::optional<int> shard_of(rte_mbuf& frame) const;

  std::uint16_t device_;
  std::vector<NodeId> nodes_;
  int vlan_;
  node::Counters* counters_;
  std::atomic<bool> steers_;
  std::deque<Lane> lanes_;
};

}  // namespace ranpool::live
