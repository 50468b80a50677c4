#include "ru/downlink_gate.h"

namespace ranpool::ru {
namespace {

using node::Counter;

fronthaul::Assembly* home_of(const fronthaul::Piece& piece, const DownlinkGate::Carrier& carrier) {
  const std::size_t block = piece.downlink_block();
  return block < carrier.sections.size() && carrier.sections[block] ? &carrier.sections[block] : nullptr;
}

}  // namespace

DownlinkGate::DownlinkGate(protocol::Context& context, const protocol::ClockCheck& clock, const Run& run,
                           const Turnover& turnover, Radio& radio)
    : context_(context),
      clock_(clock),
      run_(run),
      turnover_(turnover),
      radio_(radio),
      slots_(context.timing.open_slots),
      gate_(context.timing.gate, slots_.size()),
      answers_(context, NodeId::upper(context.settings.upper_of_site(context.self.index()))) {
  sections_.reserve(phy::kMaxPrbs);
}

DownlinkGate::Gathering* DownlinkGate::open(const protocol::SlotContext& slot,
                                            const node::Datagram& datagram) {
  protocol::SlotContext wanted = slot;
  const Slot present = slot_at(context_.now);
  if (context_.planted(protocol::PlantedBug::kWrappedSlot) && wanted.slot < present) {
    constexpr Slot kWrap = Slot{256} * kSlotsPerFrame;
    wanted.slot += (present - wanted.slot + kWrap / 2) / kWrap * kWrap;
  }
  if (gate_.passed(wanted.slot) || datagram.arrived > gate_.time_of(wanted.slot) || wanted.slot < present) {
    context_.count(Counter::rx_late);
    return nullptr;
  }
  if (wanted.slot > present + slots_.size() / 2) {
    context_.count(Counter::rx_early);
    // The upper node and a server are that far ahead, as after a pause of this machine with all its clocks.
    if (!context_.planted(protocol::PlantedBug::kIgnoreSiteBoot))
      overtaken_ = std::clamp(slot_at(datagram.envelope.sent) - 1, overtaken_, present + slots_.size() / 2);
    return nullptr;
  }
  context_.count(Counter::rx_on_time);
  Gathering& gathering = slots_[wanted.slot];
  if (!gathering.context || gathering.context->slot != wanted.slot) {
    gathering = {};
    gathering.context = wanted;
    missing_.on_submitted(wanted.slot);
  }
  return gathering.context == wanted ? &gathering : nullptr;
}

bool DownlinkGate::on_manifest(Gathering& slot, const protocol::Manifest& manifest) {
  if (manifest.eaxc >= context_.settings.carriers_per_site || manifest.sections > context_.settings.prbs)
    return false;
  // What was meant for an earlier run may have been aired by it, whatever this one's clock says.
  if (manifest.run != run_.id() && !context_.planted(protocol::PlantedBug::kIgnoreSiteBoot)) return true;
  auto& sections = slot.carriers[manifest.eaxc].sections;
  if (sections.empty()) sections = {context_.arena, manifest.sections};
  return sections.size() == manifest.sections;
}

bool DownlinkGate::on_section(Gathering& slot, const fronthaul::Section& section) {
  if (section.eaxc >= context_.settings.carriers_per_site ||
      section.first_prb + section.prbs > context_.settings.prbs_of(carrier_of(section.eaxc))) {
    return false;
  }
  Carrier& carrier = slot.carriers[section.eaxc];
  if (carrier.sections.empty()) carrier.early.add(context_.arena, section);
  start(carrier, section);
  return true;
}

void DownlinkGate::start(Carrier& carrier, const fronthaul::Section& section) {
  if (section.id < carrier.sections.size() && !carrier.sections[section.id])
    carrier.sections[section.id] = {context_.arena, section};
}

bool DownlinkGate::on_piece(Gathering& slot, const fronthaul::Piece& piece) {
  if (piece.part.eaxc >= context_.settings.carriers_per_site) return false;
  Carrier& carrier = slot.carriers[piece.part.eaxc];
  if (fronthaul::Assembly* assembly = home_of(piece, carrier)) return assembly->add(piece);
  carrier.early.add(context_.arena, piece);
  return true;
}

bool DownlinkGate::answer(const node::Datagram& datagram) {
  using protocol::Aired;
  if (datagram.envelope.from != answers_.to() || datagram.messages.empty()) return false;
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    // One to a datagram, so that the answer is bounded too.
    if (type != protocol::AskAired::kType || payload.size() != wire_size<protocol::AskAired>()) return false;
    return protocol::for_each_entry<protocol::AskAired>(payload, [&](const protocol::AskAired& ask) {
      missing_.on_question(ask);
      // The gate passes a slot just before it starts.
      const Slot oldest = slot_at(context_.now) + 2 - Aired::kSlots;
      for (Slot slot = std::max({ask.first, first_slot_, oldest}); gate_.passed(slot); ++slot) {
        if (doubted_[slot] != slot) answers_.add(aired_[slot].slot == slot ? aired_[slot] : Aired{slot});
      }
      answers_.flush();
    });
  });
}

Nanos DownlinkGate::on_time() {
  // The last life may have aired this slot and the next.
  first_slot_ = std::min(first_slot_, slot_at(context_.now) + 2);
  return gate_.advance(context_.now, [&](Slot slot) {
    missing_.on_gate(slot);
    Gathering& gathering = slots_[slot];
    if (!gathering.context || gathering.context->slot != slot) return;
    const bool may_air =
        turnover_.may_air(*gathering.context) || context_.planted(protocol::PlantedBug::kIgnoreSiteBoot);
    const int carriers = may_air ? context_.settings.carriers_per_site : 0;
    for (int eaxc = 0; eaxc < carriers; ++eaxc) air(slot, eaxc, gathering.carriers[eaxc]);
    gathering = {};
  });
}

void DownlinkGate::air(Slot slot, int eaxc, Carrier& carrier) {
  if (carrier.sections.empty()) return;
  carrier.early.replay([&](const fronthaul::Section& section) { start(carrier, section); },
                       [&](const fronthaul::Piece& piece) {
                         if (fronthaul::Assembly* assembly = home_of(piece, carrier)) assembly->add(piece);
                       });
  sections_.clear();
  int next_prb = 0;
  for (const fronthaul::Assembly& assembly : carrier.sections) {
    const fronthaul::Section& section = assembly.section();
    if (!assembly.whole() || section.first_prb < next_prb) return;
    next_prb = section.first_prb + section.prbs;
    sections_.push_back(
        {section.first_prb, section.prbs, 2 * section.width, {assembly.buffer().data(), section.bytes()}});
  }
  // Once the slot is over, what was meant for it is stale. The site may be held up at any instant.
  const auto is_over = [&] { return clock_.latest_time() >= slot_end(slot); };
  if (slot <= overtaken_ || is_over()) return;
  radio_.transmit(carrier_of(eaxc), slot, sections_);
  if (is_over()) doubted_[slot] = slot;
  if (aired_[slot].slot != slot) aired_[slot] = {slot};
  aired_[slot].carriers |= 1 << eaxc;
  context_.count(Counter::slots_aired);
}

}  // namespace ranpool::ru
