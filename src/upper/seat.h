#pragma once

#include <map>
#include <memory>

#include "upper/blank_slots.h"
#include "upper/site_link.h"

namespace ranpool::upper {

/// One site at one upper node, from the claim of its ledger until the last of its downlink. A node that loses
/// the ledger hands in downlink until its successor does, so that a move blanks no slot.
class Seat {
 public:
  /// What `shared` names outlives it.
  Seat(const SiteLink::Shared& shared, int site, protocol::Pair pair);

  int index() const { return tenure_.site; }
  /// This node's latest.
  const protocol::Tenure& tenure() const { return tenure_; }

  /// Drops what it has of an earlier term.
  void claim(node::Term term);
  /// Asks for the ledger if that is still to do, and returns whether it has come just now.
  bool read_ledger();
  /// As Application::resume.
  bool resume();
  /// Whether one of those two has waited for long.
  bool is_overdue() const { return waited_ >= kPatience; }
  /// Once a slot.
  void watch_syncs();
  /// For how many slots the application has owed an answer or a sync, and given none.
  Slot stalled_for() const { return std::max(waited_, unsynced_for_); }
  /// As SiteLink::is_unfinished, or the application has stalled for most of the time that a stop waits.
  bool is_unfinished() const {
    return is_reading_ ||
           (link_ && (stalled_for() >= slot_at(millis(200)) || link_->is_unfinished(is_serving_)));
  }
  /// As Application::has_lost.
  bool has_lost() { return shared_.calls.application().has_lost(index()); }
  /// From now on the link hears and speaks. A downlink that is under way goes on.
  void serve(Slot first_slot);
  /// Nothing more is delivered or confirmed.
  void drop_ledger();
  /// Another node has the site, and its downlink from that slot on.
  void yield(Slot from);

  /// From the claim on.
  bool has_claim() const { return is_reading_ || link_; }
  /// Whether it serves, or waits for neither the operator nor an application that hangs.
  bool is_soon_served() const {
    return is_serving_ || (has_claim() && !is_overdue() && !(link_ && link_->turn().awaits_init()));
  }
  /// Null unless the ledger is read.
  SiteLink* link() const { return link_.get(); }
  SiteLink* serving() const { return is_serving_ ? link_.get() : nullptr; }

  bool sends(Slot slot) const { return from_ <= slot && slot < until_; }
  /// Whether it has nothing left to do.
  bool is_vacant() const;
  protocol::Pair pair() const { return has_heard() ? link_->pair() : pair_; }
  RunId run() const { return has_heard() ? link_->run() : run_; }
  Boot boot() const { return has_heard() ? link_->boot() : boot_; }
  bool is_leaving() const { return duty_.is_leaving(); }
  BlankSlots& blanks() { return blanks_; }

 private:
  static constexpr Slot kPatience = slot_at(millis(500));

  void note_answer(bool has_come, std::string_view task);
  bool has_heard() const { return link_ && link_->has_heard(); }

  SiteLink::Shared shared_;
  node::Duty& duty_;
  protocol::Tenure tenure_;
  BlankSlots blanks_;
  std::unique_ptr<SiteLink> link_;
  bool is_reading_ = false;
  bool is_serving_ = false;
  Slot waited_ = 0;  ///< for the application to answer
  Calls::Number synced_call_ = 0;
  Slot unsynced_for_ = 0;  ///< the call after it
  // As the last link knew them.
  protocol::Pair pair_;
  RunId run_ = 0;
  Boot boot_ = 0;
  Slot from_ = slot_at(kNever);
  Slot until_ = slot_at(kLongAgo);
};

/// By site.
using Seats = std::map<int, Seat>;

}  // namespace ranpool::upper
