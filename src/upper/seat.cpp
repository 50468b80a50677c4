#include "upper/seat.h"

namespace ranpool::upper {

Seat::Seat(const SiteLink::Shared& shared, int site, protocol::Pair pair)
    : shared_(shared),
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
  if (!entries) return false;
  link_ = std::make_unique<SiteLink>(shared_, index(), tenure_.term, pair_, *entries);
  is_reading_ = false;
  return true;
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
  if (link_) link_->leave_gauges();
  link_.reset();
  is_reading_ = is_serving_ = false;
}

void Seat::yield(Slot from) {
  drop_ledger();
  until_ = std::min(until_, from);
}

bool Seat::is_vacant() const {
  return !has_claim() && until_ <= slot_at(shared_.context.now) && !blanks_.is_waiting();
}

}  // namespace ranpool::upper
