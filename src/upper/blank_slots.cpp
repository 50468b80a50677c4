#include "upper/blank_slots.h"

#include "node/carrier_counters.h"
#include "protocol/cells.h"

namespace ranpool::upper {
namespace {

using protocol::Aired;

// One question covers this many, and is repeated as often. The site remembers long enough for three tries.
constexpr Slot kAskSlots = 16;
constexpr Slot kAskSlotsIfWanted = 8;

}  // namespace

BlankSlots::BlankSlots(protocol::Context& context, int site, Application& application)
    : context_(context),
      application_(application),
      is_wanted_(application.wants_blank_slots()),
      outbox_(context, NodeId::site(site)) {}

void BlankSlots::on_data(Slot slot, std::uint16_t carriers, Boot site) {
  const Slot step = slot - std::exchange(ask_.newest, slot);
  ask_.submitted = (step >= 0 && step < Aired::kSlots ? ask_.submitted << step : 0) | 1;
  if (carriers != 0) unanswered_.push_back({{slot, carriers}, site});
}

bool BlankSlots::on_datagram(const node::Datagram& datagram) {
  return !datagram.messages.empty() &&
         fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
           return type == Aired::kType && protocol::for_each_entry<Aired>(payload, [&](const Aired& aired) {
                    const auto had = std::ranges::lower_bound(unanswered_, aired.slot, {}, &Aired::slot);
                    if (had == unanswered_.end() || had->slot != aired.slot) return;
                    const auto blank = static_cast<std::uint16_t>(had->carriers & ~aired.carriers);
                    // A replaced host may run on, and neither knows what the other has aired.
                    const bool is_certain = had->site == 0 || had->site == datagram.envelope.boot;
                    unanswered_.erase(had);
                    tell({aired.slot, blank}, is_certain);
                  });
         });
}

void BlankSlots::tick() {
  const Slot now = slot_at(context_.now);
  stop_waiting(now - Aired::kSlots);
  const bool is_due = !unanswered_.empty() && unanswered_.front().slot <= now;
  // Sites take turns, so that no slot has all their questions.
  const Slot period = is_due && is_wanted_ ? kAskSlotsIfWanted : kAskSlots;
  const auto turn_of = [&](Slot slot) {
    return (slot + outbox_.to().index() / context_.settings.uppers) / period;
  };
  if (turn_of(now) == turn_of(asked_)) return;
  // A spare may have no address.
  if (!is_due && context_.incarnations.boot_of(outbox_.to()) == 0) return;
  asked_ = now;
  ask_.first = is_due ? unanswered_.front().slot : ask_.newest + 1;
  outbox_.add(ask_);
  if (const auto cells = protocol::Cells::of(context_.settings, outbox_.to().index());
      cells != protocol::Cells{})
    outbox_.add(cells);
  outbox_.flush();
}

void BlankSlots::stop_waiting(Slot before) {
  for (; !unanswered_.empty() && unanswered_.front().slot < before; unanswered_.pop_front())
    tell(unanswered_.front(), false);
}

void BlankSlots::tell(const Aired& blank, bool is_certain) {
  const int count = context_.settings.carriers_per_site;
  for (int eaxc = 0; eaxc < count; ++eaxc) {
    if ((blank.carriers >> eaxc & 1) == 0) continue;
    context_.count(node::Counter::downlink_blank);
    const CarrierId carrier = outbox_.to().index() * count + eaxc;
    if (auto* counters = context_.host.carrier_counters(carrier))
      counters->add(node::CarrierCounters::kDownlinkBlank);
    if (is_wanted_) application_.downlink_blank(carrier, blank.slot, is_certain);
  }
}

}  // namespace ranpool::upper
