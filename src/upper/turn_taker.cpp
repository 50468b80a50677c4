#include "upper/turn_taker.h"

#include <fmt/core.h>

#include <bit>

#include "base/random.h"

namespace ranpool::upper {

TurnTaker::TurnTaker(protocol::Context& context, Calls& calls, Ledger& ledger, Inquiry& inquiry,
                     node::Term term)
    : context_(context),
      calls_(calls),
      ledger_(ledger),
      inquiry_(inquiry),
      inherited_(ledger.head().next_turn),
      mark_(ledger.writer() != 0 ? ledger.writer() : ledger.reader()) {
  if (term == 0) return;
  holder_ = {context.self.index(), context.boot, term};
  awaited_read_ = context.host.turns().ask_to_read();
}

bool TurnTaker::has_value(const node::Turn& stored) const {
  const Head& head = ledger_.head();
  return stored.value == head.last_turn || stored.value == head.next_turn || stored.value == inherited_ ||
         ledger_.has_left_turn(stored.value) || stored.number < head.turn || stored.number == 0;
}

bool TurnTaker::is_adopted(const node::Turn& stored) const {
  const auto named = stored.adoption.ledgers.find(context_.self.index());
  if (has_turn_ || named == stored.adoption.ledgers.end()) return false;
  const bool is_for_any = named->second == node::Adoption::kAnyLedger;
  if (!is_empty())
    return is_for_any || named->second == node::Adoption::kAnyBackup || named->second == inherited_;
  const auto storage = stored.adoption.empty_storage.find(context_.self.index());
  return is_for_any &&
         (storage == stored.adoption.empty_storage.end() || storage->second == ledger_.writer());
}

bool TurnTaker::needs_init(const node::Turn& stored) const {
  return is_empty() && drawn_ == 0 && stored.number == 0 && stored.admitted != mark_ &&
         stored.admitted != node::Turn::kAnyMark;
}

TurnTaker::Fitness TurnTaker::fitness(const node::Turn& stored) const {
  if (has_value(stored) && inquiry_.result() == Inquiry::Result::kOpen) return Fitness::kUnknown;
  return is_latest(stored) || is_adopted(stored) || needs_init(stored) ? Fitness::kFit : Fitness::kUnfit;
}

TurnTaker::Fitness TurnTaker::fitness() const {
  if (is_stale_ || step_ == Step::kRefusing) return Fitness::kUnfit;
  const std::optional<node::Turn> stored = context_.host.turns().stored(ledger_.site());
  return stored ? fitness(*stored) : Fitness::kUnknown;
}

bool TurnTaker::is_latest_after(Slot slot) {
  if (slot > latest_after_ && asked_for_ == latest_after_) {
    asked_for_ = std::max(slot, slot_at(context_.now));
    slots_read_ = context_.host.turns().ask_to_read();
  }
  return slot <= latest_after_ && !is_stale_;
}

void TurnTaker::inquire() {
  if (inquiry_.result() == Inquiry::Result::kOpen) {
    const std::optional<node::Turn> stored = context_.host.turns().stored(ledger_.site());
    if (!stored || !has_value(*stored)) return;
  }
  inquiry_.tick();
}

node::PageNames TurnTaker::tick(const Pages& pages) {
  node::Turns& turns = context_.host.turns();
  if (is_stale_) return {};
  inquire();
  if (turns.answered() < awaited_read_) return {};
  if (step_ == Step::kRefusing) {
    refuse();
    return {};
  }
  if (awaits_init_) show_mark();
  const Head& head = ledger_.head();
  if (step_ == Step::kSaving && calls_.is_synced(saved_by_)) {
    turns.swap(ledger_.site(), {from_,
                                {.number = head.turn + 1,
                                 .value = head.next_turn,
                                 .holder = holder_,
                                 .pages = pages.names(),
                                 .unheard = pages.unheard(),
                                 .warrant = head.warrant}});
    step_ = Step::kSwapping;
  }
  // What that read has found is judged below.
  if (turns.answered() >= slots_read_) latest_after_ = asked_for_;
  const std::uint64_t changes = turns.changes();
  const bool has_news = pages_ != pages.names() || unheard_ != pages.unheard() || is_wanted_;
  pages_ = pages.names();
  unheard_ = pages.unheard();
  const bool is_due = std::exchange(changes_, changes) != changes || (has_news && step_ == Step::kIdle);
  const std::optional<node::Turn> stored = is_due ? turns.stored(ledger_.site()) : std::nullopt;
  if (!stored || (step_ != Step::kIdle && *stored == from_)) return {};

  awaits_init_ = false;
  // The site is on its way to another node, whose turns are not this one's to judge.
  if (holder_.term != 0 && stored->holder.term > holder_.term && stored->holder.upper != holder_.upper) {
    is_wanted_ |= std::exchange(step_, Step::kIdle) != Step::kIdle;
    return {};
  }
  if (const Fitness found = fitness(*stored); found != Fitness::kFit) {
    if (found == Fitness::kUnfit) refuse();
    return {};
  }
  awaits_init_ = needs_init(*stored);
  if (awaits_init_) return {};
  // Only an `adopt` has come in between. To draw again would take another sync, and it may be repeated
  // sooner.
  node::Turn adopted = from_;
  adopted.adoption = stored->adoption;
  if (step_ != Step::kIdle && adopted == *stored) {
    from_ = adopted;
    step_ = Step::kSaving;
    return {};
  }
  const bool is_taken = drawn_ > 0 && stored->value == head.next_turn;
  has_turn_ |= is_taken;
  step_ = Step::kIdle;
  if (is_taken) current_ = stored->value;
  const node::PageNames accepted = stored->value == current_ ? stored->accepted : node::PageNames{};
  if (accepted != node::PageNames{}) current_ = 0;
  // A new turn ends each word, also an adoption that this ledger has no need of.
  if (!is_taken || is_wanted_ || accepted != node::PageNames{} || stored->adoption.id != 0 ||
      stored->is_restored) {
    propose(*stored, is_latest(*stored));
  } else {
    publish(*stored);
  }
  return accepted;
}

bool TurnTaker::leave_mark() {
  if (is_empty() && ledger_.writer() == 0) {
    ledger_.sign();
    saved_by_ = calls_.last();
  }
  return calls_.is_synced(saved_by_);
}

void TurnTaker::show_mark() {
  node::Turns& turns = context_.host.turns();
  const std::optional<node::Turn> stored = turns.stored(ledger_.site());
  if (!stored || !needs_init(*stored) || !leave_mark()) return;
  shown_for_ += shown_for_ > 0 || stored->waiting == mark_ ? 1 : 0;
  // The follower looks about once a second, and the command may already be waiting for this mark.
  if (std::has_single_bit(shown_for_)) turns.ask_to_read();
  // Two starts with different storage must not replace each other's marks without end.
  if ((shown_for_ > 0 && stored->waiting != 0) || turns.has_swap(ledger_.site())) return;
  node::Turn shown = *stored;
  shown.waiting = mark_;
  turns.swap(ledger_.site(), {*stored, shown});
}

void TurnTaker::note_empty(node::Turn& turn) {
  const int self = context_.self.index();
  const node::Turn before = turn;
  // Storage that is new at each start could never be adopted, so the next `adopt` is for any.
  if (turn.adoption.empty_storage.contains(self)) {
    turn.empty_storage.erase(self);
  } else {
    turn.empty_storage[self] = ledger_.writer();
  }
  if (turn == before || !turn.adoption.ledgers.contains(self)) return;
  context_.host.log(
      true,
      fmt::format(
          "the ledger of site-{} is empty, and `ranpool pool adopt` was for a backup or for other "
          "storage. Mount the storage, or if the ledger is gone for good, run that command with --empty",
          ledger_.site()));
}

// The store learns first which ledger it was, so that an `adopt` which follows is about that one.
void TurnTaker::refuse() {
  node::Turns& turns = context_.host.turns();
  is_stale_ |= drawn_ > 0 || (step_ == Step::kRefusing && !turns.has_swap(ledger_.site()));
  if (is_stale_ || step_ == Step::kRefusing) return;
  const std::optional<node::Turn> stored = turns.stored(ledger_.site());
  if (!leave_mark() || !stored) return;
  node::Turn noted = *stored;
  noted.refused[context_.self.index()] = inherited_;
  if (is_empty()) note_empty(noted);
  is_stale_ = noted == *stored;
  if (is_stale_) return;
  turns.swap(ledger_.site(), {*stored, noted});
  step_ = Step::kRefusing;
}

void TurnTaker::publish(const node::Turn& stored) {
  node::Turn shown = stored;
  shown.pages = pages_;
  shown.unheard = unheard_;
  shown.refused.clear();
  shown.empty_storage.clear();
  node::Turns& turns = context_.host.turns();
  shown == stored ? turns.withdraw(ledger_.site(), stored) : turns.swap(ledger_.site(), {stored, shown});
}

void TurnTaker::propose(const node::Turn& stored, bool is_ours) {
  Head head = ledger_.head();
  if (!is_ours) head.behind = ledger_.is_blank() ? Head::Behind::kBeganEmpty : Head::Behind::kGoneBack;
  if (is_ours && stored.value != head.next_turn) {
    // Unless this life has seen the swap succeed, either may be the one that a store has.
    const bool is_confirmed = drawn_ > 0 && current_ == head.next_turn;
    const bool has_gone_back = stored.value != head.last_turn;
    if (has_gone_back && !is_confirmed) ledger_.leave_turn(head.last_turn);
    if (has_gone_back || is_confirmed || drawn_ == 0) ledger_.leave_turn(head.next_turn);
  }
  head.turn = std::max(head.turn, stored.number);
  // Another ledger gave that one, to whichever host it heard.
  if (stored.warrant > head.warrant || !is_ours) head.warrant = std::max(head.warrant, stored.warrant) | 1;
  if (!is_ours) ledger_.note_adopted(head.warrant);
  head.last_turn = stored.value;
  head.next_turn = boot_from(mix(mix(ledger_.reader(), ledger_.site()), ++drawn_));
  ledger_.set_head(head);
  ledger_.sign(!has_turn_ && inquiry_.follows_a_restore());
  if (!is_ours) inquiry_.waive();
  from_ = stored;
  saved_by_ = calls_.last();
  step_ = Step::kSaving;
  is_wanted_ = false;
}

}  // namespace ranpool::upper
