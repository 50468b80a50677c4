#include "ru/downlink_gate.h"

namespace ranpool::ru {

using node::Counter;

DownlinkGate::DownlinkGate(protocol::Context& context, Radio& radio)
    : context_(context),
      radio_(radio),
      slots_(context.timing.open_slots),
      gate_(context.timing.gate, slots_.size()) {
  sections_.reserve(phy::kMaxPrbs);
}

DownlinkGate::Gathering* DownlinkGate::open(const protocol::SlotContext& slot, Nanos arrived) {
  protocol::SlotContext wanted = slot;
  const Slot present = slot_at(context_.now);
  if (context_.planted(protocol::PlantedBug::kWrappedSlot) && wanted.slot < present) {
    constexpr Slot kWrap = Slot{256} * kSlotsPerFrame;
    wanted.slot += (present - wanted.slot + kWrap / 2) / kWrap * kWrap;
  }
  if (gate_.passed(wanted.slot) || arrived > gate_.time_of(wanted.slot) || wanted.slot < present) {
    context_.count(Counter::rx_late);
    return nullptr;
  }
  if (wanted.slot > present + slots_.size() / 2) {
    context_.count(Counter::rx_early);
    return nullptr;
  }
  context_.count(Counter::rx_on_time);
  Gathering& gathering = slots_[wanted.slot];
  if (!gathering.context || gathering.context->slot != wanted.slot) {
    gathering = {};
    gathering.context = wanted;
  }
  return gathering.context == wanted ? &gathering : nullptr;
}

bool DownlinkGate::on_manifest(Gathering& slot, const protocol::Manifest& manifest) {
  if (manifest.eaxc >= context_.settings.carriers_per_site || manifest.sections > context_.settings.prbs)
    return false;
  auto& sections = slot.carriers[manifest.eaxc];
  if (sections.empty()) sections = {context_.arena, manifest.sections};
  return sections.size() == manifest.sections;
}

// Without its manifest or its C-plane message, which were lost or overtaken, a part has nowhere to go.

bool DownlinkGate::on_section(Gathering& slot, const fronthaul::Section& section) {
  if (section.first_prb + section.prbs > context_.settings.prbs) return false;
  const auto& sections = slot.carriers[section.eaxc];
  if (section.id < sections.size() && !sections[section.id]) sections[section.id] = {context_.arena, section};
  return true;
}

bool DownlinkGate::on_piece(Gathering& slot, const fronthaul::Piece& piece) {
  const auto& sections = slot.carriers[piece.part.eaxc];
  if (piece.part.id >= sections.size() || !sections[piece.part.id]) return true;
  return sections[piece.part.id].add(piece);
}

Nanos DownlinkGate::on_time() {
  return gate_.advance(context_.now, [&](Slot slot) {
    Gathering& gathering = slots_[slot];
    if (!gathering.context || gathering.context->slot != slot) return;
    // Once the slot is over, what was meant for it is stale.
    if (context_.now < slot_end(slot)) {
      for (int eaxc = 0; eaxc < context_.settings.carriers_per_site; ++eaxc) {
        air(slot, eaxc, gathering.carriers[eaxc].span());
      }
    }
    gathering = {};
  });
}

void DownlinkGate::air(Slot slot, int eaxc, std::span<const fronthaul::Assembly> sections) {
  if (sections.empty()) return;
  sections_.clear();
  int next_prb = 0;
  for (const fronthaul::Assembly& assembly : sections) {
    const fronthaul::Section& section = assembly.section();
    if (!assembly.whole() || section.first_prb < next_prb) return;
    next_prb = section.first_prb + section.prbs;
    sections_.push_back(
        {section.first_prb, section.prbs, 2 * section.width, {assembly.buffer().data(), section.bytes()}});
  }
  radio_.transmit(context_.self.index() * context_.settings.carriers_per_site + eaxc, slot, sections_);
  context_.count(Counter::slots_aired);
}

}  // namespace ranpool::ru
