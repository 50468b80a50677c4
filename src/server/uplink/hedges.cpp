#include "server/uplink/hedges.h"

namespace ranpool::server {
namespace {

// Four blocks in five cost less than this, and together a quarter of the time.
constexpr Nanos kCheapBlock = micros(10);
// Work may take this much longer than the measured scale says.
constexpr double kLeeway = 1.5;
// For the round that starts a hedge, and the one that has its result.
constexpr Nanos kHedgeRounds = micros(150);

bool can_start(const Attempt& attempt) {
  return !attempt.started && !attempt.resolved && attempt.samples.whole();
}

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
    if (!can_start(attempt)) continue;
    const Nanos cost = attempt.work.jobs;
    if (cost > std::min(room, dearest)) continue;
    room -= cost;
    decoder_.start(slot, attempt);
  }
}

// A partner that is working through a full slot would finish what this server repeated. So each of its
// results gives it time for its next, which is its cheapest, for as long as this shard could still do all the
// rest.
std::optional<Nanos> Hedges::patience(Slot number) {
  Nanos left = 0;
  Nanos serial = 0;
  Nanos cheapest = kNever;
  slots_.for_each_in(number, [&](const UplinkSlot& slot) {
    for (const Attempt& attempt : slot.attempts) {
      if (!attempt.is_outstanding) continue;
      left += attempt.work.jobs;
      if (!can_start(attempt)) continue;
      serial = std::max(serial, attempt.serial);
      cheapest = std::min(cheapest, attempt.work.jobs);
    }
  });
  if (cheapest == kNever) return std::nullopt;
  const protocol::Context& context = parts_.context;
  const auto at_most = [scale = kLeeway * parts_.admission.policy().scale()](Nanos by_table) {
    return static_cast<Nanos>(scale * static_cast<double>(by_table));
  };
  const Nanos alone = std::max(left * context.settings.shards / context.settings.cores_per_server, serial);
  return std::min(outstanding_.heard(number) + context.timing.heartbeat + at_most(cheapest),
                  slot_start(number) + context.timing.last_result - kHedgeRounds - at_most(alone));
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
    if (const Nanos due = std::max(slot_start(number) + timing.hedge, waits_until_); now < due) return due;
    if (const std::optional<Nanos> until = patience(number)) {
      // The next round might be well past that.
      if (now + node::Scheduler::kShortestInterval < *until) return waits_until_ = *until;
      hedge(number);
    }
    hedged_ = number;
  }
  return kNever;
}

}  // namespace ranpool::server
