#include "rig/check/failover_count.h"

#include <algorithm>
#include <limits>

#include "rig/check/attempt_shape.h"

namespace ranpool::rig {
namespace {

using history::End;

/// A carrier is affected by a kill if the victim granted it a slot this recently.
constexpr Nanos kRecent = millis(50);
/// Its blank downlink slots are put down to the kill for this long.
constexpr Nanos kBlankWindow = millis(20);

std::size_t step_of(Nanos since_last_act) {
  return std::min<std::size_t>((since_last_act + FailoverFindings::kStep - 1) / FailoverFindings::kStep,
                               FailoverFindings::kSteps - 1);
}

}  // namespace

void FailoverCount::on(const history::StoredAttempt& attempt, NodeId /*node*/) {
  if (run_.kills.empty()) return;
  for (std::size_t i = 0; i < run_.kills.size(); ++i) {
    const Kill& kill = run_.kills[i];
    if (attempt.server != kill.node || attempt.samples_sent > kill.last_act) continue;
    if (attempt.t > kill.last_act - kRecent) affected_[i] = true;
    if (attempt.t > kill.last_act) in_flight_.insert({{attempt.slot, attempt.user}, {i, attempt}});
  }
  follow_retries(attempt);
}

void FailoverCount::follow_retries(const history::Attempt& attempt) {
  const BlockId id{attempt.user, attempt.seq};
  if (attempt.end == End::kFailed) retried_[id].decoded.push_back(attempt);
  if (attempt.end != End::kAcked || attempt.first_try) return;
  const auto block = retried_.find(id);
  if (block == retried_.end()) return;
  const Nanos opened = block->second.decoded.front().t;
  const auto while_open = [&](const Kill& kill) {
    return opened <= kill.last_act && kill.last_act < attempt.t;
  };
  if (std::ranges::any_of(run_.kills, while_open)) {
    block->second.decoded.push_back(attempt);
  } else {
    retried_.erase(block);
  }
}

// Nothing need be kept of the blocks that a user gave up.
void FailoverCount::on(const history::Ending& ending, NodeId node) {
  if (node.kind() != NodeKind::kSite) return;
  retried_.erase(retried_.lower_bound({ending.user, ending.seq}),
                 retried_.upper_bound({ending.user, std::numeric_limits<Seq>::max()}));
}

void FailoverCount::on(const history::Takeover& takeover, NodeId node) {
  for (auto [at, end] = in_flight_.equal_range({takeover.slot, takeover.user}); at != end; ++at) {
    InFlight& block = at->second;
    if (node != run_.kills[block.kill].node) block.queued = std::min(block.queued, takeover.t);
  }
}

void FailoverCount::on(const history::Combine& combine, NodeId node) {
  const auto block = retried_.find({combine.user, combine.seq});
  if (block != retried_.end()) block->second.combines.emplace_back(node, combine);
}

void FailoverCount::count_in_flight(const InFlight& block) {
  FailoverFindings& sums = findings_.failovers[block.kill];
  const Nanos last_act = run_.kills[block.kill].last_act;
  const int code_blocks = pusch_of(run_.settings, block.attempt).code_blocks();
  const bool on_time = block.attempt.end == End::kAcked || block.attempt.end == End::kFailed;
  sums.in_flight += code_blocks;
  if (on_time) {
    sums.on_time += code_blocks;
    sums.verdicts_by_step[step_of(block.attempt.t - last_act)] += code_blocks;
  }
  if (block.queued != kNever) {
    const Nanos wait = std::max<Nanos>(block.queued - last_act, 0);
    sums.queued += code_blocks;
    sums.queued_by_step[step_of(wait)] += code_blocks;
    sums.reassign = std::max(sums.reassign, wait);
  } else if (!on_time) {
    sums.never_queued += code_blocks;
  }
}

void FailoverCount::count_soft_buffer(const Retried& block, std::size_t kill) {
  const Kill& victim = run_.kills[kill];
  bool victim_had_it = false;
  bool kept = false;
  bool passed = false;
  for (const history::Attempt& attempt : block.decoded) {
    // The victim's verdict may still have been on the fibre when it died.
    bool by_victim = false;
    bool by_survivor = false;
    for (const auto& [node, combine] : block.combines) {
      if (combine.slot != attempt.slot) continue;
      const bool in_its_life = node == victim.node && attempt.samples_sent <= victim.last_act;
      (in_its_life ? by_victim : by_survivor) = true;
      kept |= !in_its_life && attempt.t > victim.last_act && combine.held == combine.wanted;
    }
    if (attempt.t > victim.last_act && (by_survivor || !by_victim)) {
      passed = attempt.end == End::kAcked;
      break;
    }
    // Nothing is left to keep once the block has passed, or starts afresh.
    const bool open = attempt.end == End::kFailed && attempt.transmission + 1 < phy::kMaxTransmissions;
    victim_had_it = open && (victim_had_it || attempt.server == victim.node);
  }
  if (!victim_had_it) return;
  FailoverFindings& sums = findings_.failovers[kill];
  ++sums.soft_buffers;
  if (kept) ++sums.soft_buffers_kept;
  if (passed) ++sums.soft_buffers_passed;
}

void FailoverCount::finish(std::span<const Slot> blank_downlink_slots) {
  for (const auto& [key, block] : in_flight_) count_in_flight(block);
  for (std::size_t i = 0; i < run_.kills.size(); ++i) {
    for (const auto& [id, block] : retried_) count_soft_buffer(block, i);
    if (!affected_[i]) continue;
    const Nanos last_act = run_.kills[i].last_act;
    ++findings_.failovers[i].affected_carriers;
    findings_.failovers[i].blank_slots +=
        std::ranges::upper_bound(blank_downlink_slots, slot_at(last_act + kBlankWindow)) -
        std::ranges::upper_bound(blank_downlink_slots, slot_at(last_act));
  }
}

}  // namespace ranpool::rig
