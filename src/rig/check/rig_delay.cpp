#include "rig/check/rig_delay.h"

#include <algorithm>

namespace ranpool::rig {
namespace {

/// The node's delays that had not ended before `time`.
Delays delays_from(Delays node, Nanos time) {
  return {std::ranges::lower_bound(node, time, {}, &history::Late::to), node.end()};
}

Nanos time_late(Delays node, Nanos from, Nanos to) {
  Nanos sum = 0;
  for (const history::Late& late : delays_from(node, from)) {
    if (std::max(late.from, from) >= to) break;
    sum += std::min(late.to, to) - std::max(late.from, from);
  }
  return sum;
}

/// When the datagrams of the node's turn at `time` had left. A late turn has one record for its work and one
/// for its sending, and any that follow on are of other turns.
Nanos left_at(Delays node, Nanos time) {
  const Delays delays = delays_from(node, time);
  for (const history::Late& late : delays.first(std::min<std::size_t>(delays.size(), 2))) {
    if (late.from <= time) time = late.to;
  }
  return time;
}

/// One exchange with the servers.
struct Step {
  Nanos begins = 0;  ///< its first datagram may be in the switch
  Nanos due = 0;     ///< its last should have left the sender
  Nanos turn = 0;    ///< the sender's, in which that was sent
  Nanos ends = 0;
};

Nanos time_lost(Delays sender, Delays the_switch, const Step& step) {
  const Nanos left = std::min(left_at(sender, step.turn), step.ends);
  // Until then, the two delays may be the same stall.
  return std::max(time_late(sender, step.due, left), time_late(the_switch, step.begins, left)) +
         time_late(the_switch, left, step.ends);
}

}  // namespace

// What the pool has to spare in each step is the time in which a standby makes up for its owner.
bool rig_explains_miss(const protocol::Timing& timing, Delays site, Delays the_switch,
                       const MissedAttempt& attempt) {
  const Nanos start = attempt.slot_start;
  const Nanos end = start + kSlotTime;
  const Nanos fibre = timing.uplink.opens - timing.plan_sent;
  const auto slept = [&](Nanos from, Nanos to) {
    const Delays delays = delays_from(site, to);
    return !delays.empty() && delays.front().from <= from;
  };
  if (!attempt.granted) {
    const Nanos plan = start + timing.plan_sent;
    return time_lost(site, the_switch, {.begins = plan, .due = plan, .turn = plan, .ends = end}) >
               std::max<Nanos>(kSlotTime - fibre - timing.cover_admission, 0) ||
           slept(start + timing.cover_admission, end);
  }
  const Step samples{.begins = end,
                     .due = start + timing.samples_ready + timing.samples_window + attempt.stretch,
                     // A site gives up samples that can no longer be answered.
                     .turn = std::min(attempt.samples_sent, start + timing.last_result - fibre),
                     .ends = start + timing.deadline};
  // A site that sleeps through the deadline may close the slot before it has read the verdict.
  return time_lost(site, the_switch, samples) > std::max<Nanos>(timing.last_result - timing.hedge, 0) ||
         slept(start + timing.hedge, samples.ends);
}

// The history does not say which window a server chose, so the one that leaves it more time counts.
bool rig_explains_blank(const protocol::Timing& timing, const protocol::DownlinkWindows& windows,
                        Delays upper, Delays the_switch, Slot slot) {
  const Nanos sent = std::min(windows.plain().end(), windows.spread(slot).end());
  const Nanos due = slot_start(slot) + timing.submitted;
  return time_lost(upper, the_switch, {.begins = due, .due = due, .turn = due, .ends = slot_start(slot)}) >
         std::max<Nanos>(timing.last_downlink - sent, 0);
}

}  // namespace ranpool::rig
