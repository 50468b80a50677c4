#pragma once

#include <algorithm>
#include <utility>

#include "protocol/timing.h"
#include "server/admission/admission_constants.h"

namespace ranpool::server {

/// How much of the fronthaul's stated rate may be granted. A queue on the link shows in the round trip to a
/// site, which needs no agreement between clocks. It brakes the grants only while it stands, and what the
/// link delivers meanwhile is its rate.
class LinkGovernor {
 public:
  explicit LinkGovernor(const protocol::Settings& settings)
      : stated_(settings.link_gbps / 8 * kSlotTime),
        least_share_(kDrainShare * kLeastGbps / std::max(settings.link_gbps, 1.0)),
        probe_(probe_within(protocol::Timing(settings))),
        fibre_(2 * settings.fibre_delay),
        harmless_(kShortQueue + static_cast<Nanos>(2 * 8 * settings.mtu / settings.link_gbps)),
        empty_trip_(fibre_ + kShortQueue) {}

  /// Once a slot, with its quickest round trip or kNever: one slow packet is a stall somewhere, and only all
  /// is a queue. `delivered` is the bytes that lately reached the whole pool in one slot, and `is_short` says
  /// that more was wanted than the rate allowed. Returns whether it lowered the rate.
  bool tick(Nanos trip, double delivered, bool is_short) {
    const Nanos before = queue_;
    measure_queue(trip);
    if (queue_ > 0 && calm_ > kFeedbackSlots) spell_ = {};
    calm_ = queue_ > 0 ? 0 : calm_ + 1;
    const double carried = delivered / stated_;
    flowing_ = carried > 0 ? flowing_ + 1 : 0;
    // The first news is of the link as it was before.
    if (spell_.slots > 0) spell_.note(carried);
    spell_.was_long |= queue_ > kSlotTime;
    // After a stall or a dip the link soon delivers far more than it did behind the queue. A slow one never
    // does.
    if (carried > 2 * carried_when_full_) share_ = std::clamp(kTrust * carried, share_, kLinkUse);
    is_probing_ = queue_ == 0 && is_short && std::exchange(may_probe_, false);
    if (queue_ == 0) {
      is_slow_ &= !was_full_ || carried <= kRecovered * carried_when_full_;
      // A lull says nothing of a link that has been found slow.
      if (is_slow_ && !is_short) return false;
      const double gain = 1 + kRegain * std::max(++regained_ / kCalmSlots, 1.0);
      for (double* share : {&share_, &while_slow_}) *share = std::min(*share * gain, kLinkUse);
      return false;
    }
    regained_ = 0;
    // Short queues would let the rate creep far above a link's that is known, until one burst is late.
    if (is_slow_ && was_full_)
      while_slow_ = std::min(while_slow_, std::max(kRecovered * carried_when_full_, least_share_));
    if (++spell_.slots <= kFeedbackSlots || queue_ < before - 2 * kSlotTime) return false;
    // A link that delivers nothing, or only by fits, has stalled, which says nothing of its rate.
    if (flowing_ < kFeedbackSlots) return false;
    if (spell_.was_long) find_slow();
    // By steps that grow with the queue, since one on the downlink alone leaves the uplink short of the rate.
    const double step = kStep * std::min(static_cast<double>(queue_) / kSlotTime, 1.0);
    const double learnt = std::max({kDrainShare * spell_.most_carried, share_ * (1 - step), least_share_});
    return learnt < std::exchange(share_, std::min(share_, learnt));
  }

  /// Whether it wants to know what the link delivers.
  bool is_measuring() const { return was_silent_ || calm_ <= kFeedbackSlots || share_ < kLinkUse; }
  /// One slot of the whole link.
  double bytes_per_slot() const {
    return (is_slow_ ? std::min(share_, while_slow_ * (is_probing_ ? probe_ : 1)) : share_) * stated_;
  }
  /// The part of that which may be granted now, given this slot's quickest trip so far. Behind a queue of a
  /// slot, all would be late. A queue that grows fast lets no trip through for a slot, so then one is enough.
  double open_share(Nanos trip = kNever) const {
    const Nanos queue = was_silent_ && trip != kNever ? queue_in(trip) : std::min(queue_, queue_in(trip));
    return std::max(1 - static_cast<double>(queue) / kSlotTime, 0.0);
  }
  bool shows_queue(Nanos trip) const { return queue_in(trip) > 0; }

 private:
  /// A slower link would not even carry plans, and the way back from a false alarm would be long.
  static constexpr double kLeastGbps = 0.25;
  static constexpr Nanos kShortQueue = micros(90);
  /// From a queue's start until what the link delivers is known.
  static constexpr Slot kFeedbackSlots = 3;
  /// The most that the rate loses in a slot, and what it at first regains in one without a queue.
  static constexpr double kStep = 0.2;
  static constexpr double kRegain = 0.01;
  /// The part of a learnt rate that is granted, so that the queue drains.
  static constexpr double kDrainShare = 0.92;
  /// A link that has recovered is trusted with this many times what it has been seen to deliver.
  static constexpr double kTrust = 6;
  /// A link that delivers this many times what it did behind a queue has recovered.
  static constexpr double kRecovered = 1.15;
  /// A rate that has risen and met no queue for this long was learnt from a link that has since recovered.
  static constexpr double kCalmSlots = 16;
  static constexpr auto kCreep = static_cast<Nanos>(kShortQueue / kMachineSlots);
  static constexpr double kJitterSlots = 16;
  static constexpr double kJitterMargin = 4;

  /// One queue, from its start until it has been gone for long enough to hear how it drained.
  struct Spell {
    double most_carried = 0;
    Slot slots_at_most = 0;  ///< that delivered about that much
    Slot slots = 0;
    bool was_long = false;  ///< over a slot

    void note(double carried) {
      if (carried > kRecovered * most_carried) slots_at_most = 0;
      most_carried = std::max(most_carried, carried);
      slots_at_most += kRecovered * carried > most_carried ? 1 : 0;
    }
  };

  /// A slow link is granted what it delivered, since a queue can drain before the steps have found the rate.
  /// One slot has this many times that, to show a recovery. If there is none, it queues for half of its time.
  static double probe_within(const protocol::Timing& timing) {
    return 1 + static_cast<double>(timing.last_result - timing.samples_due) / 2 / kSlotTime;
  }
  void find_slow() {
    // A later queue may be the downlink's, behind which the uplink delivers only what it was granted.
    if (!is_slow_ || spell_.most_carried >= carried_when_full_) {
      carried_when_full_ = spell_.most_carried;
      was_full_ = spell_.slots_at_most >= kFeedbackSlots;
    }
    while_slow_ = std::max(spell_.most_carried, least_share_);
    may_probe_ |= !std::exchange(is_slow_, true);
  }
  void measure_queue(Nanos trip) {
    was_silent_ = trip == kNever;
    if (was_silent_) {
      queue_ -= std::min(queue_, kSlotTime / 2);
      return;
    }
    // A delay that lasts, whatever is granted, is the path's own.
    empty_trip_ = std::max(std::min(trip, empty_trip_ + kCreep), fibre_);
    // Only jitter makes trips fall again and again, so the falls measure it.
    const Nanos fall = std::clamp<Nanos>(std::exchange(last_trip_, trip) - trip, 0, 2 * kShortQueue);
    jitter_ += (static_cast<double>(fall) - jitter_) / kJitterSlots;
    queue_ = queue_in(trip);
  }
  Nanos queue_in(Nanos trip) const {
    return std::max<Nanos>(trip - empty_trip_ - harmless_ - static_cast<Nanos>(kJitterMargin * jitter_), 0);
  }

  double stated_;
  double least_share_;
  double probe_;
  Nanos fibre_;
  Nanos harmless_;
  Nanos empty_trip_;
  Nanos last_trip_ = 0;
  double jitter_ = 0;
  Nanos queue_ = 0;
  Slot calm_ = kFeedbackSlots + 1;  ///< since there was last a queue
  Slot flowing_ = 0;                ///< since the link last delivered nothing
  bool was_silent_ = false;         ///< the last slot had no round trip
  bool may_probe_ = false;
  bool is_probing_ = false;
  Spell spell_;
  double carried_when_full_ = 1;
  bool was_full_ = false;  ///< the uplink delivered that steadily, so the queue was not the downlink's alone
  bool is_slow_ = false;   ///< it has not delivered much more than that since
  double regained_ = 0;    ///< slots in which the rate rose, since there was last a queue
  double share_ = kLinkUse;
  double while_slow_ = kLinkUse;
};

}  // namespace ranpool::server
