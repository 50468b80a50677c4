#pragma once

#include <boost/container/static_vector.hpp>
#include <string_view>

#include "base/ids.h"
#include "server/admission/admission_constants.h"
#include "server/admission/books.h"

namespace ranpool::server {

/// One shard's view of the work that some cores have been promised, and of whether more would end in time.
///
/// A slot's work is taken to start at its last sample, and all slots have the same time from then. So the
/// earliest-deadline demand test is a running sum: what earlier slots leave undone, and the slot's own work,
/// must fit in that time. A downlink slot is booked under the uplink slot that it competes with, and that is
/// decided several slots sooner.
class CoreLedger {
 public:
  /// From a slot's last sample.
  struct Windows {
    Nanos queue = 0;   ///< until its work must have ended
    Nanos repeat = 0;  ///< the same if its largest block were done twice
    Nanos crash = 0;   ///< the same if a partner's work were added
    /// The end of `crash`, which is only for sites with tokens: for the downlink, and half of it for small
    /// uplink blocks too.
    Nanos lent = 0;
  };
  /// Uplink work that wants a place: a block, or several.
  struct Block {
    Nanos work = 0;
    Nanos packets = 0;    ///< the part that comes before any job
    Nanos passed_on = 0;  ///< what `partner` has to find time for
    Nanos repeat = 0;     ///< what doing it again would take of all the cores; 0 if it never is
    double tokens = 1;    ///< as Request::tokens
    NodeId partner = {};
    bool can_wait = false;  ///< it gives way to what a crash brings
    int owners = 1;  ///< the servers that would die with this one, itself too, and leave work to `partner`
  };

  /// `tdd_pattern` is as in the settings, and outlives it.
  explicit CoreLedger(CoreBooks& books, std::string_view tdd_pattern = {})
      : books_(books), tdd_pattern_(tdd_pattern), backlog_(books.backlog) {}

  /// Once a slot. The samples of `present` are coming in, and the cores do `rate` of work in a nanosecond.
  /// After a crash they do `crash_rate`. This shard is `backlog` behind the books, or ahead if that is
  /// negative.
  void advance(Slot present, double rate, double crash_rate, Windows windows, Nanos backlog);
  /// What a lost partner has granted is real work, until its sites have left it.
  void on_takeover(NodeId partner, bool is_lost);

  /// Works out what earlier slots leave for this one, which the next calls are about.
  void look_at(Slot slot);
  /// The work that could still be done without queueing. It is negative if some already has to.
  Nanos free() const { return static_cast<Nanos>(limits_.free) - page(slot_).uplink.get(slot_); }
  /// The same, as far as the time kept for a crash allows.
  Nanos room() const { return free() - static_cast<Nanos>(std::max(limits_.free - limits_.crash, 0.0)); }
  /// How much more the slot before it has had to place, here or with a standby.
  Nanos short_of_last() const { return placed(slot_ - 1) - placed(slot_); }
  void add_offered(Nanos work) { page(slot_).offered.add(slot_, work); }
  bool has_queue() const { return limits_.ahead > 0; }
  /// Whether it would end in time, and leave time for all else that is booked.
  bool fits(const Block& block) const { return page(slot_).uplink.get(slot_) <= most_before(block); }
  /// The same, and books it if so. Shards that ask at once do not both get the last of the room.
  bool try_add(const Block& block);
  void add(const Block& block);

  /// Work that is not this ledger's to refuse: a partner's packets, what would come here if it crashed, and
  /// what starts now. Each may be negative, to correct an estimate.
  void expect(Slot slot, NodeId partner, Nanos packets, Nanos takeover);
  void add_unplanned(Nanos work) { page(present_).uplink.add(present_, work); }

  /// What the downlink may still take of a slot.
  Nanos downlink_room(Slot slot, double tokens) const;
  bool has_downlink(Slot slot) const { return page(slot).downlink.get(slot) > 0; }
  /// Whether every booked slot would end in time, were it not for what is kept for a slot's downlink.
  bool could_start_downlink() const { return slack().as_it_is + downlink_forecast_ > 0; }
  /// A request counts as demand whether or not it is `admitted`.
  void add_downlink(Slot slot, Nanos work, bool conforming, bool admitted);

  /// What could be added now, with every booked slot still ending in time.
  struct Slack {
    double as_it_is = 0;
    double after_crash = 0;
    Nanos least() const { return static_cast<Nanos>(std::min(as_it_is, after_crash)); }
  };
  Slack slack() const { return slack_from(present_); }
  /// Whether some of the present slot is wanted by nobody.
  bool is_idle_for_a_time() const {
    return after(present_, ahead_of(present_)).backlog <= 0 && slack().least() > 0;
  }
  /// The most that one block may bring, if a partner is to have time to repeat it.
  Nanos largest_block() const;
  Nanos booked() const { return page(present_).uplink.get(present_) + page(present_).downlink.get(present_); }

 private:
  static constexpr std::size_t kMostLost = 8;

  /// What earlier slots leave undone.
  struct Ahead {
    double backlog = 0;
    double after_crash = 0;
  };
  /// The most uplink work that a slot may have, by each test.
  struct Limits {
    double ahead = 0;
    double free = 0;
    double queue = 0;
    double crash = 0;
    double lent = 0;  ///< the same for a small block
    double repeat = 0;
  };

  CoreBooks::Page& page(Slot slot) const { return books_.pages[slot]; }
  Nanos placed(Slot slot) const { return page(slot).uplink.get(slot) + page(slot).offered.get(slot); }
  /// The packets of the uplink slots that follow this one within `time`.
  double later_packets(Slot slot, Nanos time) const;
  /// What the downlink leaves for the uplink, in this time from the slot's last sample.
  double supply(Slot slot, Nanos time) const;
  /// The same after a crash, when downlink that is not yet admitted gives way, less what the crash brings.
  double crash_supply(Slot slot, Nanos time) const;
  /// Of lost partners' grants. Those of the present slot are booked as they start.
  double taken_over(Slot slot) const;
  Ahead after(Slot slot, Ahead ahead) const;
  Ahead ahead_of(Slot slot) const;
  Slack slack_from(Slot slot) const;
  bool fits_partner(const Block& block) const;
  /// How full the slot may be for the block to go in.
  Nanos most_before(const Block& block) const;
  void note(const Block& block);

  CoreBooks& books_;
  std::string_view tdd_pattern_;
  Addend backlog_;
  Windows windows_;
  double rate_ = 1;
  double crash_rate_ = 1;
  double downlink_forecast_ = 0;  ///< what is kept for each slot whose downlink is not decided yet
  Slot present_ = slot_at(kLongAgo);
  Slot slot_ = slot_at(kLongAgo);
  Limits limits_;
  boost::container::static_vector<NodeId, kMostLost> lost_;  ///< the partners that are being taken over
  Slot takeover_ends_ = slot_at(kLongAgo);
};

}  // namespace ranpool::server
