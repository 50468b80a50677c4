#pragma once

#include "base/slot_ring.h"
#include "spool/host_spool.h"

namespace ranpool::spool {

/// Sends a shard's blocks that stay unconfirmed to the host's log. Nothing waits for it: when
/// the disk is slow, full or failing, blocks stay in memory and in its queue.
class Spool {
 public:
  Spool(protocol::Context& context, HostSpool& host);

  std::size_t bytes_found() const { return host_.bytes_found(); }
  bool is_unread() const { return host_.is_unread(); }
  void restore(Log::Keep keep) { host_.restore(std::move(keep)); }
  /// The memory that the server's other shards held at the start of this slot.
  std::size_t held_by_others() const { return held_by_others_; }
  /// A block has become held.
  void track(Entry& entry);
  /// To be held while the entry changes.
  std::unique_lock<SpinLock> lock(const Entry& entry) {
    return entry.is_hosts ? host_.lock() : std::unique_lock<SpinLock>();
  }
  /// Before the entry is destroyed.
  void forget(Entry& entry) {
    const auto held = lock(entry);
    entry.spool_hook.unlink();
  }
  /// Call it at least once a slot. `held_bytes` is as for Log::step.
  Nanos on_time(std::size_t held_bytes);

 private:
  /// Queues the blocks that have fallen due.
  void collect();

  protocol::Context& context_;
  HostSpool& host_;
  const Slot wait_slots_;
  SlotRing<Queue> waiting_;  ///< by the slot in which they fall due
  SlotTimer timer_;
  Queue due_;
  Nanos next_step_ = kNever;
  std::size_t held_by_others_ = 0;
};

}  // namespace ranpool::spool
