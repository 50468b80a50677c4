#include "server/admission/pair_load.h"

namespace ranpool::server {
namespace {

std::int32_t on_wire(Nanos work) { return static_cast<std::int32_t>(std::clamp<Nanos>(work, 0, INT32_MAX)); }

}  // namespace

PairLoad::PairLoad(const Parts& parts, UplinkSlots& slots)
    : parts_(parts), slots_(slots), reports_(parts.context.timing.uplink.reports, 1) {}

PairLoad::SiteLoad& PairLoad::of(const UplinkSlot& slot) {
  if (slot.site->place >= sites_.size()) sites_.resize(slot.site->place + 1);
  return sites_[slot.site->place];
}

void PairLoad::expect(UplinkSlot& slot, Work work) const {
  const Work more = work - std::exchange(slot.partners, work);
  if (more.jobs != 0 || more.packets != 0) parts_.admission.host().expect(slot.place(parts_), more);
}

// Its decoding will be granted as the last plan's was. So will its packets, but if both servers went by that
// they would take turns at granting all and nothing. So the site is sure of its part of the standby's half.
void PairLoad::on_plan(UplinkSlot& slot) {
  ++plans_;
  if (slot.told) return;
  const SiteLoad& site = of(slot);
  const Nanos sure = parts_.admission.outlook().packets / 2 / std::max(last_plans_, 1);
  expect(slot, {static_cast<Nanos>(site.granted_share * static_cast<double>(slot.asked.jobs)),
                std::min(slot.asked.packets, std::max(site.packets, sure)), slot.asked.bytes});
}

// A limit is repeated in each slot in which it binds. It outlasts a TDD period, and the loss of a message.
Nanos PairLoad::most_packets(const UplinkSlot& slot) {
  const SiteLoad& site = of(slot);
  return slot.slot - site.limited_in <= parts_.context.timing.open_slots ? site.most_packets : kNever;
}

Nanos PairLoad::room_after(Slot slot) const { return parts_.admission.host().room_after(slot).value_or(0); }

void PairLoad::tell(const UplinkSlot& slot, Nanos by, Nanos room, Nanos most_packets) const {
  parts_.peers.to(slot.partner, by)
      .add(protocol::SlotLoad{slot.slot, static_cast<std::uint16_t>(slot.site->index),
                              on_wire(slot.granted.jobs), on_wire(slot.granted.packets), on_wire(room),
                              on_wire(most_packets)});
}

void PairLoad::on_load(NodeId partner, const protocol::SlotLoad& load) {
  UplinkSlot* slot = slots_.find(load.site, load.slot);
  if (slot == nullptr || slot->partner != partner) return;
  parts_.admission.host().on_room(partner, load.slot, load.room);
  // Its grants only add up, so a message that says less is an old one.
  const Work told = std::exchange(slot->told, true) ? slot->partners : Work{};
  const Nanos packets = std::max<Nanos>(load.packets, told.packets);
  expect(*slot, {std::max<Nanos>(load.jobs, told.jobs), packets,
                 slot->asked.bytes * std::min(packets, slot->asked.packets) / (slot->asked.packets + 1)});
  SiteLoad& site = of(*slot);
  if (!slot->is_owner) {
    slot->admitting = true;
    site.packets =
        std::max(slot->partners.packets,
                 site.packets - static_cast<Nanos>(static_cast<double>(site.packets) / kLoadSlots));
    site.granted_share = std::min(
        static_cast<double>(slot->partners.all() + 1) / static_cast<double>(slot->asked.all() + 1), 1.0);
  } else if (load.slot > site.limited_in || load.most_packets < site.most_packets) {
    site.most_packets = load.most_packets;
    site.limited_in = load.slot;
  }
}

// The standby's side has half, since a pair's servers have the same packets, and what its own sites leave.
Nanos PairLoad::fair_share(Slot number) {
  asked_.clear();
  Nanos own = 0;
  slots_.for_each_in(number, [&](const UplinkSlot& slot) {
    if (slot.is_owner) {
      own += slot.asked.all();
    } else {
      asked_.push_back(slot.asked.packets);
    }
  });
  const Nanos all = parts_.admission.outlook().packets;
  Nanos left = std::max(all / 2, all - own);
  std::ranges::sort(asked_);
  auto wanting = std::ssize(asked_);
  for (const Nanos asked : asked_) {
    if (asked > left / wanting) return left / wanting;
    left -= asked;
    --wanting;
  }
  return kNever;
}

void PairLoad::tell_owners(Slot number) {
  last_plans_ = std::exchange(plans_, 0);
  const Nanos share = fair_share(number);
  const Nanos room = room_after(number);
  // News of room can wait for company. A limit must be there for the next plan.
  const Nanos by = share == kNever ? kNever : parts_.context.now;
  slots_.for_each_in(number, [&](const UplinkSlot& slot) {
    if (!slot.is_owner && !slot.attempts.empty()) tell(slot, by, room, share);
  });
}

Nanos PairLoad::on_time() {
  return reports_.advance(parts_.context.now, [&](Slot slot) { tell_owners(slot); });
}

}  // namespace ranpool::server
