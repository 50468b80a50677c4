#pragma once

#include "protocol/warrant_messages.h"
#include "upper/roll_call.h"
#include "upper/server_links.h"
#include "upper/turn_taker.h"

namespace ranpool::upper {

/// Keeps a site's protocol::Warrant in its ledger, and tells each boot of each server. The store gets it with
/// the turn, for a server that starts while this node is away.
class Warrantor {
 public:
  using Number = protocol::Warrant::Number;

  /// The arguments outlive it.
  Warrantor(Ledger& ledger, TurnTaker& turn, const Boots& boots, ServerLinks& servers)
      : ledger_(ledger), turn_(turn), boots_(boots), servers_(servers) {}

  /// When the node begins to serve the site.
  void begin();

  Number number() const { return ledger_.head().warrant; }
  /// By the present run.
  bool is_held() const { return protocol::Warrant::is_held(number()); }
  bool is_stored() const { return is_stored_; }
  /// Whether no server, even beyond a cut, still serves one that has been withdrawn.
  bool have_leases_ended() const { return is_stored_ && boots_.now() >= leases_end_; }
  void withdraw() { set(number() | 1); }
  /// Only a turn shows that no other ledger has given a later one.
  void store_again();
  /// Whether no host has been given a later one, though this one may have been withdrawn.
  bool was_issued_last(Number shown) const { return shown == last_issued(); }
  /// An heir has the very memory that had the last one, whose runs thus become its forebears.
  void issue(bool to_heir);
  /// Two memories may have had it, so it gets no heir.
  void withdraw_from_rivals();

  void on_answer(const node::Envelope& server, Number known);
  /// Once a slot.
  void tick(const RollCall& roll);

 private:
  void set(Number next);
  Number last_issued() const { return number() & ~Number{1}; }
  void relabel_unsettled(Number from, Number to);

  Ledger& ledger_;
  TurnTaker& turn_;
  const Boots& boots_;
  ServerLinks& servers_;
  std::pair<Number, node::MapVersion> news_;  ///< the warrant, and when the site was last added or removed
  std::vector<BootTag> told_;                 ///< by server: the boot that knows that
  std::uint64_t changes_ = 0;
  Slot due_ = 0;
  Slot leases_end_ = 0;
  bool is_stored_ = true;
};

}  // namespace ranpool::upper
