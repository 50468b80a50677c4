#include "rig/check/slot_count.h"

#include <algorithm>

#include "rig/check/attempt_shape.h"

namespace ranpool::rig {

using history::End;

void SlotCount::on(const history::StoredAttempt& attempt, NodeId /*node*/) {
  // A refusal is only early, and free, if no sample was sent. And servers that are dead or swamped must not
  // look on time, so a plan that they leave unanswered is late.
  const bool is_late = attempt.samples_sent != kNever || attempt.is_unanswered;
  const End end = attempt.end == End::kRefused && is_late ? End::kMissed : attempt.end;
  const phy::Pusch pusch = pusch_of(run_.settings, attempt);
  const bool rig_late =
      end == End::kMissed &&
      run_.is_rig_late(carrier_, {.slot_start = slot_start(attempt.slot) - attempt.clock_offset,
                                  .granted = static_cast<bool>(attempt.server),
                                  .samples_sent = attempt.samples_sent,
                                  .stretch = attempt.stretch});
  outcomes_.push_back(
      {attempt.slot, attempt.seq, attempt.user, attempt.server, attempt.prbs, end, attempt.transmission,
       attempt.first_offer, attempt.first_try, attempt.held_back && !attempt.is_unanswered, rig_late,
       static_cast<std::uint32_t>(pusch.bytes()), pusch.code_blocks(), phy::cost(run_.phy, pusch)});
}

void SlotCount::add(Sums& sums, const Outcome& outcome) const {
  ++sums[static_cast<Sums::Field>(outcome.end)];
  sums[Sums::kPrbs] += outcome.prbs;
  if (outcome.first_offer) sums[Sums::kFirstOfferPrbs] += outcome.prbs;
  if (outcome.end == End::kRefused) {
    sums[Sums::kRefusedPrbs] += outcome.prbs;
    return;
  }
  if (outcome.held_back) {
    ++sums[Sums::kRefused];
    sums[Sums::kPrbs] += outcome.prbs;
    sums[Sums::kRefusedPrbs] += outcome.prbs;
  }
  sums[Sums::kCodeBlocks] += outcome.code_blocks;
  const bool unanswered = outcome.end == End::kMissed && !outcome.server;
  if (!unanswered) sums[Sums::kAdmittedBytes] += outcome.bytes;
  if (outcome.end == End::kMissed) {
    sums[Sums::kMissedPrbs] += outcome.prbs;
    if (unanswered) sums[Sums::kUnansweredPrbs] += outcome.prbs;
    return;
  }
  const bool acked = outcome.end == End::kAcked;
  if (acked) sums[Sums::kAckedBytes] += outcome.bytes;
  sums[Sums::kUsefulNanos] += outcome.cost;
  if (outcome.first_try) {
    ++sums[Sums::kFirstTries];
    if (!acked) ++sums[Sums::kFirstTryFailures];
  } else if (outcome.transmission == 1) {
    ++sums[Sums::kSecondTries];
    if (acked) ++sums[Sums::kSecondTrySuccesses];
  }
}

void SlotCount::finish_slot(std::span<const Outcome> outcomes) {
  const Slot slot = outcomes.front().slot;
  Sums sums;
  for (std::size_t i = 0; i < outcomes.size(); ++i) {
    add(sums, outcomes[i]);
    if (const Outcome& one = outcomes[i];
        !one.first_try && (one.end == End::kAcked || one.end == End::kFailed))
      retransmissions_.push_back(
          {slot, static_cast<int>(one.user % run_.settings.users_per_carrier), one.prbs});
    if (i == 0 || outcomes[i].sender() != outcomes[i - 1].sender()) continue;
    const BlockId id{outcomes[i].user, outcomes[i].seq};
    findings_.of(Rule::kOneOutcome).add({slot_end(slot), carrier_, id, 0, "an attempt has two outcomes", {}});
  }
  const auto missed = std::ranges::find(outcomes, End::kMissed, &Outcome::end);
  if (missed != outcomes.end()) {
    const Cause cause = std::ranges::any_of(outcomes, &Outcome::rig_late)
                            ? Cause::kRig
                            : run_.cause_of_miss(carrier_, slot, missed->server);
    ++findings_.missed_slots[static_cast<std::size_t>(cause)];
    sums[Sums::kSlotsAdmitted] = 1;
    sums[Sums::kSlotsRigLate] = cause == Cause::kRig ? 1 : 0;
    const Excuse excuse = run_.excuse_of_miss(carrier_, slot);
    if (excuse.outage) {
      sums[Sums::kSlotsHitByFaults] = 1;
    } else if (cause == Cause::kRig) {
      sums[Sums::kSlotsOnlyRigLate] = 1;
    } else if (excuse.lost_packet) {
      sums[Sums::kSlotsHitByFaults] = 1;
    } else if (excuse.unrecorded_loss) {
      run_.count_lossy(findings_, slot, *excuse.unrecorded_loss);
    }
  } else if (sums[Sums::kRefused] < sums.attempts()) {
    sums[Sums::kSlotsAdmitted] = sums[Sums::kSlotsOnTime] = 1;
  }
  if (slot_start(slot) < run_.scenario.duration) new_prbs_ += sums[Sums::kFirstOfferPrbs];
  run_.count(findings_, carrier_, slot, sums);
}

void SlotCount::finish() {
  std::sort(outcomes_.begin(), outcomes_.end(), [](const Outcome& a, const Outcome& b) {
    return std::pair(a.slot, a.sender()) < std::pair(b.slot, b.sender());
  });
  for (auto first = outcomes_.begin(); first != outcomes_.end();) {
    const auto last =
        std::find_if(first, outcomes_.end(), [&](const Outcome& o) { return o.slot != first->slot; });
    finish_slot({first, last});
    first = last;
  }
  run_.count_load(findings_, Direction::kUplink, carrier_, new_prbs_, retransmissions_);
}

}  // namespace ranpool::rig
