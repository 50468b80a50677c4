#include "rig/check/uplink_check.h"

#include <algorithm>

#include "rig/check/event_range.h"

namespace ranpool::rig {
namespace {

using history::End;

/// Devices offer their blocks nearly in order. This only keeps a damaged number from sizing a table.
constexpr Seq kMaxSeqJump = 1 << 16;

/// An ACK may rest on a copy whose server has just died, since nobody can know yet: that is the one crash
/// that two copies are for. After this long, the copy does not count.
constexpr Nanos kTimeToNoticeADeath = millis(50);

}  // namespace

UplinkCheck::UplinkCheck(const RunContext& run, CarrierId carrier, Findings& findings)
    : run_(run), carrier_(carrier), findings_(findings), users_(run.settings.users_per_carrier) {}

void UplinkCheck::report(Rule rule, Nanos t, BlockId id, std::string_view what) {
  findings_.of(rule).add({t, carrier_, id, 0, what, {}});
}

UplinkCheck::Block* UplinkCheck::offered(BlockId id) {
  std::vector<Block>& blocks = user(id.user).blocks;
  return id.seq < blocks.size() && blocks[id.seq].offered != kNever ? &blocks[id.seq] : nullptr;
}

void UplinkCheck::on(const history::StoredAttempt& attempt, NodeId node) {
  const BlockId id{attempt.user, attempt.seq};
  std::vector<Block>& blocks = user(id.user).blocks;
  if (node.index() != run_.settings.site_of_carrier(carrier_) || id.seq > blocks.size() + kMaxSeqJump) {
    reject_event(node);
  }
  if (id.seq >= blocks.size()) blocks.resize(id.seq + 1);
  Block& block = blocks[id.seq];
  if (block.offered == kNever) {
    block.offered = slot_start(attempt.slot);
    block.digest = attempt.digest;
    block.created = attempt.created;
  } else if (block.digest != attempt.digest) {
    report(Rule::kOneOutcome, attempt.t, id, "the block's bytes changed between attempts");
  }

  const Nanos by_own_clock = attempt.t + attempt.clock_offset;
  if (by_own_clock > run_.settings.deadline_of(attempt.slot)) {
    report(Rule::kOneOutcome, attempt.t, id, "an attempt ended after its deadline");
  }
  if (attempt.end != End::kAcked && attempt.end != End::kFailed) return;
  if (by_own_clock < slot_end(attempt.slot)) {
    report(Rule::kOneOutcome, attempt.t, id, "a verdict came before its slot had ended");
  }
  findings_.latency.add(by_own_clock - slot_end(attempt.slot));
  if (attempt.end == End::kAcked) on_ack(attempt, block);
}

void UplinkCheck::on_ack(const history::StoredAttempt& attempt, Block& block) {
  if (block.acked != kNever) {
    return report(Rule::kOneOutcome, attempt.t, {attempt.user, attempt.seq}, "acknowledged twice");
  }
  block.acked = attempt.t;
  block.samples_sent = std::min(attempt.samples_sent, attempt.t);
  findings_.stages[static_cast<int>(Stage::kSending)].add(block.samples_sent + attempt.clock_offset -
                                                          slot_end(attempt.slot));
  if (slot_start(attempt.slot) < run_.scenario.duration) {
    block.counted_bytes = phy::shape(attempt.prbs, attempt.mcs).bytes;
  }
}

void UplinkCheck::on(const history::Hold& hold, NodeId node) {
  const BlockId id{hold.user, hold.seq};
  Block* block = offered(id);
  if (block == nullptr) {
    // A site that died and never came back has not recorded its last attempts.
    if (run_.facts.drained) report(Rule::kTwoCopies, hold.t, id, "a server held a block that no device sent");
    return;
  }
  if (hold.digest != block->digest) {
    return report(Rule::kTwoCopies, hold.t, id, "a server held other bytes than the device sent");
  }
  if (run_.death_of(node, hold.t) + kTimeToNoticeADeath < block->acked) return;
  if (node != block->first_holder) {
    block->second_hold = std::min(block->second_hold, std::max(block->first_hold, hold.t));
  }
  if (hold.t < block->first_hold) {
    block->first_hold = hold.t;
    block->first_holder = node;
  }
}

void UplinkCheck::on(const history::Deliver& deliver, NodeId node) {
  const BlockId id{deliver.user, deliver.seq};
  const auto broke = [&](Rule rule, std::string_view what) { report(rule, deliver.t, id, what); };
  if (node.index() != run_.settings.upper_of_site(run_.settings.site_of_carrier(carrier_))) {
    return broke(Rule::kOneOutcome, "delivered at an upper node that does not serve its site");
  }
  User& state = user(id.user);
  if (id.seq > state.next_delivery) broke(Rule::kInOrder, "delivered while an earlier block was missing");
  if (id.seq < state.next_delivery) broke(Rule::kInOrder, "delivered after its turn");
  state.next_delivery = std::max(state.next_delivery, id.seq + 1);

  Block* block = offered(id);
  if (block == nullptr) return broke(Rule::kOneOutcome, "delivered, but no device sent it");
  if (deliver.digest != block->digest)
    broke(Rule::kOneOutcome, "delivered with other bytes than the device sent");
  if (block->delivered) return broke(Rule::kOneOutcome, "delivered twice");
  block->delivered = true;
  if (block->acked == kNever) return broke(Rule::kOneOutcome, "delivered, but never acknowledged");
  if (deliver.t < block->acked) broke(Rule::kOneOutcome, "delivered before it was acknowledged");

  ++findings_.blocks_delivered;
  findings_.delivered_bytes += block->counted_bytes;
  findings_.delivery.add(deliver.t - block->created);
  if (block->acked >= state.latest_delivered_ack) {
    findings_.release.add(deliver.t - block->acked);
    state.latest_delivered_ack = block->acked;
  }
}

bool UplinkCheck::may_have_lost_a_hold(const Block& block) const {
  const bool has_one = block.first_hold <= block.acked;
  const auto holders = std::ranges::count_if(run_.facts.history_gaps, [&](const HistoryGap& gap) {
    return gap.from <= block.acked && block.offered <= gap.to &&
           block.acked <= gap.to + kTimeToNoticeADeath && !(has_one && gap.node == block.first_holder) &&
           run_.may_serve(gap.node, carrier_);
  });
  return holders >= (has_one ? 1 : 2);
}

void UplinkCheck::finish_acked(BlockId id, const Block& block, bool behind_a_gap) {
  if (block.second_hold > block.acked && may_have_lost_a_hold(block)) {
    ++findings_.copies_unverified;
  } else if (block.second_hold > block.acked) {
    report(Rule::kTwoCopies, block.acked, id, "acknowledged before two servers held it");
  } else {
    const auto add = [&](Stage stage, Nanos time) { findings_.stages[static_cast<int>(stage)].add(time); };
    // A block can be held since an earlier attempt whose ACK came too late.
    const Nanos decoded = std::max(block.first_hold, block.samples_sent);
    const Nanos copied = std::max(block.second_hold, decoded);
    add(Stage::kDecoding, decoded - block.samples_sent);
    add(Stage::kCopying, copied - decoded);
    add(Stage::kReturning, block.acked - copied);
  }
  if (block.delivered) return;
  if (behind_a_gap) {
    ++findings_.blocks_behind_a_gap;
    return;
  }
  for (const Rule rule : {Rule::kOneOutcome, Rule::kTwoCopies}) {
    report(rule, block.acked, id, "acknowledged, but never delivered");
  }
}

void UplinkCheck::finish() {
  for (std::size_t index = 0; index < users_.size(); ++index) {
    const std::vector<Block>& blocks = users_[index].blocks;
    bool stuck = false;
    for (BlockId id{static_cast<UserId>(carrier_ * users_.size() + index), 0}; id.seq < blocks.size();
         ++id.seq) {
      const Block& block = blocks[id.seq];
      if (block.acked != kNever) {
        finish_acked(id, block, stuck);
      } else if (!stuck) {
        stuck = true;
        report(Rule::kProgress, std::min(block.offered, blocks.back().offered), id, "never acknowledged");
      }
    }
  }
}

}  // namespace ranpool::rig
