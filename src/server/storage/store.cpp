#include "server/storage/store.h"

#include "history/digest.h"
#include "protocol/block_check.h"
#include "protocol/generation_limit.h"
#include "protocol/ledger_messages.h"

namespace ranpool::server {
namespace {

using protocol::PlantedBug;
using Kind = DiskGate::Word::Kind;

constexpr std::size_t kMegabyte = std::size_t{1} << 20;
// Slow enough for the history to keep up.
constexpr int kRestoredPerStep = 256;

}  // namespace

Store::Store(protocol::Context& context, Peers& peers, Sites& sites, Relayer& relayer,
             spool::HostSpool& spool)
    : context_(context),
      peers_(peers),
      sites_(sites),
      relayer_(relayer),
      spool_(context, spool),
      quota_(context, relayer, spool_),
      // Its size classes round up.
      arena_(quota_.ceiling() + quota_.ceiling() / 4 + BlockLog::kMostBytes,
             context.host.prefault() ? 16 * kMegabyte / context.settings.shards : 0),
      pairing_(context, peers),
      blocks_(context.settings, context.shard, arena_,
              context.host.prefault() ? 4 * kMegabyte / context.settings.shards : 0),
      gate_(context, spool_, blocks_,
            [this](HeldBlock& block, const DiskGate::Word& word) { say(block, word); }) {
  spool_.restore([this](const protocol::Copy& copy, Bytes bytes) { return restore(copy, bytes); });
}

void Store::grow() {
  blocks_.grow(context_.settings);
  quota_.grow();
}

bool Store::is_sound(const protocol::Copy& copy, Bytes bytes) {
  const protocol::CopyId& id = copy.block;
  return sites_.find(copy.attempt.site) != nullptr &&
         context_.settings.site_of_user(id.user) == copy.attempt.site &&
         protocol::is_plausible(copy.attempt.slot) &&
         (protocol::block_check_passes(id.user, id.seq, bytes) ||
          context_.planted(PlantedBug::kSkipBlockCheck));
}

bool Store::has_partners_for(int site) {
  peers_.look();
  bool has = true;
  blocks_.for_each_of(site, [&](const HeldBlock& block) {
    // One that is still on its way to an ACK is from after any restart that the question is about.
    if (!has || pairing_.is_fresh(block.attempt)) return;
    has = pairing_.is_paired(block) && peers_.is_in_service(block.partner) &&
          context_.now < peers_.heard(block.partner) + protocol::Holding::kJustHeard;
  });
  return has;
}

HeldBlock* Store::insert(const protocol::Copy& copy, Bytes bytes) {
  HeldBlock* block = blocks_.insert(copy.block, bytes);
  if (block == nullptr) {
    context_.count(node::Counter::out_of_memory);
    return nullptr;
  }
  block->attempt = copy.attempt;
  block->at_mark = copy.at_mark;
  block->snr = copy.snr;
  block->origin = copy.origin;
  quota_.charge(*block);
  return block;
}

void Store::announce(HeldBlock& block, std::uint64_t digest) {
  relayer_.track(block);
  const DiskGate::Word hold{.digest = digest};
  gate_.is_on() ? gate_.pass(block, hold) : say(block, hold);
}

void Store::say(HeldBlock& block, const DiskGate::Word& word) {
  switch (word.kind) {
    case Kind::kHold:
      return context_.host.history().record(
          history::Hold{block.id.user, block.id.seq, word.digest, context_.now});
    case Kind::kReceipt:
      return send_receipt(block.id, block.attempt.site, word.peer);
    case Kind::kAck:
      // The block may have been paired anew since, by a copy that tells of no disk.
      if (block.ack == HeldBlock::Ack::kOnReceipt && pairing_.is_paired(block) &&
          block.partner == word.peer && block.partner_epoch == word.peer_epoch)
        acknowledge(block, word.least);
  }
}

HeldBlock* Store::hold(const protocol::Copy& copy, Bytes bytes, std::uint64_t digest, bool is_awaited) {
  // It would be held for ever, or use up its place's numbers.
  if (!can_end(copy.block.seq) || !protocol::is_released(generation_of(copy.block.seq), context_.now)) {
    context_.count(node::Counter::bad_messages);
    return nullptr;
  }
  HeldBlock* block = blocks_.find(copy.block);
  if (block != nullptr) {
    // Under BlockCheck::kCrc two servers can pass different bytes. Nothing says which are right, and either
    // may have been acknowledged. So each keeps its own as a copy of the other's, and one Confirm frees both.
    if (!bytes.empty() && !std::ranges::equal(bytes.last(protocol::kBlockCheckBytes),
                                              block->bytes.last(protocol::kBlockCheckBytes))) {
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
  if (!quota_.fits(copy.block.user, bytes.size(), is_awaited)) {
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
    pairing_.want_copy(block);
    announce(block, history::digest(block.bytes));
    context_.count(node::Counter::spool_restored_blocks);
  }
  context_.counters.set(node::Counter::held_blocks, static_cast<std::int64_t>(blocks_.size()));
  return context_.now + context_.timing.heartbeat;
}

void Store::acknowledge(HeldBlock& block, Warrants::Number least) {
  RANPOOL_INVARIANT(context_, "an ACK needs holders in two failure domains",
                    pairing_.is_paired(block) && context_.settings.apart(context_.self, block.partner));
  block.ack = HeldBlock::Ack::kSent;
  if (!sites_.warrants().admits(block.attempt.site, block.id.run, least)) return;
  context_.host.history().record(
      history::Acknowledge{block.attempt.slot, block.id.user, block.id.seq, block.heard_from});
  if (pairing_.is_fresh(block.attempt))
    sites_.to(*sites_.find(block.attempt.site), slot_start(block.attempt.slot) + context_.timing.verdicts)
        .add(protocol::Verdict{block.attempt, block.id, true, block.partner});
}

Store::Held Store::on_passed(const Passed& passed, Bytes bytes, std::uint64_t digest) {
  // Its copy would have another server acknowledge it.
  if (!sites_.warrants().admits(passed.copy.attempt.site, passed.copy.block.run)) return Held::kNot;
  HeldBlock* block = hold(passed.copy, bytes, digest, passed.copy.at_mark);
  if (block == nullptr) return Held::kNot;
  if (context_.planted(PlantedBug::kAckBeforeCopy) && !pairing_.is_paired(*block)) {
    block->partner = passed.partner;
    acknowledge(*block);
  }
  // Even if it has been copied before, since that holder may have died unnoticed.
  block->ack = passed.site_hears_partner ? HeldBlock::Ack::kByPartner : HeldBlock::Ack::kOnReceipt;
  copy_for_ack(*block, passed.partner, passed.partner_is_late ? passed.partner : NodeId());
  const bool copied = block->copy == HeldBlock::Copy::kSent && block->partner == passed.partner;
  return copied ? Held::kCopiedToPartner : Held::kPartnerUnaware;
}

void Store::copy_for_ack(HeldBlock& block, NodeId preferred, NodeId avoided) {
  pairing_.send_copy(block, preferred, avoided);
  if (!gate_.is_on()) return;
  // Only this server will know of both disks, and the disks leave no time to wait for company.
  block.ack = HeldBlock::Ack::kOnReceipt;
  if (block.copy == HeldBlock::Copy::kSent) peers_.to(block.partner, context_.now);
}

void Store::on_recovered(const protocol::Copy& copy, Bytes bytes) {
  HeldBlock* block = hold(copy, bytes, history::digest(bytes), true);
  if (block == nullptr) return;
  relayer_.relay(*block);
  pairing_.want_copy(*block);
}

bool Store::on_copy(NodeId from, const protocol::Copy& copy, Bytes bytes) {
  if (!is_sound(copy, bytes)) return false;
  HeldBlock* block =
      hold(copy, bytes, history::digest(bytes), copy.at_mark && pairing_.is_fresh(copy.attempt));
  if (block == nullptr) return true;
  if (context_.settings.apart(context_.self, from)) block->heard_from = from;
  if (pairing_.pair(*block, from) && !gate_.is_on()) acknowledge(*block);
  relayer_.relay(*block);
  if (gate_.is_on()) {
    gate_.pass(*block, {Kind::kReceipt, from});
  } else {
    send_receipt(copy.block, copy.attempt.site, from);
  }
  return true;
}

void Store::send_receipt(const protocol::CopyId& id, int site, NodeId to) {
  protocol::Outbox& answer = peers_.to(to, context_.now + (gate_.is_on() ? 0 : context_.timing.heartbeat));
  // A spare holder has seen no plan, so it leaves the comparison to the sender.
  if (sites_.warrants().admits(site, id.run)) {
    answer.add(protocol::Receipt{id});
  } else {
    answer.add(protocol::GuardedReceipt{id, sites_.warrants().least(site, id.run)});
  }
}

void Store::on_receipt(NodeId from, const protocol::CopyId& id, Warrants::Number least) {
  HeldBlock* block = blocks_.find(id);
  if (block != nullptr && context_.settings.apart(context_.self, from)) block->heard_from = from;
  pairing_.on_receipt();
  // Under the gate, a block that is paired may still lack the word of a disk.
  if (block == nullptr || (pairing_.is_paired(*block) && !gate_.is_on()) || !pairing_.pair(*block, from))
    return;
  if (gate_.is_on()) {
    if (block->ack == HeldBlock::Ack::kOnReceipt)
      gate_.pass(*block, {Kind::kAck, from, block->partner_epoch, least});
  } else if (block->ack == HeldBlock::Ack::kOnReceipt ||
             (least != 0 && block->ack == HeldBlock::Ack::kByPartner)) {
    acknowledge(*block, least);
  }
}

// These blocks have left the cache. Each pass asks for what the next one reads, so the waits overlap.
bool Store::on_confirms(Boot upper, Bytes payload) {
  const auto for_each = [&](auto visit) {
    return protocol::for_each_entry<protocol::Confirm>(payload, visit);
  };
  for_each([&](const protocol::Confirm& confirm) { blocks_.warm(confirm.block.user); });
  for_each([&](const protocol::Confirm& confirm) {
    if (const HeldBlock* block = blocks_.find(confirm.block)) prefetch_to_write(block, sizeof *block);
  });
  return for_each([&](const protocol::Confirm& confirm) {
    if (HeldBlock* block = blocks_.find(confirm.block)) forget(*block, upper, confirm);
  });
}

void Store::forget(HeldBlock& block, Boot upper, const protocol::Confirm& confirm) {
  pairing_.detach(block);
  quota_.refund(block);
  spool_.forget(block);
  const node::Term term = context_.planted(protocol::PlantedBug::kGuessTerm)
                              ? relayer_.tenures().of(block.attempt.site).term
                              : confirm.term;
  blocks_.erase(block, protocol::reader_of(upper, term), confirm.call);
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
  quota_.move_site(tenure.site, last.upper, tenure.upper);
  blocks_.for_each_of(tenure.site, [&](HeldBlock& block) { relayer_.on_lacking(block); });
  return true;
}

void Store::on_peer_change(NodeId peer, Peers::Change change) {
  pairing_.on_peer_change(peer, change);
  if (change != Peers::Change::kSuspect) return;
  if (gate_.is_on()) return take_over_acks(peer);
  // A dying machine's receipts may have got out while its ACKs did not.
  pairing_.for_each_paired_since(peer, context_.now - context_.timing.deadline, [&](HeldBlock& block) {
    if (block.ack == HeldBlock::Ack::kByPartner) acknowledge(block);
  });
}

// Nothing is known of that partner's disk, so the block needs another's.
void Store::take_over_acks(NodeId partner) {
  owed_.clear();
  pairing_.for_each_paired_since(partner, context_.now - context_.timing.deadline, [&](HeldBlock& block) {
    if (block.ack != HeldBlock::Ack::kSent &&
        context_.now < context_.settings.deadline_of(block.attempt.slot))
      owed_.push_back(&block);
  });
  for (HeldBlock* block : owed_) copy_for_ack(*block, partner, partner);
}

Nanos Store::on_time(bool has_spare_time) {
  const Nanos wake = pairing_.on_time(has_spare_time);
  const auto held = static_cast<std::int64_t>(blocks_.size());
  RANPOOL_INVARIANT(context_, "only held blocks are paired",
                    pairing_.paired() >= 0 && pairing_.paired() <= held);
  context_.counters.set(node::Counter::held_blocks, held);
  context_.counters.set(node::Counter::held_bytes, static_cast<std::int64_t>(quota_.bytes()));
  context_.counters.set(node::Counter::single_copy_blocks, held - pairing_.paired());
  const Nanos next = std::min(wake, write_spool());
  if (gate_.is_on()) {
    sites_.set_disk_sick(spool_.watch().is_sick());
    gate_.on_time();
  }
  return next;
}

Nanos Store::write_spool() {
  const Nanos next = spool_.on_time(quota_.bytes());
  return std::min(next, gate_.next_look());
}

}  // namespace ranpool::server
