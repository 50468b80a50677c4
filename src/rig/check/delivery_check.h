#pragma once

#include "rig/check/ledger.h"

namespace ranpool::rig {

/// What one carrier's users' application was given: each acknowledged block once and in order, and otherwise
/// word of its loss. The ledger already has the site's and the servers' events.
class DeliveryCheck {
 public:
  DeliveryCheck(const RunContext& run, Ledger& ledger, Findings& findings);

  void on(const history::Deliver& deliver, NodeId node);
  void on(const history::Recovered& recovered, NodeId node);
  void on(const history::Noted& found, NodeId node);
  void on(const history::Gap& gap, NodeId node);
  void on(const history::Rewind& rewind, NodeId node);
  void on(const history::Ending& ending, NodeId node);
  void finish();

 private:
  using Block = Ledger::Block;
  using Fate = Ledger::Fate;
  using User = Ledger::User;

  /// The user that an event of the upper layers is about.
  User& user_at(BlockId id, Nanos t);
  /// Before a call changes anything of the user, so that it can be taken back.
  void begin_call(User& user, history::LedgerDigest ledger);
  void set_fate(User& user, Seq count, Fate fate);
  void name_as_lost(User& user, Seq from, Seq to, Nanos t);
  /// Moves the user's cursor from `id` to `next`, and says what is out of order about that, if anything.
  std::string_view step(User& user, BlockId id, Seq next, history::LedgerDigest ledger);
  /// Judges a block that the application is handed, and returns what is known of it.
  Block* take(BlockId id, User& user, std::uint64_t digest, Nanos t, bool in_doubt);
  /// Takes the user's acknowledged blocks below the count for delivered, in moments that the history lost.
  void skip_unrecorded(User& user, Seq to, Nanos until);
  /// Before 0.7.0 a place had one user at a time, unless that was set aside. False if it is not this one's
  /// turn yet.
  bool move_place(BlockId id);
  /// Whether the user was there when its site's host took the last of its history with it.
  bool was_there_unrecorded(const User& user, Nanos time) const;
  /// Whether the node may have done, between these times, what its history would have had next. If so, it
  /// notes that the run is undecided. Ask only where the answer decides a breach.
  bool is_undecided(NodeId node, Nanos from, Nanos to);
  bool site_leaves_undecided(Nanos by) { return is_undecided(NodeId::site(site_), kLongAgo, by); }
  bool upper_leaves_undecided(Nanos since) {
    return std::ranges::any_of(uppers_, [&](NodeId upper) { return is_undecided(upper, since, kNever); });
  }
  /// Whether a block of the gap may have been acknowledged in moments that its site's history lost.
  bool may_hide_an_ack(const User& user, const history::Gap& gap) const;
  void on_set_aside(BlockId id, User& user, NodeId node, Nanos t);
  void on_end(BlockId id, User& user, const history::Ending& ending);
  void time_delivery(User& user, const Block& block, Nanos t);
  void count_loss(BlockId id, const User& user, const Block& block, bool behind_an_unacked_block);
  void finish_user(BlockId first, const User& user);

  /// How a user was before a call.
  struct Call {
    User* user = nullptr;
    Seq cursor = 0;
    Nanos ended = kNever;
    std::size_t fates = 0;  ///< the length of `fates_`
  };

  const RunContext& run_;
  Ledger& ledger_;
  Findings& findings_;
  int site_;
  const std::set<NodeId>& uppers_;
  std::span<const Resumption> resumptions_;  ///< that are yet to come
  std::vector<Call> calls_;                  ///< kept only while one is
  std::vector<std::pair<Seq, Fate>> fates_;
};

}  // namespace ranpool::rig
