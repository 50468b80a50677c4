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

DownlinkGate::DownlinkGate(protocol::Context& context, const protocol::Settings& told,
                           const protocol::ClockCheck& clock, const Run& run, const Turnover& turnover,
                           Radio& radio)
    : context_(context),
      told_(&told),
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
  if (!context_.planted(protocol::PlantedBug::kIgnoreSiteBoot)) {
    if (header.run != run_in(header.eaxc)) return true;
    slot.runs[header.eaxc] = header.run;
  }
  return slot.carriers[header.eaxc].add(context_.arena, header, reader.rest());
}

bool DownlinkGate::answer(const node::Datagram& datagram) {
  using protocol::Aired;
  using protocol::Cells;
  // One that has handed the site over still asks about its last slots.
  if (datagram.envelope.from.kind() != NodeKind::kUpper || datagram.messages.empty()) return false;
  const std::uint32_t asker = protocol::submitter_of(datagram.envelope.boot);
  Cells cells;
  const bool good = fronthaul::for_each_message(datagram.messages, [&](std::uint8_t type, Bytes payload) {
    if (type == Cells::kType)
      return protocol::for_each_entry<Cells>(payload, [&](const Cells& said) { cells = said; });
    // One to a datagram, so that the answer is bounded too.
    if (type != protocol::AskAired::kType || payload.size() != wire_size<protocol::AskAired>()) return false;
    return protocol::for_each_entry<protocol::AskAired>(payload, [&](const protocol::AskAired& ask) {
      answers_.readdress(datagram.envelope.from);
      missing_.on_question(ask);
      const Slot oldest = beyond_gate(context_) - Aired::kSlots;
      for (Slot slot = std::max({ask.first, first_slot_, oldest}); gate_.passed(slot); ++slot) {
        const bool is_askers = aired_[slot].slot == slot && aired_[slot].submitter == asker;
        if (doubted_[slot] != slot)
          answers_.add(is_askers ? Aired{slot, aired_[slot].carriers} : Aired{slot});
      }
      answers_.flush();
    });
  });
  if (good) turnover_.on_cells(datagram.envelope.boot, cells);
  return good;
}

Nanos DownlinkGate::on_time() {
  // The last life may have aired the slots before it.
  first_slot_ = std::min(first_slot_, beyond_gate(context_));
  return gate_.advance(context_.now, [&](Slot slot) {
    missing_.on_gate(slot);
    Gathering& gathering = slots_[slot];
    if (!gathering.context || gathering.context->slot != slot) return;
    const bool may_air = turnover_.may_air(*gathering.context);
    for (int eaxc = 0; eaxc < context_.settings.carriers_per_site; ++eaxc) {
      if ((may_air && gathering.runs[eaxc] == run_in(eaxc)) ||
          context_.planted(protocol::PlantedBug::kIgnoreSiteBoot))
        air(*gathering.context, eaxc, gathering.carriers[eaxc].whole());
    }
    has_lost_part_ |=
        std::ranges::any_of(gathering.carriers, [](const auto& one) { return one.is_partial(); });
    gathering = {};
  });
}

bool DownlinkGate::read_sections(Slot slot, CarrierId carrier, Bytes encoded) {
  protocol::DownlinkSlot rules(*told_, carrier, slot);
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

void DownlinkGate::air(const protocol::SlotContext& of, int eaxc, Bytes encoded) {
  if (encoded.empty()) return;
  const Slot slot = of.slot;
  // An application that has another version of the configuration may rightly take the cell to be wider.
  if (!read_sections(slot, carrier_of(eaxc), encoded))
    return context_.count(context_.may_be_behind() ? Counter::slots_unsupported : Counter::bad_messages);
  if (!radio_.prepare(sections_)) return context_.count(Counter::slots_unsupported);
  // Once the slot is over, what was meant for it is stale. The site may be held up at any instant.
  const auto is_over = [&] { return clock_.latest_time() >= slot_end(slot); };
  if (slot <= overtaken_ || is_over()) return;
  RANPOOL_INVARIANT(context_, "a carrier's slot airs once",
                    aired_[slot].slot != slot || (aired_[slot].carriers >> eaxc & 1) == 0);
  RANPOOL_INVARIANT(context_, "no slot airs before its gate", context_.now >= gate_.time_of(slot));
  if (!radio_.transmit(carrier_of(eaxc), slot, sections_))
    return context_.count(Counter::slots_refused_by_radio);
  if (is_over()) doubted_[slot] = slot;
  if (aired_[slot].slot != slot) aired_[slot] = {{slot}};
  aired_[slot].submitter = of.submitter;
  aired_[slot].carriers |= 1 << eaxc;
  context_.count(Counter::slots_aired);
}

}  // namespace ranpool::ru
