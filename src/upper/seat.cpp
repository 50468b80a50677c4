#include "upper/seat.h"

#include <fmt/core.h>

namespace ranpool::upper {

Seat::Seat(const SiteLink::Shared& shared, int site, protocol::Pair pair)
    : shared_{shared.context, shared.calls.of(site), shared.servers,
              shared.boots,   shared.pace,           shared.inquiries},
      duty_(shared.context.host.duty(NodeId::site(site))),
      tenure_{static_cast<std::uint16_t>(site), static_cast<std::uint16_t>(shared.context.self.index())},
      blanks_(shared.context, site, shared.calls.application()),
      pair_(pair) {}

void Seat::claim(node::Term term) {
  drop_ledger();
  tenure_.term = term;
  is_reading_ = true;
  shared_.calls.application().claim(index());
}

bool Seat::read_ledger() {
  const std::optional<std::vector<Entry>> entries =
      is_reading_ ? shared_.calls.application().ledger(index()) : std::nullopt;
  if (is_reading_) note_answer(entries.has_value(), "read its ledger");
  if (!entries) return false;
  link_ = std::make_unique<SiteLink>(shared_, index(), tenure_.term, pair_, *entries);
  is_reading_ = false;
  return true;
}

bool Seat::resume() {
  const bool is_ready = shared_.calls.application().resume(index());
  note_answer(is_ready, "resume from its ledger");
  return is_ready;
}

void Seat::note_answer(bool has_come, std::string_view task) {
  waited_ = has_come ? 0 : waited_ + 1;
  if (waited_ != kPatience) return;
  shared_.context.host.log(true,
                           fmt::format("site-{} waits for the application to {}. Its storage may hang, or "
                                       "keep a lock for a host that has died",
                                       index(), task));
}

void Seat::watch_syncs() {
  const Calls& calls = shared_.calls;
  const bool has_moved = std::exchange(synced_call_, calls.synced()) != calls.synced();
  unsynced_for_ = !link_ || has_moved || calls.is_synced(calls.last()) ? 0 : unsynced_for_ + 1;
}

void Seat::serve(Slot first_slot) {
  tenure_.first_slot = first_slot;
  if (std::exchange(until_, slot_at(kNever)) != slot_at(kNever)) from_ = first_slot;
  is_serving_ = true;
  link_->begin(tenure_);
}

void Seat::drop_ledger() {
  pair_ = pair();
  run_ = run();
  boot_ = boot();
  if (link_) link_->leave_gauges();
  link_.reset();
  is_reading_ = is_serving_ = false;
  waited_ = unsynced_for_ = 0;
}

void Seat::yield(Slot from) {
  drop_ledger();
  until_ = std::min(until_, from);
}

bool Seat::is_vacant() const {
  return !has_claim() && until_ <= slot_at(shared_.context.now) && !blanks_.is_waiting();
}

}  // namespace ranpool::upper
