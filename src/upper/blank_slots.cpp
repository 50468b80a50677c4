#include "upper/blank_slots.h"

namespace ranpool::upper {
namespace {

using protocol::Aired;

// One question covers this many, and is repeated as often.
constexpr Slot kAskSlots = 8;

}  // namespace

BlankSlots::BlankSlots(protocol::Context& context, int site, Application& application)
    : context_(context), application_(application), outbox_(context, NodeId::site(site)) {}

void BlankSlots::on_data(Slot slot, std::uint16_t carriers) {
  if (carriers != 0) unanswered_.push_back({slot, carriers});
}

bool BlankSlots::on_datagram(const node::Datagram& datagram) {
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    return type == Aired::kType && protocol::for_each_entry<Aired>(payload, [&](const Aired& aired) {
             const auto had = std::ranges::lower_bound(unanswered_, aired.slot, {}, &Aired::slot);
             if (had == unanswered_.end() || had->slot != aired.slot) return;
             const auto blank = static_cast<std::uint16_t>(had->carriers & ~aired.carriers);
             unanswered_.erase(had);
             tell({aired.slot, blank}, true);
           });
  });
}

void BlankSlots::tick() {
  const Slot now = slot_at(context_.now);
  stop_waiting(now - Aired::kSlots);
  if (unanswered_.empty() || unanswered_.front().slot > now || now < asked_ + kAskSlots) return;
  asked_ = now;
  outbox_.add(protocol::AskAired{unanswered_.front().slot});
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
    application_.downlink_blank(outbox_.to().index() * count + eaxc, blank.slot, is_certain);
  }
}

}  // namespace ranpool::upper
