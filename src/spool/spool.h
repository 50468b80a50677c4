#pragma once

#include "base/slot_ring.h"
#include "spool/host_spool.h"

namespace ranpool::spool {

/// Sends a shard's blocks that stay unconfirmed to the host's log. When the disk is slow, full or failing,
/// blocks stay in memory and in its queue. Only under AckAfter::kDisk does anything wait for it.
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
    if (entry.is_hosts) host_.on_freed(entry);
    entry.spool_hook.unlink();
  }
  /// Call it at least once a slot, with the shard's held memory.
  Nanos on_time(std::size_t held_bytes);

  // These are for AckAfter::kDisk.
  DiskWatch& watch() { return host_.watch(); }
  bool is_synced(const Entry& entry) { return host_.is_synced(entry); }
  /// As of the latest `on_time`.
  const HostSpool::Progress& progress() const { return progress_; }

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
  HostSpool::Progress progress_;
};

}  // namespace ranpool::spool
