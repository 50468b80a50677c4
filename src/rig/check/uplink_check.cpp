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
    : run_(run), carrier_(carrier), findings_(findings), places_(run.settings.users_per_carrier) {}

void UplinkCheck::report(Rule rule, Nanos t, BlockId id, std::string_view what) {
  findings_.of(rule).add({t, carrier_, id, 0, what, {}});
}

UplinkCheck::Block* UplinkCheck::offered(User& user, Seq seq) {
  const Seq count = count_of(seq);
  return count < user.blocks.size() && user.blocks[count].offered != kNever ? &user.blocks[count] : nullptr;
}

void UplinkCheck::on(const history::StoredAttempt& attempt, NodeId node) {
  const BlockId id{attempt.user, attempt.seq};
  User& state = user(id);
  std::vector<Block>& blocks = state.blocks;
  const Seq count = count_of(id.seq);
  if (node.index() != run_.settings.site_of_carrier(carrier_) || count > blocks.size() + kMaxSeqJump) {
    reject_event(node);
  }
  if (state.left != kNever) report(Rule::kOneOutcome, attempt.t, id, "sent after its user had left");
  if (count >= blocks.size()) blocks.resize(count + 1);
  Block& block = blocks[count];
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
  User& state = user(id);
  Block* block = offered(state, id.seq);
  if (block == nullptr) {
    if (!state.unsent) state.unsent = hold;
    return;
  }
  if (hold.digest != block->digest) {
    return report(Rule::kTwoCopies, hold.t, id, "a server held other bytes than the device sent");
  }
  block->last_hold = std::max(block->last_hold, hold.t);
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
  User& state = user(id);
  const Seq count = count_of(id.seq);
  if (generation_of(id.seq) != place(id.user).present) {
    broke(Rule::kInOrder, state.ended != kNever ? "delivered after its user had ended"
                                                : "delivered before its place's last user had ended");
  }
  if (count > state.next_delivery) broke(Rule::kInOrder, "delivered while an earlier block was missing");
  if (count < state.next_delivery) broke(Rule::kInOrder, "delivered after its turn");
  state.next_delivery = std::max(state.next_delivery, count + 1);

  Block* block = offered(state, id.seq);
  const bool in_doubt = state.is_in_doubt() && (block == nullptr || deliver.t < block->acked);
  if (in_doubt) ++findings_.delivered_in_doubt;
  if (block == nullptr) {
    if (!in_doubt) broke(Rule::kOneOutcome, "delivered, but no device sent it");
    return;
  }
  if (deliver.digest != block->digest)
    broke(Rule::kOneOutcome, "delivered with other bytes than the device sent");
  if (block->delivered) return broke(Rule::kOneOutcome, "delivered twice");
  block->delivered = true;
  if (in_doubt) return;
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

void UplinkCheck::on(const history::Ending& ending, NodeId node) {
  using Step = history::Ending::Step;
  const int site = run_.settings.site_of_carrier(carrier_);
  if (node != NodeId::site(site) && node != NodeId::upper(run_.settings.upper_of_site(site)))
    reject_event(node);
  const BlockId id{ending.user, ending.seq};
  User& state = user(id);
  if (ending.step == Step::kEnded) return on_end(id, state, ending.t);
  if (ending.step == Step::kOrphaned) {
    state.orphaned = std::min(state.orphaned, ending.t);
    return;
  }
  if (state.left != kNever) report(Rule::kInOrder, ending.t, id, "its user left twice");
  state.left = ending.t;
  state.last_mark = count_of(id.seq);
  state.dismissed = ending.step == Step::kDismissed;
}

void UplinkCheck::on_end(BlockId id, User& state, Nanos t) {
  Generation& present = place(id.user).present;
  if (generation_of(id.seq) != present) report(Rule::kInOrder, t, id, "its user ended twice, or out of turn");
  if (t < state.left && state.orphaned == kNever) {
    report(Rule::kInOrder, t, id, "its user ended without its site's word");
  }
  present = std::max(present, generation_of(id.seq) + 1);
  state.ended = t;
  ++findings_.users_ended;
}

bool UplinkCheck::may_have_lost_a_hold(const Block& block) const {
  const bool has_one = block.first_hold <= block.acked;
  const auto holders = std::ranges::count_if(run_.facts.history_gaps, [&](const HistoryGap& gap) {
    return gap.from <= block.acked && block.offered <= gap.to &&
           block.acked <= gap.to + kTimeToNoticeADeath && !(has_one && gap.node == block.first_holder) &&
           gap.node.kind() == NodeKind::kServer;
  });
  return holders >= (has_one ? 1 : 2);
}

void UplinkCheck::finish_acked(BlockId id, const Block& block) {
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
}

// For a block that was never delivered. It was either too new for the spool, or it outlived every cut and
// waits behind one that was.
bool UplinkCheck::is_excused_by_a_power_cut(const Block& block, bool& cut_off) {
  for (const PowerCut& cut : run_.power_cuts) {
    // An ACK can still be on its way when the last server dies.
    if (block.last_hold >= cut.end || block.acked > cut.start + kTimeToNoticeADeath) continue;
    if (block.acked < cut.start - run_.settings.spool.bound) return false;
    ++findings_.power_cuts.lost;
    findings_.power_cuts.oldest_lost = std::max(findings_.power_cuts.oldest_lost, cut.start - block.acked);
    cut_off = true;
    return true;
  }
  if (!cut_off) return false;
  ++findings_.power_cuts.waiting;
  if (block.acked < run_.power_cuts.front().start - run_.settings.spool.bound) {
    ++findings_.power_cuts.waiting_from_before;
  }
  return true;
}

void UplinkCheck::finish_user(BlockId first, const User& state) {
  // A site that died and never came back has not recorded its last attempts.
  const bool given_up = state.is_in_doubt() && state.ended != kNever;
  if (state.unsent && run_.facts.drained && !given_up) {
    report(Rule::kTwoCopies, state.unsent->t, {first.user, state.unsent->seq},
           "a server held a block that no device sent");
  }
  if (state.left != kNever && state.ended == kNever && !state.dismissed) {
    report(Rule::kProgress, state.left, {first.user, first.seq + state.last_mark}, "left, but never ended");
  }
  bool gap = false;
  bool cut_off = false;
  for (Seq count = 0; count < state.blocks.size(); ++count) {
    const Block& block = state.blocks[count];
    const BlockId id{first.user, first.seq + count};
    if (block.acked != kNever) finish_acked(id, block);
    const bool was_cut_off = cut_off;
    if (block.acked != kNever && !block.delivered && is_excused_by_a_power_cut(block, cut_off)) {
      // The cut excuses the loss, but an end tells the application that it has everything. Only an operator,
      // by removing the site, may end a user at a gap.
      if (!was_cut_off && state.ended < state.orphaned) {
        report(Rule::kInOrder, state.ended, id, "its user ended though a power cut had taken this block");
      }
      continue;
    }
    if (given_up && !block.delivered && (gap || block.acked > state.orphaned)) {
      gap = true;
      if (block.acked != kNever) ++findings_.dropped_with_orphans;
    } else if (block.acked == kNever) {
      if (gap || given_up || (state.left != kNever && count >= state.last_mark)) continue;
      gap = true;
      report(Rule::kProgress, std::min(block.offered, state.blocks.back().offered), id, "never acknowledged");
    } else if (!block.delivered && gap) {
      ++findings_.blocks_behind_a_gap;
    } else if (!block.delivered) {
      for (const Rule rule : {Rule::kOneOutcome, Rule::kTwoCopies}) {
        report(rule, block.acked, id, "acknowledged, but never delivered");
      }
    }
  }
}

void UplinkCheck::finish() {
  for (std::size_t index = 0; index < places_.size(); ++index) {
    const auto id = static_cast<UserId>(carrier_ * places_.size() + index);
    for (const auto& [generation, state] : places_[index].users)
      finish_user({id, first_seq(generation)}, state);
  }
}

}  // namespace ranpool::rig
