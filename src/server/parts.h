#pragma once

#include "server/admission/shard_admission.h"
#include "server/jobs.h"
#include "server/sites.h"

namespace ranpool::server {

/// How far ahead of this server's clock another node's may be.
inline constexpr Slot kClockSlots = 3;

/// What the uplink and the downlink of one server share.
struct Parts {
  protocol::Context& context;
  Peers& peers;
  Sites& sites;
  JobQueue& jobs;
  ShardAdmission& admission;

  /// When to send a note that must be with the partner at this time.
  Nanos before(Nanos time) const { return time - 3 * context.timing.heartbeat / 2; }
  /// Policy::kFifo has no deadlines.
  bool is_fifo() const { return context.settings.policy == protocol::Policy::kFifo; }
  static SiteSlot place(const Site& site, Slot slot, NodeId partner) {
    return {slot, static_cast<std::uint16_t>(site.index), static_cast<std::uint16_t>(site.lane), partner};
  }
};

/// One `T` for each of this server's sites and each open slot. `T` says which slot it holds.
template <typename T>
class SiteSlots {
 public:
  explicit SiteSlots(const Parts& parts) : sites_(parts.sites), open_slots_(parts.context.timing.open_slots) {
    for (const Site& site : sites_.all()) at(site, 0);
  }

  T& at(const Site& site, Slot slot) {
    while (rings_.size() <= site.place) rings_.emplace_back(open_slots_);
    return rings_[site.place][slot];
  }
  T* find(int site_index, Slot slot) {
    const Site* site = sites_.find(site_index);
    return site != nullptr && at(*site, slot).site != nullptr && at(*site, slot).slot == slot
               ? &at(*site, slot)
               : nullptr;
  }
  template <typename Visit>
  void for_each_in(Slot slot, Visit&& visit) {
    for (SlotRing<T>& ring : rings_) {
      if (ring[slot].site != nullptr && ring[slot].slot == slot) visit(ring[slot]);
    }
  }
  /// The slot, and any older one that a stall left in its place.
  template <typename Visit>
  void for_each_ending(Slot slot, Visit&& visit) {
    for (SlotRing<T>& ring : rings_) {
      if (ring[slot].site != nullptr && ring[slot].slot <= slot) visit(ring[slot]);
    }
  }

 private:
  Sites& sites_;
  Slot open_slots_;
  std::deque<SlotRing<T>> rings_;
};

}  // namespace ranpool::server
