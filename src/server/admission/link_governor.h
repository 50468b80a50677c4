#pragma once

#include <algorithm>
#include <utility>

#include "protocol/settings.h"
#include "server/admission/admission_constants.h"

namespace ranpool::server {

/// How much of the fronthaul's stated rate may be granted. It shrinks while a queue grows on the link. The
/// measure is the round trip to a site, which needs no agreement between clocks.
class LinkGovernor {
 public:
  explicit LinkGovernor(const protocol::Settings& settings)
      : stated_(settings.link_gbps / 8 * kSlotTime),
        least_share_(kLeastGbps / std::max(settings.link_gbps, 1.0)),
        fibre_(2 * settings.fibre_delay),
        harmless_(kShortWait + static_cast<Nanos>(2 * 8 * settings.mtu / settings.link_gbps)),
        empty_trip_(fibre_ + kShortWait) {}

  /// Once a slot, with its quickest round trip or kNever: one slow packet is a stall somewhere, and only all
  /// is a queue. `used` is the bytes that all servers would have granted, had they done as this one did.
  /// Returns whether it cut the share.
  bool tick(Nanos trip, double used) {
    used_ += (used / stated_ - used_) / (2 * kLoadSlots);
    ++rising_for_;
    if (trip == kNever) {
      queue_ -= std::min(queue_, kSlotTime / 2);
      return false;
    }
    // A delay that lasts, whatever is granted, is the path's own.
    empty_trip_ = std::max(std::min(trip, empty_trip_ + kCreep), fibre_);
    // Only jitter makes trips fall again and again, so the falls measure it.
    jitter_ += (static_cast<double>(std::clamp<Nanos>(last_trip_ - trip, 0, 2 * kShortWait)) - jitter_) /
               (2 * kLoadSlots);
    queue_ = queue_in(trip);
    last_trip_ = trip;
    if (queue_ == 0) {
      share_ = std::min(share_ * (1 + kLinkRegain), kLinkUse);
      rises_ = rising_for_ = 0;
      highest_ = rose_from_ = trip;
    }
    if (trip <= highest_) return false;
    highest_ = trip;
    // A stall leaves a queue that shrinks. It can show as two rises, one for each direction.
    if (++rises_ <= 2) return false;
    // The link carries this much of what is sent. A cut shows only several slots later, so the cuts that
    // follow it stop at half of what the link was seen to carry.
    const double growth =
        static_cast<double>(trip - rose_from_) / static_cast<double>(rising_for_ * kSlotTime);
    const double carried = std::max(1 - growth - kMostError * kLinkRegain, 1 / kMostError);
    share_ = std::max({share_ * carried, std::min(share_, used_ * carried / 2), least_share_});
    return true;
  }

  /// One quick trip shows that a queue has gone, without waiting for the slot's end.
  void on_trip(Nanos trip) { queue_ = std::min(queue_, queue_in(trip)); }

  /// One slot of the whole link.
  double bytes_per_slot() const { return share_ * stated_; }
  /// The part of that which may be granted now. Behind a queue of a slot, all would be late.
  double open_share() const { return std::max(1 - static_cast<double>(queue_) / kSlotTime, 0.0); }

 private:
  // A slower link would not even carry plans, and the way back from a false alarm would be long.
  static constexpr double kLeastGbps = 0.25;
  static constexpr auto kCreep = static_cast<Nanos>(kShortWait / kMachineSlots);

  Nanos queue_in(Nanos trip) const {
    return std::max<Nanos>(trip - empty_trip_ - harmless_ - static_cast<Nanos>(kMostError * jitter_), 0);
  }

  double stated_;
  double least_share_;
  Nanos fibre_;
  Nanos harmless_;
  Nanos empty_trip_;
  Nanos last_trip_ = 0;
  Nanos queue_ = 0;
  // Since there was last no queue.
  Nanos highest_ = 0;
  Nanos rose_from_ = 0;
  Slot rising_for_ = 0;
  std::int64_t rises_ = 0;
  double jitter_ = 0;
  double used_ = 0;
  double share_ = kLinkUse;
};

}  // namespace ranpool::server
