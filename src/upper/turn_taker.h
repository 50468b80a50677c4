#pragma once

#include "upper/inquiry.h"
#include "upper/pages.h"

namespace ranpool::upper {

/// Shows, by the map's store, that a ledger is its site's latest. It saves a random value in the ledger
/// beside the store's last, and then swaps it into the store. So a backup or a copy from before that has
/// neither value. It takes no turn for a later backup either, if the Inquiry shows that to be one.
/// A new pool looks like one that has lost everything, so an empty ledger takes a site's first turn only on
/// the operator's word.
class TurnTaker {
 public:
  /// Whether the ledger is the latest or adopted, or has no turn to lose.
  enum class Fitness : std::uint8_t { kUnknown, kFit, kUnfit };

  /// The first four outlive it.
  TurnTaker(protocol::Context& context, Calls& calls, Ledger& ledger, Inquiry& inquiry, node::Term term);

  bool is_latest(const node::Turn& stored) const {
    return has_value(stored) && inquiry_.result() == Inquiry::Result::kPassed && !needs_init(stored);
  }
  Fitness fitness() const;
  /// Whether this life has taken one.
  bool has_turn() const { return has_turn_; }
  /// Whether it waits for `ranpool pool init`.
  bool awaits_init() const { return awaits_init_; }
  /// Another ledger has. It lasts.
  bool is_stale() const { return is_stale_; }
  /// Whether the store has shown no other ledger since a block of that slot was seen. If not, it is read.
  bool is_latest_after(Slot slot);
  /// Takes another, in the background.
  void renew() { is_wanted_ = true; }
  bool is_taking() const { return is_wanted_ || step_ != Step::kIdle; }

  /// Once a slot, with the pages that the store is to show. Returns those that the operator has accepted.
  node::PageNames tick(const Pages& pages);
  /// In its place, these take no turn. The first is for an unknown fitness, and the second for an unfit
  /// ledger.
  void inquire();
  void refuse();

 private:
  enum class Step : std::uint8_t { kIdle, kSaving, kSwapping, kRefusing };

  bool is_empty() const { return inherited_ == 0 && ledger_.is_blank(); }
  /// Whether the ledger has the store's, or the store has gone back.
  bool has_value(const node::Turn& stored) const;
  Fitness fitness(const node::Turn& stored) const;
  bool is_adopted(const node::Turn& stored) const;
  bool needs_init(const node::Turn& stored) const;
  /// Returns whether the storage has it for good.
  bool leave_mark();
  void show_mark();
  void note_empty(node::Turn& turn);
  void publish(const node::Turn& stored);
  void propose(const node::Turn& stored, bool is_ours);

  protocol::Context& context_;
  Calls& calls_;
  Ledger& ledger_;
  Inquiry& inquiry_;
  std::uint64_t inherited_;  ///< the last life's swap may reach the store after this one has read it
  Boot mark_;                ///< tells an empty storage from any other
  /// The turn in which an `accept` counts. One in another has been used, and is back with a restored store.
  std::uint64_t current_ = inherited_;
  node::PageNames pages_ = {};
  std::set<int> unheard_;
  node::Holder holder_;
  /// A claim may come late. What the store had before it must not take the place of a later turn's value.
  std::uint64_t awaited_read_ = 0;
  /// For `is_latest_after`: the read that is under way, the slot that it is for, and that of the last one.
  std::uint64_t slots_read_ = 0;
  Slot asked_for_ = slot_at(kLongAgo);
  Slot latest_after_ = slot_at(kLongAgo);
  std::uint64_t changes_ = 0;
  std::uint64_t drawn_ = 0;
  Step step_ = Step::kIdle;
  node::Turn from_;
  Calls::Number saved_by_ = 0;
  bool is_wanted_ = true;
  bool has_turn_ = false;
  bool is_stale_ = false;
  bool awaits_init_ = false;
  std::uint64_t shown_for_ = 0;  ///< slots since the store first had the mark
};

}  // namespace ranpool::upper
