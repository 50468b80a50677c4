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

/// One `T` for each of this server's sites and each open slot. `T` says which slot it holds. Its timers ask
/// for a turn only for the slots that need one.
template <typename T>
class SiteSlots {
 public:
  explicit SiteSlots(const Parts& parts) : sites_(parts.sites), opened_(parts.context.timing.open_slots) {
    std::ranges::fill(opened_, kNone);
    while (rings_.size() < sites_.all().size()) rings_.emplace_back(opened_.size());
  }

  /// The place in which to open that slot.
  T& at(const Site& site, Slot slot) {
    while (rings_.size() <= site.place) rings_.emplace_back(opened_.size());
    opened_[slot] = std::max(opened_[slot], slot);
    newest_ = std::max(newest_, slot);
    return rings_[site.place][slot];
  }
  T* find(int site_index, Slot slot) {
    const Site* site = sites_.find(site_index);
    if (site == nullptr || site->place >= rings_.size()) return nullptr;
    T& place = rings_[site->place][slot];
    return holds(place, slot) ? &place : nullptr;
  }
  template <typename Visit>
  void for_each_in(Slot slot, Visit&& visit) {
    if (opened_[slot] < slot) return;
    for (SlotRing<T>& ring : rings_) {
      if (holds(ring[slot], slot)) visit(ring[slot]);
    }
  }
  /// The slot, and any older one that a stall left in its place.
  template <typename Visit>
  void for_each_ending(Slot slot, Visit&& visit) {
    if (opened_[slot] == kNone) return;
    if (opened_[slot] <= slot) opened_[slot] = kNone;
    for (SlotRing<T>& ring : rings_) {
      if (ring[slot].site != nullptr && ring[slot].slot <= slot) visit(ring[slot]);
    }
  }

  /// As SlotTimer::advance, but returns the time of the next slot in which some `T` `wants` a visit.
  template <typename Visit, typename Wants>
  Nanos advance(SlotTimer& timer, Nanos now, Visit&& visit, Wants&& wants) {
    for (Slot slot = slot_at(timer.advance(now, visit) - timer.time_of(0)); slot <= newest_; ++slot) {
      if (opened_[slot] == slot && std::ranges::any_of(rings_, [&](const SlotRing<T>& ring) {
            return holds(ring[slot], slot) && wants(ring[slot]);
          }))
        return timer.time_of(slot);
    }
    return kNever;
  }

 private:
  static constexpr Slot kNone = slot_at(kLongAgo);

  static bool holds(const T& place, Slot slot) { return place.site != nullptr && place.slot == slot; }

  Sites& sites_;
  SlotRing<Slot> opened_;  ///< the latest that any site has opened in each place, until it ends
  Slot newest_ = kNone;
  std::vector<SlotRing<T>> rings_;
};

}  // namespace ranpool::server
