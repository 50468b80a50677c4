#include "upper/turn_taker.h"

#include "base/random.h"

namespace ranpool::upper {

TurnTaker::TurnTaker(protocol::Context& context, Calls& calls, Ledger& ledger, node::Term term)
    : context_(context), calls_(calls), ledger_(ledger), inherited_(ledger.head().next_turn) {
  if (term == 0) return;
  holder_ = {context.self.index(), context.boot, term};
  awaited_read_ = context.host.turns().ask_to_read();
}

bool TurnTaker::is_latest(const node::Turn& stored) const {
  const Head& head = ledger_.head();
  return stored.value == head.last_turn || stored.value == head.next_turn || stored.value == inherited_ ||
         stored.number < head.turn || stored.number == 0;
}

bool TurnTaker::tick() {
  node::Turns& turns = context_.host.turns();
  if (turns.answered() < awaited_read_) return false;
  const Head& head = ledger_.head();
  if (step_ == Step::kSaving && calls_.is_synced(saved_by_)) {
    turns.swap(ledger_.site(),
               {from_, {.number = head.turn + 1, .value = head.next_turn, .holder = holder_}});
    step_ = Step::kSwapping;
  }
  const std::uint64_t changes = turns.changes();
  const bool is_due = std::exchange(changes_, changes) != changes || (is_wanted_ && step_ == Step::kIdle);
  const std::optional<node::Turn> stored = is_due && !is_stale_ ? turns.stored(ledger_.site()) : std::nullopt;
  if (!stored || (step_ != Step::kIdle && *stored == from_)) return false;

  // The site is on its way to another node, whose turns are not this one's to judge.
  if (holder_.term != 0 && stored->holder.term > holder_.term && stored->holder.upper != holder_.upper) {
    is_wanted_ |= std::exchange(step_, Step::kIdle) != Step::kIdle;
    return false;
  }
  const bool is_ours = is_latest(*stored);
  if (!is_ours && (has_turn_ || !stored->is_adopted)) {
    is_stale_ = true;
    return false;
  }
  const bool is_taken = drawn_ > 0 && stored->value == head.next_turn;
  has_turn_ |= is_taken;
  step_ = Step::kIdle;
  if (!is_taken || is_wanted_ || stored->is_accepted) propose(*stored, is_ours);
  return stored->is_accepted;
}

void TurnTaker::propose(const node::Turn& stored, bool is_ours) {
  Head head = ledger_.head();
  if (stored.is_accepted) head.behind = Head::Behind::kNo;
  if (!is_ours) head.behind = ledger_.is_blank() ? Head::Behind::kBeganEmpty : Head::Behind::kGoneBack;
  head.turn = std::max(head.turn, stored.number);
  head.last_turn = stored.value;
  head.next_turn = boot_from(mix(mix(ledger_.reader(), ledger_.site()), ++drawn_));
  ledger_.set_head(head);
  from_ = stored;
  saved_by_ = calls_.last();
  step_ = Step::kSaving;
  is_wanted_ = false;
}

}  // namespace ranpool::upper
