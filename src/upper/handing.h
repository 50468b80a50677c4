#pragma once

#include <functional>

#include "upper/delivery_pace.h"
#include "upper/ledger.h"
#include "upper/server_links.h"

namespace ranpool::upper {

/// One that finds no place here reminds this node of the copy, and is answered then.
using Holders = std::array<NodeId, 4>;

struct Copy {
  protocol::CopyId id;
  protocol::Origin origin;
  Bytes bytes;
  Slot slot = 0;
  protocol::Snr snr;
  Holders holders;
};

/// Hands one site's blocks, gaps and ends to the application, each with its entry of the ledger. A copy's
/// holders are told to free it only once the application has synced an entry that lists it.
class Handing {
 public:
  /// The arguments outlive it.
  Handing(protocol::Context& context, Calls& calls, Ledger& ledger, ServerLinks& servers, DeliveryPace& pace)
      : context_(context), calls_(calls), ledger_(ledger), servers_(servers), pace_(pace) {}

  protocol::Context& context() const { return context_; }
  const Ledger& ledger() const { return ledger_; }
  DeliveryPace& pace() const { return pace_; }

  /// What the site's copies that wait in its streams take of the arena.
  std::size_t& waiting_bytes() { return waiting_bytes_; }
  std::size_t waiting_bytes() const { return waiting_bytes_; }

  /// A copy that is at its user's cursor.
  void deliver(const Copy& copy, bool is_marked);
  /// One that never will be. It comes late, unless the application has had that very block.
  void pass(const Copy& copy, bool is_marked);
  /// One that the ledger lists only for now.
  void list_for_good(const Copy& copy) {
    ledger_.list_for_good(copy.id);
    confirm_when_synced(copy);
  }
  /// For a span that no call of the application's carries.
  void note(const Span& span) { ledger_.note(span); }
  void give_up(const Span& span);
  /// If it `is_accepted`, the operator has already answered the page for it.
  void name_gap(Span gap, bool is_accepted);
  void end(const Span& span, bool is_settled);
  /// Whether the copy may be of a user that went on after this life had given it a settled end.
  bool may_follow_end(const Copy& copy) const;

  void confirm(const protocol::CopyId& id, const Holders& holders) { tell(id, ledger_.call_of(id), holders); }
  /// Once a slot. Calls `on_safe(user, cursor)` for each move of a cursor that has been synced.
  void follow_syncs(const std::function<void(UserId, Seq)>& on_safe);
  /// Whether a gap has been named, or a block has come late, since the last call.
  bool take_news_of_gaps() { return std::exchange(has_news_of_gaps_, false); }
  /// The blocks delivered since the last call.
  std::int64_t take_delivered() { return std::exchange(delivered_, 0); }

 private:
  struct Unsynced {
    Calls::Number call = 0;
    protocol::CopyId id;
    Holders holders = {};
    Seq cursor = 0;  ///< after the call, if it moved one
  };

  /// Of a place's settled ends.
  struct Ends {
    Slot first = slot_at(kNever);
    Generation highest = 0;
  };

  void tell(const protocol::CopyId& id, Calls::Number call, const Holders& holders);
  void confirm_when_synced(const Copy& copy) { unsynced_.push_back({calls_.last(), copy.id, copy.holders}); }
  void on_moved(const Span& span) { unsynced_.push_back({calls_.last(), {0, span.user}, {}, span.next}); }

  protocol::Context& context_;
  Calls& calls_;
  Ledger& ledger_;
  ServerLinks& servers_;
  DeliveryPace& pace_;
  /// Bounded by the servers' held memory, which each of these takes a part of.
  std::deque<Unsynced> unsynced_;
  std::vector<Ends> ends_;  ///< by place, from the first
  std::size_t waiting_bytes_ = 0;
  std::int64_t delivered_ = 0;
  bool has_news_of_gaps_ = true;
};

}  // namespace ranpool::upper
