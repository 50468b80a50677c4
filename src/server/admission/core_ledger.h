#pragma once

#include <boost/container/static_vector.hpp>

#include "base/ids.h"
#include "base/slot_ring.h"
#include "server/admission/admission_constants.h"

namespace ranpool::server {

/// The work that some cores have been promised, by slot, and whether more would end in time.
///
/// A slot's work is taken to start at its last sample, and all slots have the same time from then. So the
/// earliest-deadline demand test is a running sum: what earlier slots leave undone, and the slot's own work,
/// must fit in that time. Work is in the cost tables' nanoseconds. A downlink slot is booked under the uplink
/// slot that it competes with, and that is decided several slots sooner.
class CoreLedger {
 public:
  /// From a slot's last sample.
  struct Windows {
    Nanos queue;   ///< until its work must have ended
    Nanos repeat;  ///< the same if its largest block were done twice
    Nanos crash;   ///< the same if a partner's work were added
  };

  /// `slots` is the most that are booked at once.
  CoreLedger(Windows windows, Slot slots) : windows_(windows), buckets_(slots) {}

  /// Slots before `first` are over. The cores get through `rate` of work in a nanosecond.
  void advance(Slot first, double rate, Windows windows);

  /// What the slots that are over have left undone, where that is known better than by the books.
  void set_backlog(Nanos work) {
    backlog_ = static_cast<double>(work);
    ahead_ = {};
  }

  /// Uplink work that wants a place.
  struct Block {
    Slot slot = 0;
    Nanos work = 0;
    Nanos repeat = 0;     ///< what doing it again would take of all the cores; 0 if it never is
    double tokens = 1;    ///< as Request::tokens
    NodeId partner = {};  ///< who would take it over
    Nanos packets = 0;    ///< the part that the partner has anyway
  };

  /// Whether it would end in time, and leave time for all else that is booked.
  bool fits(const Block& block) const;
  /// Whether an uplink block would be the first in the queue.
  bool is_clear(Slot slot) const { return bucket(slot).longest == 0 && ahead_of(slot).backlog <= 0; }
  /// The uplink work that fits, were it in small blocks; and that which fits without queueing.
  Nanos room(Slot slot, double tokens = 1) const;
  Nanos free(Slot slot) const;
  /// The most that one block may bring, if a partner is to have time to repeat it.
  Nanos largest_block() const;
  /// What could be added now, with every booked slot still ending in its crash window.
  Nanos slack() const;

  void add_block(const Block& block);
  /// Work that is not this ledger's to refuse. It may be negative, to correct an estimate.
  void add(Slot slot, Nanos work);
  /// The same for packets, which come before any job.
  void add_packets(Slot slot, Nanos work);
  /// The same for work that would come here if `partner` crashed.
  void add_takeover(Slot slot, NodeId partner, Nanos work);

  /// What the slot's downlink may still take.
  Nanos downlink_room(Slot slot, double tokens) const;
  /// Counts a request, which if it is excess counts as demand even when it is not `admitted`.
  void add_downlink(Slot slot, Nanos work, bool conforming, bool admitted);

  double downlink_forecast() const { return downlink_forecast_; }
  /// All that is booked for a slot.
  Nanos booked(Slot slot) const { return bucket(slot).uplink + bucket(slot).downlink; }

 private:
  /// What each of a pair would take over from the other.
  struct Takeover {
    NodeId partner;
    Nanos theirs = 0;
    Nanos ours = 0;
  };
  struct Bucket {
    Slot slot = slot_at(kLongAgo);
    Nanos uplink = 0;
    Nanos packets = 0;  ///< the part of `uplink` that is
    Nanos excess = 0;   ///< the same
    Nanos longest = 0;  ///< what repeating its slowest block would take of all the cores
    Nanos takeover = 0;
    Nanos downlink = 0;
    Nanos conforming_downlink = 0;
    Nanos excess_downlink = 0;  ///< asked for
    bool downlink_known = false;
    /// Further partners share the last place, which only overstates.
    boost::container::static_vector<Takeover, 16> takeovers = {};
  };
  /// What earlier slots leave undone at a slot's start.
  struct Ahead {
    Slot slot = slot_at(kLongAgo);
    double backlog = 0;
    double after_crash = 0;
  };

  const Bucket& bucket(Slot slot) const { return buckets_[slot].slot == slot ? buckets_[slot] : empty_; }
  /// Work that comes late is booked under the first slot that is not over.
  Bucket& edit(Slot slot);
  const Ahead& ahead_of(Slot slot) const;
  /// What the downlink leaves for the uplink, in this time from the slot's last sample.
  double supply(Slot slot, Nanos time) const;
  /// The same after a crash, when downlink that is not yet admitted gives way.
  double crash_supply(Slot slot, Nanos time) const;
  double takeover(const Bucket& bucket) const;
  static Takeover& takeover_with(Bucket& bucket, NodeId partner);
  double crash_room(Slot slot) const;
  bool fits_as_excess(const Block& block) const;
  bool fits_partner(const Block& block) const;
  /// The least room of any slot from this one on, with or without a crash.
  double slack_from(Slot slot) const;

  Windows windows_;
  SlotRing<Bucket> buckets_;
  Bucket empty_;
  Slot first_ = slot_at(kLongAgo);
  Slot last_ = slot_at(kLongAgo);
  double backlog_ = 0;  ///< at the start of `first_`
  double rate_ = 1;
  /// Of slots whose downlink is not decided yet: what is kept for conforming requests, and what excess asks.
  double downlink_forecast_ = 0;
  double excess_forecast_ = 0;
  mutable Ahead ahead_;  ///< the same for each block of a slot
};

}  // namespace ranpool::server
