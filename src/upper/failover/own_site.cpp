#include "upper/failover/own_site.h"

#include <fmt/core.h>

namespace ranpool::upper {

OwnSite::OwnSite(const SiteLink::Shared& shared, int site, protocol::Pairs pairs)
    : shared_{shared.context, shared.calls.of(site), shared.servers,
              shared.boots,   shared.pace,           shared.inquiries},
      duty_(shared.context.host.duty(NodeId::site(site))),
      tenure_{static_cast<std::uint16_t>(site), static_cast<std::uint16_t>(shared.context.self.index())},
      blanks_(shared.context, site, shared.calls.application()),
      pairs_(std::move(pairs)) {}

void OwnSite::claim(node::TenureNumber tenure_number) {
  drop_ledger();
  tenure_.number = tenure_number;
  is_reading_ = true;
  shared_.calls.application().claim(index());
}

bool OwnSite::read_ledger() {
  const std::optional<std::vector<Entry>> entries =
      is_reading_ ? shared_.calls.application().ledger(index()) : std::nullopt;
  if (is_reading_) note_answer(entries.has_value(), "read its ledger");
  if (!entries) return false;
  link_ = std::make_unique<SiteLink>(shared_, index(), tenure_.number, pairs_, *entries);
  is_reading_ = false;
  return true;
}

bool OwnSite::resume() {
  const bool is_ready = shared_.calls.application().resume(index());
  note_answer(is_ready, "resume from its ledger");
  return is_ready;
}

void OwnSite::note_answer(bool has_come, std::string_view task) {
  waited_ = has_come ? 0 : waited_ + 1;
  if (waited_ != kPatience) return;
  shared_.context.host.log(true,
                           fmt::format("site-{} waits for the application to {}. Its storage may hang, or "
                                       "keep a lock for a host that has died",
                                       index(), task));
}

void OwnSite::watch_syncs() {
  const bool is_synced = !link_ || shared_.calls.is_synced(awaited_call_);
  unsynced_for_ = is_synced ? 0 : unsynced_for_ + 1;
  if (is_synced) awaited_call_ = shared_.calls.last();
}

void OwnSite::serve(Slot first_slot) {
  tenure_.first_slot = first_slot;
  if (std::exchange(until_, slot_at(kNever)) != slot_at(kNever)) from_ = first_slot;
  is_serving_ = true;
  link_->begin(tenure_);
}

void OwnSite::drop_ledger() {
  pairs_ = pairs();
  run_ = run();
  boot_ = boot();
  if (link_) link_->leave_gauges();
  link_.reset();
  is_reading_ = is_serving_ = false;
  waited_ = unsynced_for_ = 0;
}

void OwnSite::yield(Slot from) {
  drop_ledger();
  until_ = std::min(until_, from);
}

bool OwnSite::is_vacant() const {
  return !has_claim() && until_ <= slot_at(shared_.context.now) && !blanks_.is_waiting();
}

}  // namespace ranpool::upper
