#include "server/uplink/hedges.h"

namespace ranpool::server {
namespace {

// Four blocks in five cost less than this, and together a quarter of the time.
constexpr Nanos kCheapBlock = micros(10);

}  // namespace

Hedges::Hedges(const Parts& parts, UplinkSlots& slots, const Outstanding& outstanding, Decoder& decoder)
    : parts_(parts), slots_(slots), outstanding_(outstanding), decoder_(decoder) {}

// Only the site says that the partner has granted, and it could name one that is long dead. Such work gets
// what time is left for hedges.
bool Hedges::is_covering(const UplinkSlot& slot) const {
  return slot.partner_restarted || (parts_.peers.is_absent(slot.partner) && !slot.partner_was_down);
}

void Hedges::cover(UplinkSlot& slot, Nanos& room, Nanos dearest) {
  for (Attempt& attempt : slot.attempts) {
    if (attempt.started || attempt.resolved || !attempt.samples.whole()) continue;
    const Nanos cost = attempt.work.jobs;
    if (cost > std::min(room, dearest)) continue;
    room -= cost;
    decoder_.start(slot, attempt);
  }
}

// The partner is alive but late. If the whole pool is, repeating its work would make this server late too,
// and the partner would repeat that. So these hedges get only the ledger's slack. Cheap ones come first,
// since they save the most slots, and the rest only while some core time is wanted by nobody.
void Hedges::hedge(Slot number) {
  const protocol::Context& context = parts_.context;
  const AdmissionPolicy& policy = parts_.admission.policy();
  const auto left = static_cast<double>(slot_start(number) + context.timing.last_result - context.now);
  const auto in_time = static_cast<Nanos>(context.settings.cores_per_server * left / 2 / policy.scale());
  Nanos room = std::min(in_time, policy.slack());
  slots_.for_each_in(number, [&](UplinkSlot& slot) { cover(slot, room, kCheapBlock); });
  if (policy.has_spare_time()) slots_.for_each_in(number, [&](UplinkSlot& slot) { cover(slot, room); });
}

// The partner was only slow. Under load most hedges are still in the queue, and cost nothing to take back.
void Hedges::withdraw(UplinkSlot& slot) {
  if (parts_.context.now >= slot_start(slot.slot) + parts_.context.timing.hedge || is_covering(slot)) return;
  for (Attempt& attempt : slot.attempts) {
    if (attempt.mine || attempt.resolved || attempt.job == nullptr) continue;
    decoder_.withdraw(slot, attempt);
  }
}

void Hedges::on_peer_change(NodeId peer, Peers::Change change) {
  const protocol::Context& context = parts_.context;
  if (change != Peers::Change::kDown)
    parts_.admission.policy().on_takeover(peer, change != Peers::Change::kCleared);
  const Slot first = slot_at(context.now - context.timing.last_result) + 1;
  for (Slot number = first; number < first + context.timing.open_slots; ++number) {
    slots_.for_each_in(number, [&](UplinkSlot& slot) {
      if (slot.partner != peer) return;
      if (change == Peers::Change::kCleared) return withdraw(slot);
      slot.partner_restarted |= change == Peers::Change::kRestarted;
      Nanos room = kNever;
      cover(slot, room);
    });
  }
}

Nanos Hedges::on_time() {
  if (outstanding_.all() == 0) return kNever;
  const Nanos now = parts_.context.now;
  const protocol::Timing& timing = parts_.context.timing;
  for (Slot number = std::max(hedged_, slot_at(now - timing.last_result)) + 1; number <= slot_at(now);
       ++number) {
    if (outstanding_.in(number) == 0) continue;
    if (const Nanos due = slot_start(number) + timing.hedge; now < due) return due;
    hedge(number);
    hedged_ = number;
  }
  return kNever;
}

}  // namespace ranpool::server
