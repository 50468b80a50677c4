#include "ru/downlink_gate.h"

#include "protocol/pdsch_wire.h"

namespace ranpool::ru {

using node::Counter;

namespace {

/// The first slot that the gate does not pass before the present one is over.
Slot beyond_gate(const protocol::Context& context) {
  return slot_at(context.now) + 2 + slot_at(context.settings.downlink_advance);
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
  sections_.reserve(protocol::kMaxDownlinkBlocks);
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
  if (gathering.context != wanted) return nullptr;
  RANPOOL_INVARIANT(context_, "bits are gathered only for the slot that they name",
                    gathering.context == slot);
  return &gathering;
}

bool DownlinkGate::on_bit_sequence(Gathering& slot, Bytes payload) {
  WireReader reader(payload);
  protocol::BitSequence header;
  if (!reader.get(header) || header.eaxc >= context_.settings.carriers_per_site) return false;
  // What was meant for an earlier run may have been aired by it, whatever this one's clock says.
  if (header.run != run_.id() && !context_.planted(protocol::PlantedBug::kIgnoreSiteBoot)) return true;
  return slot.carriers[header.eaxc].add(context_.arena, header, reader.rest());
}

bool DownlinkGate::answer(const node::Datagram& datagram) {
  using protocol::Aired;
  // One that has handed the site over still asks about its last slots.
  if (datagram.envelope.from.kind() != NodeKind::kUpper || datagram.messages.empty()) return false;
  return fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    // One to a datagram, so that the answer is bounded too.
    if (type != protocol::AskAired::kType || payload.size() != wire_size<protocol::AskAired>()) return false;
    return protocol::for_each_entry<protocol::AskAired>(payload, [&](const protocol::AskAired& ask) {
      answers_.readdress(datagram.envelope.from);
      missing_.on_question(ask);
      const Slot oldest = beyond_gate(context_) - Aired::kSlots;
      for (Slot slot = std::max({ask.first, first_slot_, oldest}); gate_.passed(slot); ++slot) {
        if (doubted_[slot] != slot) answers_.add(aired_[slot].slot == slot ? aired_[slot] : Aired{slot});
      }
      answers_.flush();
    });
  });
}

Nanos DownlinkGate::on_time() {
  // The last life may have aired the slots before it.
  first_slot_ = std::min(first_slot_, beyond_gate(context_));
  return gate_.advance(context_.now, [&](Slot slot) {
    missing_.on_gate(slot);
    Gathering& gathering = slots_[slot];
    if (!gathering.context || gathering.context->slot != slot) return;
    const bool may_air =
        turnover_.may_air(*gathering.context) || context_.planted(protocol::PlantedBug::kIgnoreSiteBoot);
    const int carriers = may_air ? context_.settings.carriers_per_site : 0;
    for (int eaxc = 0; eaxc < carriers; ++eaxc) air(slot, eaxc, gathering.carriers[eaxc].whole());
    has_lost_part_ |=
        std::ranges::any_of(gathering.carriers, [](const auto& one) { return one.is_partial(); });
    gathering = {};
  });
}

bool DownlinkGate::read_sections(Slot slot, CarrierId carrier, Bytes encoded) {
  protocol::DownlinkSlot rules(context_.settings, carrier, slot);
  sections_.clear();
  DownlinkSection section;
  for (WireReader reader(encoded); !reader.rest().empty(); sections_.push_back(section)) {
    if (rules.read(reader, section.pdsch) ||
        !reader.get_bytes(phy::scrambled_bytes(section.pdsch.pdu), section.bits)) {
      return false;
    }
  }
  return true;
}

void DownlinkGate::air(Slot slot, int eaxc, Bytes encoded) {
  if (encoded.empty()) return;
  if (!read_sections(slot, carrier_of(eaxc), encoded)) return context_.count(Counter::bad_messages);
  if (!radio_.prepare(sections_)) return context_.count(Counter::slots_unsupported);
  // Once the slot is over, what was meant for it is stale. The site may be held up at any instant.
  const auto is_over = [&] { return clock_.latest_time() >= slot_end(slot); };
  if (slot <= overtaken_ || is_over()) return;
  RANPOOL_INVARIANT(context_, "a carrier's slot airs once",
                    aired_[slot].slot != slot || (aired_[slot].carriers >> eaxc & 1) == 0);
  RANPOOL_INVARIANT(context_, "no slot airs before its gate", context_.now >= gate_.time_of(slot));
  radio_.transmit(carrier_of(eaxc), slot, sections_);
  if (is_over()) doubted_[slot] = slot;
  if (aired_[slot].slot != slot) aired_[slot] = {slot};
  aired_[slot].carriers |= 1 << eaxc;
  context_.count(Counter::slots_aired);
}

}  // namespace ranpool::ru
