#pragma once

#include "upper/ledger.h"

namespace ranpool::upper {

/// Shows, by the map's store, that a ledger is its site's latest. It saves a random value in the ledger
/// beside the store's last, and then swaps it into the store. So a backup or a copy from before that has
/// neither value.
class TurnTaker {
 public:
  /// The first three outlive it.
  TurnTaker(protocol::Context& context, Calls& calls, Ledger& ledger, node::Term term);

  /// Whether the ledger has the store's value, or the store has gone back.
  bool is_latest(const node::Turn& stored) const;
  /// Whether this life has taken one.
  bool has_turn() const { return has_turn_; }
  /// Another ledger has. It lasts.
  bool is_stale() const { return is_stale_; }
  /// Takes another, in the background.
  void renew() { is_wanted_ = true; }
  bool is_taking() const { return is_wanted_ || step_ != Step::kIdle; }

  /// Once a slot, with the pages that the store is to show. Returns those that the operator has accepted.
  node::PageNames tick(const node::PageNames& pages);

 private:
  enum class Step : std::uint8_t { kIdle, kSaving, kSwapping, kRefusing };

  bool is_empty() const { return inherited_ == 0 && ledger_.is_blank(); }
  bool is_adopted(const node::Turn& stored) const;
  void rule_out_a_wipe();
  void refuse(const node::Turn& stored);
  void publish(const node::Turn& stored);
  void propose(const node::Turn& stored, bool is_ours);

  protocol::Context& context_;
  Calls& calls_;
  Ledger& ledger_;
  std::uint64_t inherited_;  ///< the last life's swap may reach the store after this one has read it
  /// The turn in which an `accept` counts. One in another has been used, and is back with a restored store.
  std::uint64_t current_ = inherited_;
  node::PageNames pages_ = {};
  node::Holder holder_;
  /// A claim may come late. What the store had before it must not take the place of a later turn's value.
  std::uint64_t awaited_read_ = 0;
  std::uint64_t changes_ = 0;
  std::uint64_t drawn_ = 0;
  Step step_ = Step::kIdle;
  node::Turn from_;
  Calls::Number saved_by_ = 0;
  bool is_wanted_ = true;
  bool has_turn_ = false;
  bool is_stale_ = false;
  bool follows_wipe_ = false;
};

}  // namespace ranpool::upper
