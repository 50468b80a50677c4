#include "server/pair_load.h"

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

void PairLoad::on_plan(UplinkSlot& slot) {
  if (slot.told) return;
  const double share = of(slot).granted_share;
  expect(slot, {static_cast<Nanos>(share * static_cast<double>(slot.asked.jobs)),
                static_cast<Nanos>(share * static_cast<double>(slot.asked.packets))});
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
  expect(*slot, {std::max<Nanos>(load.jobs, told.jobs), std::max<Nanos>(load.packets, told.packets)});
  SiteLoad& site = of(*slot);
  if (!slot->is_owner) {
    slot->admitting = true;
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
