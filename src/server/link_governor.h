#pragma once

#include <algorithm>

#include "protocol/context.h"

namespace ranpool::server {

/// How much of the fronthaul's stated rate may be granted. It shrinks while a queue stands on the link. The
/// measure is the round trip to a site, which needs no agreement between clocks.
class LinkGovernor {
 public:
  explicit LinkGovernor(const protocol::Context& context)
      : context_(context),
        standing_(2 * context.settings.fibre_delay + micros(70) +
                  static_cast<Nanos>(2 * 8 * context.settings.mtu / context.settings.link_gbps)) {}

  void on_round_trip(Nanos time) { quickest_ = std::min(quickest_, time); }

  /// Once a slot.
  void tick() {
    if (++ticks_ % kWindowSlots != 0) return;
    // The quickest trip of several slots: one slow packet is a stall somewhere, and only all is a queue.
    const bool queue = quickest_ != kNever && quickest_ > standing_;
    quickest_ = kNever;
    // A cut shows only once the slots granted before it have crossed the link.
    cut_last_time_ = queue && !cut_last_time_;
    if (cut_last_time_) share_ = std::max(kLeast, share_ * kCut);
    if (!queue) share_ = std::min(kMost, share_ + kRecovery);
  }

  /// One slot of the whole link.
  double bytes_per_slot() const { return share_ * context_.settings.link_gbps / 8 * kSlotTime; }

 private:
  static constexpr int kWindowSlots = 4;
  static constexpr double kMost = 0.98;
  static constexpr double kLeast = 0.05;
  static constexpr double kCut = 0.75;
  static constexpr double kRecovery = 0.002;

  const protocol::Context& context_;
  Nanos standing_;
  Nanos quickest_ = kNever;
  std::uint64_t ticks_ = 0;
  bool cut_last_time_ = false;
  double share_ = kMost;
};

}  // namespace ranpool::server
