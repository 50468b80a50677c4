#include "server/storage/store.h"

#include "history/digest.h"
#include "protocol/block_check.h"

namespace ranpool::server {
namespace {

using protocol::PlantedBug;

constexpr std::size_t kMegabyte = std::size_t{1} << 20;
// Repair need not hurry, since the radio unit has a third copy.
constexpr std::int64_t kRepairBytesPerSlot = 64'000;
constexpr std::size_t kRepairWindowBytes = kMegabyte / 2;
// For a repair's receipt. It doubles while none comes.
constexpr Nanos kShortestRepairWait = millis(2);
constexpr Nanos kLongestRepairWait = millis(32);
// Once for what is in flight, and once for blocks that the others wait for.
constexpr std::size_t kReserve = 32 * kMegabyte;
// A copy and its receipt may each wait a heartbeat for company.
constexpr int kReceiptHeartbeats = 4;
// Slow enough for the history to keep up.
constexpr int kRestoredPerStep = 256;
// The smallest block takes this many times more of the arena than of the disk.
constexpr std::size_t kMostGrowthOnRestore = 10;

std::size_t footprint(std::size_t block_bytes) { return block_bytes + sizeof(HeldBlock) + 128; }

}  // namespace

Store::Store(protocol::Context& context, Peers& peers, Sites& sites, Relayer& relayer,
             spool::HostSpool& spool)
    : context_(context),
      peers_(peers),
      sites_(sites),
      relayer_(relayer),
      spool_(context, spool),
      // Admission keeps to `held_bytes`. As much again is for the copies of servers that die or drain.
      ceiling_(2 * context.settings.held_bytes + 2 * kReserve + kMostGrowthOnRestore * spool_.bytes_found()),
      // Its size classes round up.
      arena_(ceiling_ + ceiling_ / 4, context.host.prefault() ? 16 * kMegabyte / context.settings.shards : 0),
      partners_(peers.size()),
      blocks_(context.settings, arena_),
      bytes_by_upper_(context.settings.uppers),
      bytes_by_site_(context.settings.sites),
      repair_allowance_(kRepairBytesPerSlot / context.settings.shards),
      repair_wait_(kShortestRepairWait) {
  spool_.restore([this](const protocol::Copy& copy, Bytes bytes) { return restore(copy, bytes); });
}

void Store::grow() {
  blocks_.grow(context_.settings);
  bytes_by_upper_.resize(context_.settings.uppers);
  bytes_by_site_.resize(context_.settings.sites);
}

bool Store::has_room(const protocol::CopyId& id, std::uint8_t above_mark) {
  const std::size_t limit = context_.settings.held_bytes;
  if (above_mark >= protocol::Settings::kWindow) return false;
  // One upper node's absence must not take the others' room.
  if (bytes_ + spool_.held_by_others() < limit / 4 * 3 ||
      bytes_of_upper(id.user) < limit / 2 / bytes_by_upper_.size() / context_.settings.shards)
    return true;
  // Nor may the blocks of a site that has gone, which stay when their upper node is back.
  if (bytes_of_site(id.user) < limit / 4 / bytes_by_site_.size() && relayer_.hears_upper_of(id.user))
    return true;
  if (context_.planted(PlantedBug::kNoRoomAtTheMark)) return false;
  // Later blocks wait for the one at the mark, so it has a quarter that they cannot take.
  if (holds(id)) return true;
  if (above_mark != 0) return false;
  if (at_mark_bytes_ < limit / 4 / context_.settings.shards) return true;
  // That quarter can fill with blocks whose ACKs were lost, while refused ones keep their retries out of the
  // plans. So a block that the upper layers would take at once always gets in: at most one for each user.
  return relayer_.hears_upper_of(id.user) && !holds({id.run, id.user, id.seq - 1});
}

std::size_t& Store::bytes_of_upper(UserId user) {
  return bytes_by_upper_[relayer_.tenures().of(context_.settings.site_of_user(user)).upper];
}

bool Store::is_sound(const protocol::Copy& copy, Bytes bytes) {
  const protocol::CopyId& id = copy.block;
  return sites_.find(copy.attempt.site) != nullptr &&
         context_.settings.site_of_user(id.user) == copy.attempt.site &&
         protocol::is_plausible(copy.attempt.slot) &&
         (protocol::block_check_passes(id.user, id.seq, bytes) ||
          context_.planted(PlantedBug::kSkipBlockCheck));
}

HeldBlock* Store::insert(const protocol::Copy& copy, Bytes bytes) {
  Buffer buffer = arena_.copy_of(bytes);
  HeldBlock* block = buffer ? blocks_.insert(copy.block) : nullptr;
  if (block == nullptr) {
    context_.count(node::Counter::out_of_memory);
    return nullptr;
  }
  const std::size_t size = footprint(bytes.size());
  block->bytes = std::move(buffer);
  block->attempt = copy.attempt;
  block->at_mark = copy.at_mark;
  block->snr = copy.snr;
  block->origin = copy.origin;
  bytes_ += size;
  bytes_of_upper(copy.block.user) += size;
  bytes_of_site(copy.block.user) += size;
  if (block->at_mark) at_mark_bytes_ += size;
  return block;
}

void Store::announce(HeldBlock& block, std::uint64_t digest) {
  relayer_.track(block);
  context_.host.history().record(history::Hold{block.id.user, block.id.seq, digest, context_.now});
}

bool Store::fits(std::size_t block_bytes, bool is_awaited) const {
  return bytes_ + spool_.held_by_others() + footprint(block_bytes) + (is_awaited ? 0 : kReserve) <= ceiling_;
}

HeldBlock* Store::hold(const protocol::Copy& copy, Bytes bytes, std::uint64_t digest, bool is_awaited) {
  HeldBlock* block = blocks_.find(copy.block);
  if (block != nullptr) {
    // Under BlockCheck::kCrc two servers can pass different bytes. Nothing says which are right, and either
    // may have been acknowledged. So each keeps its own as a copy of the other's, and one Confirm frees both.
    if (!bytes.empty() && !std::ranges::equal(bytes.last(protocol::kBlockCheckBytes),
                                              block->bytes.bytes().last(protocol::kBlockCheckBytes))) {
      context_.host.log(true, "two decodings of block " + std::to_string(count_of(copy.block.seq)) +
                                  " of user " + std::to_string(copy.block.user) +
                                  " passed their CRC with different bytes");
    }
    const auto lock = spool_.lock(*block);
    if (copy.attempt.slot > block->attempt.slot) {
      block->attempt = copy.attempt;
      block->snr = copy.snr;
    }
    return block;
  }
  if (!fits(bytes.size(), is_awaited)) {
    context_.count(node::Counter::out_of_memory);
    return nullptr;
  }
  block = insert(copy, bytes);
  if (block == nullptr) return nullptr;
  spool_.track(*block);
  announce(*block, digest);
  return block;
}

HeldBlock* Store::restore(const protocol::Copy& copy, Bytes bytes) {
  if (!is_sound(copy, bytes)) return nullptr;
  if (HeldBlock* known = blocks_.find(copy.block)) return known;
  HeldBlock* block = insert(copy, bytes);
  if (block != nullptr) restored_.push_back(*block);
  return block;
}

// Nobody is known to hold these too, and some were delivered long ago. So each wants a copy and is relayed,
// like any block whose partner has died.
Nanos Store::catch_up() {
  for (int step = 0; step < kRestoredPerStep && !restored_.empty(); ++step) {
    HeldBlock& block = restored_.front();
    restored_.pop_front();
    wanted_.push_back(block);
    announce(block, history::digest(block.bytes.bytes()));
    context_.count(node::Counter::spool_restored_blocks);
  }
  context_.counters.set(node::Counter::held_blocks, static_cast<std::int64_t>(blocks_.size()));
  return context_.now + context_.timing.heartbeat;
}

bool Store::is_paired(const HeldBlock& block) const {
  return block.copy == HeldBlock::Copy::kPaired && block.partner_epoch == peers_.epoch(block.partner);
}

void Store::detach(HeldBlock& block) {
  if (block.copy == HeldBlock::Copy::kSent) sent_bytes_ -= footprint(block.bytes.size());
  if (is_paired(block)) {
    --partners_[peers_.place(block.partner)].count;
    --paired_;
  }
  block.copy = HeldBlock::Copy::kWanted;
  block.copy_hook.unlink();
}

bool Store::pair(HeldBlock& block, NodeId partner) {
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

void Store::write_copy(const HeldBlock& block, protocol::Outbox& outbox) {
  outbox.add_with(block.as_copy(), block.bytes.bytes());
}

void Store::send_copy(HeldBlock& block, NodeId preferred, NodeId avoided) {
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
bool Store::is_fresh(const protocol::AttemptId& attempt) const {
  return context_.now <= context_.settings.deadline_of(attempt.slot) + 2 * kSlotTime;
}

Nanos Store::receipt_due(const HeldBlock& block) const {
  return block.copy_time + kReceiptHeartbeats * context_.timing.heartbeat;
}

void Store::acknowledge(HeldBlock& block) {
  RANPOOL_INVARIANT(context_, "an ACK needs holders in two failure domains",
                    is_paired(block) && context_.settings.apart(context_.self, block.partner));
  context_.host.history().record(
      history::Acknowledge{block.attempt.slot, block.id.user, block.id.seq, block.heard_from});
  block.ack = HeldBlock::Ack::kSent;
  if (is_fresh(block.attempt))
    sites_.to(*sites_.find(block.attempt.site), slot_start(block.attempt.slot) + context_.timing.verdicts)
        .add(protocol::Verdict{block.attempt, block.id, true, block.partner});
}

Store::Held Store::on_passed(const Passed& passed, Bytes bytes, std::uint64_t digest) {
  HeldBlock* block = hold(passed.copy, bytes, digest, passed.copy.at_mark);
  if (block == nullptr) return Held::kNoMemory;
  if (context_.planted(PlantedBug::kAckBeforeCopy) && !is_paired(*block)) {
    block->partner = passed.partner;
    acknowledge(*block);
  }
  // Even if it has been copied before, since that holder may have died unnoticed.
  block->ack = passed.site_hears_partner ? HeldBlock::Ack::kByPartner : HeldBlock::Ack::kOnReceipt;
  send_copy(*block, passed.partner, passed.partner_is_late ? passed.partner : NodeId());
  const bool copied = block->copy == HeldBlock::Copy::kSent && block->partner == passed.partner;
  return copied ? Held::kCopiedToPartner : Held::kPartnerUnaware;
}

void Store::on_recovered(const protocol::Copy& copy, Bytes bytes) {
  HeldBlock* block = hold(copy, bytes, history::digest(bytes), true);
  if (block == nullptr) return;
  relayer_.relay(*block);
  if (!block->copy_hook.is_linked()) wanted_.push_back(*block);
}

bool Store::on_copy(NodeId from, const protocol::Copy& copy, Bytes bytes) {
  if (!is_sound(copy, bytes)) return false;
  HeldBlock* block = hold(copy, bytes, history::digest(bytes), copy.at_mark && is_fresh(copy.attempt));
  if (block == nullptr) return true;
  if (context_.settings.apart(context_.self, from)) block->heard_from = from;
  if (pair(*block, from)) acknowledge(*block);
  relayer_.relay(*block);
  peers_.to(from, context_.now + context_.timing.heartbeat).add(protocol::Receipt{copy.block});
  return true;
}

void Store::on_receipt(NodeId from, const protocol::CopyId& id) {
  HeldBlock* block = blocks_.find(id);
  if (block != nullptr && context_.settings.apart(context_.self, from)) block->heard_from = from;
  repair_wait_ = kShortestRepairWait;
  if (block == nullptr || is_paired(*block) || !pair(*block, from)) return;
  if (block->ack == HeldBlock::Ack::kOnReceipt) acknowledge(*block);
}

// These blocks have left the cache. Each pass asks for what the next one reads, so the waits overlap.
bool Store::on_confirms(Boot upper, Bytes payload) {
  const auto for_each = [&](auto visit) {
    return protocol::for_each_entry<protocol::Confirm>(payload, visit);
  };
  for_each([&](const protocol::Confirm& confirm) { blocks_.warm(confirm.block.user); });
  for_each([&](const protocol::Confirm& confirm) {
    const HeldBlock* block = blocks_.find(confirm.block);
    if (block == nullptr) return;
    prefetch_to_write(block, sizeof *block);
    prefetch_to_write(block->bytes.data() - Buffer::kHeaderBytes, 1);
  });
  return for_each([&](const protocol::Confirm& confirm) {
    if (HeldBlock* block = blocks_.find(confirm.block)) forget(*block, upper, confirm.call);
  });
}

void Store::forget(HeldBlock& block, Boot upper, std::uint64_t call) {
  detach(block);
  const std::size_t size = footprint(block.bytes.size());
  bytes_ -= size;
  bytes_of_upper(block.id.user) -= size;
  bytes_of_site(block.id.user) -= size;
  if (block.at_mark) at_mark_bytes_ -= size;
  spool_.forget(block);
  blocks_.erase(block, protocol::reader_of(upper, relayer_.tenures().of(block.attempt.site).term), call);
}

bool Store::on_tenure(NodeId from, const protocol::Tenure& tenure) {
  if (tenure.site >= context_.settings.sites) return context_.may_be_behind();
  if (tenure.upper != from.index() || !protocol::is_plausible(tenure.first_slot)) return false;
  const protocol::Tenure last = relayer_.tenures().of(tenure.site);
  if (last.excludes(tenure)) {
    relayer_.correct(from, tenure.site);
    return true;
  }
  relayer_.tenures().follow(tenure);
  if (last.upper == tenure.upper) return true;
  relayer_.correct(NodeId::upper(last.upper), tenure.site);
  bytes_by_upper_[last.upper] -= bytes_by_site_[tenure.site];
  bytes_by_upper_[tenure.upper] += bytes_by_site_[tenure.site];
  blocks_.for_each_of(tenure.site, [&](HeldBlock& block) { relayer_.on_lacking(block); });
  return true;
}

void Store::on_peer_change(NodeId peer, Peers::Change change) {
  Queue unanswered;
  for (auto next = sent_.begin(); next != sent_.end();) {
    HeldBlock& block = *next++;
    if (block.partner != peer) continue;
    detach(block);
    unanswered.push_back(block);
  }
  while (!unanswered.empty()) send_copy(unanswered.front(), {}, peer);
  if (change == Peers::Change::kSuspect) {
    // A dying machine's receipts may have got out while its ACKs did not.
    Queue& paired = partners_[peers_.place(peer)].paired;
    const Nanos since = context_.now - context_.timing.deadline;
    for (auto block = paired.rbegin(); block != paired.rend() && block->copy_time > since; ++block) {
      if (block->ack == HeldBlock::Ack::kByPartner && is_paired(*block)) acknowledge(*block);
    }
    return;
  }

  // The peer's epoch has moved on, so these are unpaired without being touched.
  Partner& lost = partners_[peers_.place(peer)];
  paired_ -= std::exchange(lost.count, 0);
  if (!context_.planted(PlantedBug::kNoRepair)) wanted_.splice(wanted_.end(), lost.paired);
}

void Store::repair(bool has_spare_time) {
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

Nanos Store::on_time(bool has_spare_time) {
  const Nanos now = context_.now;
  while (!sent_.empty() && receipt_due(sent_.front()) <= now) {
    const NodeId late = sent_.front().partner;
    send_copy(sent_.front(), {}, late);
  }
  const bool repairs = !wanted_.empty() || !repairing_.empty();
  if (repairs && now >= repair_due_) repair(has_spare_time);
  const auto held = static_cast<std::int64_t>(blocks_.size());
  context_.counters.set(node::Counter::held_blocks, held);
  context_.counters.set(node::Counter::held_bytes, static_cast<std::int64_t>(bytes_));
  context_.counters.set(node::Counter::single_copy_blocks, held - paired_);
  return std::min(
      {sent_.empty() ? kNever : receipt_due(sent_.front()), repairs ? repair_due_ : kNever, write_spool()});
}

}  // namespace ranpool::server
