#include "upper/warrantor.h"

namespace ranpool::upper {
namespace {

constexpr Slot kRepeatSlots = 16;
constexpr Slot kSilentServer = slot_at(millis(100));
// With time for the last attempts, and for clocks that differ in rate.
constexpr Slot kLeaseSlots = slot_at(protocol::Warrant::kLease + millis(50));

}  // namespace

void Warrantor::set(Number next) {
  Head head = ledger_.head();
  if (std::exchange(head.warrant, next) == next) return;
  ledger_.set_head(head);
  store_again();
}

void Warrantor::store_again() {
  turn_.renew();
  is_stored_ = false;
}

void Warrantor::relabel_unsettled(Number from, Number to) {
  for (Run run : ledger_.runs()) {
    if (run.is_settled || run.warrant != from) continue;
    run.warrant = to;
    ledger_.set_run(run);
  }
}

void Warrantor::issue(bool to_heir) {
  const Number last = last_issued();
  // First, so that no prefix of the ledger gives their new number to another host.
  set(last + 2);
  if (to_heir) relabel_unsettled(last, number());
}

void Warrantor::withdraw_from_rivals() {
  relabel_unsettled(last_issued(), protocol::Warrant::kNone);
  withdraw();
}

void Warrantor::on_answer(const node::Envelope& server, Number known) {
  // The ledger and the store have both gone back, and some other host may have that one.
  if (known > number()) set(known | 1);
  if (known == news_.first && server.from.index() < std::ssize(told_))
    told_[server.from.index()] = Boots::tag_of(server);
}

// The site's last node may renew leases until what it knows is too old.
void Warrantor::begin() { leases_end_ = boots_.now() + kLeaseSlots + slot_at(protocol::Renewal::kOldest); }

void Warrantor::tick(const RollCall& roll) {
  if (!is_stored_) leases_end_ = std::max(leases_end_, boots_.now() + kLeaseSlots);
  is_stored_ |= !turn_.is_taking();
  if (std::exchange(changes_, boots_.changes()) == boots_.changes() && news_.first == number() &&
      boots_.now() < due_)
    return;
  const int site = ledger_.site();
  // Sites take turns.
  due_ = boots_.now() + 2 * kRepeatSlots - (boots_.now() + site) % kRepeatSlots;
  const std::pair news(number(), boots_.members().of(NodeId::site(site)).since);
  if (std::exchange(news_, news) != news) told_.clear();
  told_.resize(boots_.servers());
  for (int server = 0; server < boots_.servers(); ++server) {
    // One that is idle, and has restarted with no store, is thus left to serve nobody.
    if (boots_.is_idle(server) || told_[server] == boots_.of(server) ||
        boots_.silence_of(server) > kSilentServer)
      continue;
    if (!roll.admits(server)) {
      due_ = boots_.now() + 1;
      continue;
    }
    servers_.to(NodeId::server(server), site)
        .add(protocol::Permit{static_cast<std::uint16_t>(site), number(), boots_.members().version,
                              boots_.of(server)});
  }
}

}  // namespace ranpool::upper
