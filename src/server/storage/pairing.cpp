#include "server/storage/pairing.h"

namespace ranpool::server {
namespace {

// Repair need not hurry, since the radio unit has a third copy.
constexpr std::int64_t kRepairBytesPerSlot = 64'000;
constexpr std::size_t kRepairWindowBytes = std::size_t{512} << 10;
// For a repair's receipt. It doubles while none comes.
constexpr Nanos kShortestRepairWait = millis(2);
constexpr Nanos kLongestRepairWait = millis(32);
// A copy and its receipt may each wait a heartbeat for company.
constexpr int kReceiptHeartbeats = 4;

}  // namespace

Pairing::Pairing(protocol::Context& context, Peers& peers)
    : context_(context),
      peers_(peers),
      partners_(peers.size()),
      repair_allowance_(kRepairBytesPerSlot / context.settings.shards),
      repair_wait_(kShortestRepairWait) {}

void Pairing::want_copy(HeldBlock& block) {
  if (!block.copy_hook.is_linked()) wanted_.push_back(block);
}

bool Pairing::is_paired(const HeldBlock& block) const {
  return block.copy == HeldBlock::Copy::kPaired && block.partner_epoch == peers_.epoch(block.partner);
}

void Pairing::detach(HeldBlock& block) {
  if (block.copy == HeldBlock::Copy::kSent) sent_bytes_ -= footprint(block.bytes.size());
  if (is_paired(block)) {
    --partners_[peers_.place(block.partner)].count;
    --paired_;
  }
  block.copy = HeldBlock::Copy::kWanted;
  block.copy_hook.unlink();
}

bool Pairing::pair(HeldBlock& block, NodeId partner) {
  if (peers_.is_down(partner) || !context_.settings.apart(context_.self, partner)) {
    if (!block.copy_hook.is_linked()) wanted_.push_front(block);
    return false;
  }
  detach(block);
  block.copy = HeldBlock::Copy::kPaired;
  block.partner = partner;
  block.partner_epoch = peers_.epoch(partner);
  block.copy_time = context_.now;
  Partner& state = partners_[peers_.place(partner)];
  state.paired.push_back(block);
  ++state.count;
  ++paired_;
  return true;
}

void Pairing::write_copy(const HeldBlock& block, protocol::Outbox& outbox) {
  outbox.add_with(block.as_copy(), block.bytes);
}

void Pairing::send_copy(HeldBlock& block, NodeId preferred, NodeId avoided) {
  detach(block);
  const NodeId target = peers_.holder_for(block.attempt.site, preferred, avoided);
  if (!target) {
    wanted_.push_back(block);
    return;
  }
  write_copy(block, peers_.to(target));
  // However far off the next heartbeat is, a copy that an ACK waits for leaves in time.
  if (const Nanos start = slot_start(block.attempt.slot); context_.now < start + context_.timing.deadline)
    peers_.to(target, start + context_.timing.finish_target);
  if (target != preferred) block.ack = HeldBlock::Ack::kOnReceipt;
  block.copy = HeldBlock::Copy::kSent;
  block.partner = target;
  block.copy_time = context_.now;
  (is_fresh(block.attempt) ? sent_ : repairing_).push_back(block);
  sent_bytes_ += footprint(block.bytes.size());
}

// The site judges by its own clock. This only spares the link, so it allows for this clock being wrong.
bool Pairing::is_fresh(const protocol::AttemptId& attempt) const {
  return context_.now <= context_.settings.deadline_of(attempt.slot) + 2 * kSlotTime;
}

Nanos Pairing::receipt_due(const HeldBlock& block) const {
  return block.copy_time + kReceiptHeartbeats * context_.timing.heartbeat +
         (context_.settings.acks_after_disk() ? context_.timing.longest_sync : 0);
}

void Pairing::on_receipt() { repair_wait_ = kShortestRepairWait; }

void Pairing::on_peer_change(NodeId peer, Peers::Change change) {
  Queue unanswered;
  for (auto next = sent_.begin(); next != sent_.end();) {
    HeldBlock& block = *next++;
    if (block.partner != peer) continue;
    detach(block);
    unanswered.push_back(block);
  }
  while (!unanswered.empty()) send_copy(unanswered.front(), {}, peer);
  if (change == Peers::Change::kSuspect) return;

  // The peer's epoch has moved on, so these are unpaired without being touched.
  Partner& lost = partners_[peers_.place(peer)];
  paired_ -= std::exchange(lost.count, 0);
  if (!context_.planted(protocol::PlantedBug::kNoRepair)) wanted_.splice(wanted_.end(), lost.paired);
}

void Pairing::repair(bool has_spare_time) {
  const Nanos now = context_.now;
  repair_due_ = now + kSlotTime / 2;
  const Nanos sent_before = now - repair_wait_;
  if (!repairing_.empty() && repairing_.front().copy_time <= sent_before)
    repair_wait_ = std::min(2 * repair_wait_, kLongestRepairWait);
  while (!repairing_.empty() && repairing_.front().copy_time <= sent_before) {
    HeldBlock& block = repairing_.front();
    detach(block);
    wanted_.push_back(block);
  }
  repair_allowance_.refill(now, has_spare_time);
  while (!wanted_.empty() && repair_allowance_.has_room() && sent_bytes_ < kRepairWindowBytes) {
    HeldBlock& block = wanted_.front();
    repair_allowance_.spend_on_block(block.bytes.size());
    send_copy(block, {}, block.partner);
  }
}

Nanos Pairing::on_time(bool has_spare_time) {
  const Nanos now = context_.now;
  while (!sent_.empty() && receipt_due(sent_.front()) <= now) {
    const NodeId late = sent_.front().partner;
    send_copy(sent_.front(), {}, late);
  }
  const bool repairs = !wanted_.empty() || !repairing_.empty();
  if (repairs && now >= repair_due_) repair(has_spare_time);
  return std::min(sent_.empty() ? kNever : receipt_due(sent_.front()), repairs ? repair_due_ : kNever);
}

}  // namespace ranpool::server
