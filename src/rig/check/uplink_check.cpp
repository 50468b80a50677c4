#include "rig/check/uplink_check.h"

#include <algorithm>

#include "rig/check/event_range.h"

namespace ranpool::rig {
namespace {

using history::End;

/// Devices offer their blocks nearly in order. This only keeps a damaged number from sizing a table.
constexpr Seq kMaxSeqJump = 1 << 16;

/// Of servers beyond a carrier's first 63, and of one that acknowledged with no hold. No block's holders have
/// it.
constexpr std::uint64_t kUnproven = std::uint64_t{1} << 63;

}  // namespace

void UplinkCheck::on(const history::StoredAttempt& attempt, NodeId node) {
  const BlockId id{attempt.user, attempt.seq};
  User& state = ledger_.user(id);
  std::vector<Block>& blocks = state.blocks;
  const Seq count = count_of(id.seq);
  if (node.index() != run_.settings.site_of_carrier(ledger_.carrier()) ||
      count > blocks.size() + kMaxSeqJump) {
    reject_event(node);
  }
  if (state.left != kNever) ledger_.report(Rule::kOneOutcome, attempt.t, id, "sent after its user had left");
  if (state.forgotten != kNever)
    ledger_.report(Rule::kOneOutcome, attempt.t, id, "sent as a user that its site had forgotten");
  if (count >= blocks.size()) blocks.resize(count + 1);
  Block& block = blocks[count];
  if (block.offered == kNever) {
    block.offered = slot_start(attempt.slot) - (run_.has_one_clock() ? 0 : attempt.clock_offset);
    block.digest = attempt.digest;
    block.created = attempt.created;
  } else if (block.digest != attempt.digest) {
    ledger_.report(Rule::kOneOutcome, attempt.t, id, "the block's bytes changed between attempts");
  }

  if (block.given_up != kNever)
    ledger_.report(Rule::kOneOutcome, attempt.t, id, "sent after it was given up");
  if (attempt.gives_up) {
    if (attempt.end == End::kAcked || block.acked != kNever)
      ledger_.report(Rule::kOneOutcome, attempt.t, id, "both acknowledged and given up");
    block.given_up = attempt.t;
    block.outlasted_the_run = run_.facts.gave_up && attempt.end != End::kFailed;
  }

  const Nanos by_own_clock = attempt.t + attempt.clock_offset;
  if (by_own_clock > run_.settings.deadline_of(attempt.slot)) {
    ledger_.report(Rule::kOneOutcome, attempt.t, id, "an attempt ended after its deadline");
  }
  if (attempt.end != End::kAcked && attempt.end != End::kFailed) return;
  if (by_own_clock < slot_end(attempt.slot)) {
    ledger_.report(Rule::kOneOutcome, attempt.t, id, "a verdict came before its slot had ended");
  }
  findings_.latency.add(by_own_clock - slot_end(attempt.slot));
  if (attempt.end == End::kAcked) on_ack(attempt, block);
}

void UplinkCheck::on_ack(const history::StoredAttempt& attempt, Block& block) {
  if (block.acked != kNever) {
    return ledger_.report(Rule::kOneOutcome, attempt.t, {attempt.user, attempt.seq}, "acknowledged twice");
  }
  block.acked = attempt.t;
  block.acked_slot = attempt.slot;
  block.samples_sent = std::min(attempt.samples_sent, attempt.t);
  findings_.stages[static_cast<int>(Stage::kSending)].add(block.samples_sent + attempt.clock_offset -
                                                          slot_end(attempt.slot));
  if (slot_start(attempt.slot) < run_.scenario.duration) {
    block.counted_bytes = phy::short_block_bytes(attempt.prbs, attempt.mcs, attempt.layers());
  }
}

void UplinkCheck::on(const history::Hold& hold, NodeId node) {
  const BlockId id{hold.user, hold.seq};
  User& state = ledger_.user(id);
  Block* block = state.offered(id.seq);
  if (!run_.facts.history_gaps.empty() && (block == nullptr || block->acked == kNever))
    state.holders_without_ack[count_of(id.seq)].insert(node);
  if (block == nullptr) {
    if (!state.unsent) state.unsent = hold;
    return;
  }
  if (hold.digest != block->digest) {
    return ledger_.report(Rule::kTwoCopies, hold.t, id, "a server held other bytes than the device sent");
  }
  const Nanos until = run_.holds_until(node, hold.t);
  block->held_until = std::max(block->held_until, until);
  bool may_be_returned = false;
  for (const ReturnedSpool& spool : run_.facts.returned_spools) {
    if (block->offered >= spool.given_up || hold.t < spool.back) continue;
    may_be_returned = true;
    block->has_returned |= spool.node == node;
  }
  if (!may_be_returned) block->held_before_return = std::max(block->held_before_return, until);
  if (has_died_too_early(node, hold, *block)) return;
  block->holders |= bit_of(node) & ~kUnproven;
  if (block->first_holder && run_.settings.apart(node, block->first_holder)) {
    block->second_hold = std::min(block->second_hold, std::max(block->first_hold, hold.t));
  }
  if (hold.t < block->first_hold) {
    block->first_hold = hold.t;
    block->first_holder = node;
  }
}

std::uint64_t UplinkCheck::bit_of(NodeId server) {
  const auto index = std::ranges::find(servers_, server) - servers_.begin();
  if (index == std::ssize(servers_)) servers_.push_back(server);
  return index < 63 ? std::uint64_t{1} << index : kUnproven;
}

bool UplinkCheck::has_died_too_early(NodeId server, const history::Hold& hold, const Block& block) const {
  // No block is held before it is sent, so the server's clock was behind by at least this.
  const Nanos behind = run_.has_one_clock() ? 0 : std::max<Nanos>(block.offered - hold.t, 0);
  return run_.death_of(server, hold.t) < block.acked - behind - run_.time_to_notice_a_death;
}

// Each server's events come in its own order, so its bit says that it held the block before this.
void UplinkCheck::on(const history::Acknowledge& sent, NodeId node) {
  Block* block = ledger_.user({sent.user, sent.seq}).offered(sent.seq);
  if (block == nullptr || block->acked == kNever || block->acked_slot != sent.slot) return;
  if (!sent.heard_from || !run_.settings.apart(node, sent.heard_from)) {
    block->acked_alone = true;
    return;
  }
  const std::uint64_t own = bit_of(node);
  block->known_holders |= ((block->holders & own) != 0 ? own : kUnproven) | bit_of(sent.heard_from);
}

// Times decide where all nodes have one clock, and where no sender of the ACK has left a record of it.
bool UplinkCheck::had_two_copies(const Block& block) const {
  if (block.acked_alone) return false;
  const bool by_cause = block.known_holders != 0 && (block.known_holders & ~block.holders) == 0;
  return block.second_hold <= block.acked || (by_cause && !run_.has_one_clock());
}

void UplinkCheck::on(const history::Ending& ending, NodeId node) {
  if (node.kind() != NodeKind::kSite) return;
  if (node.index() != run_.settings.site_of_carrier(ledger_.carrier())) reject_event(node);
  const BlockId id{ending.user, ending.seq};
  User& state = ledger_.user(id);
  if (state.left != kNever) ledger_.report(Rule::kInOrder, ending.t, id, "its user left twice");
  state.left = ending.t;
  state.last_mark = count_of(id.seq);
  state.dismissed = ending.step == history::Ending::Step::kDismissed;
}

void UplinkCheck::on(const history::Forgot& forgot, NodeId /*node*/) {
  ledger_.for_each_user([&](BlockId, User& state) { state.forgotten = std::min(state.forgotten, forgot.t); });
}

bool UplinkCheck::may_have_lost_a_hold(const Block& block) const {
  if (block.acked_alone) return false;
  const Nanos acked_by = block.acked + run_.clock_doubt;
  const bool has_one = block.first_hold <= acked_by;
  const auto holders = std::ranges::count_if(run_.facts.history_gaps, [&](const HistoryGap& gap) {
    const Nanos to = gap.to + run_.clock_doubt;
    return gap.from <= acked_by && block.offered <= to && block.acked <= to + run_.time_to_notice_a_death &&
           !(has_one && gap.node == block.first_holder) && gap.node.kind() == NodeKind::kServer;
  });
  return holders >= (has_one ? 1 : 2);
}

void UplinkCheck::finish_acked(BlockId id, const Block& block) {
  const bool had_two = had_two_copies(block);
  if (!had_two && may_have_lost_a_hold(block)) {
    ++findings_.copies_unverified;
  } else if (!had_two) {
    ledger_.report(Rule::kTwoCopies, block.acked, id, "acknowledged before two servers held it");
  } else {
    const auto add = [&](Stage stage, Nanos time) { findings_.stages[static_cast<int>(stage)].add(time); };
    // A block can be held since an earlier attempt whose ACK came too late.
    const Nanos decoded = std::clamp(block.first_hold, block.samples_sent, block.acked);
    const Nanos copied = std::clamp(block.second_hold, decoded, block.acked);
    add(Stage::kDecoding, decoded - block.samples_sent);
    add(Stage::kCopying, copied - decoded);
    add(Stage::kReturning, block.acked - copied);
  }
}

void UplinkCheck::finish() {
  ledger_.for_each_user([this](BlockId first, const User& state) {
    // A site that lost its memory, or died and never came back, has not recorded its last attempts.
    if (state.unsent && run_.facts.drained && !state.has_lost_its_site()) {
      ledger_.report(Rule::kTwoCopies, state.unsent->t, {first.user, state.unsent->seq},
                     "a server held a block that no device sent");
    }
    for (Seq count = 0; count < state.blocks.size(); ++count) {
      if (state.blocks[count].acked != kNever)
        finish_acked({first.user, first.seq + count}, state.blocks[count]);
    }
  });
}

}  // namespace ranpool::rig
