#include "check/rig_delay.h"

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

bool slept(Delays node, Nanos from, Nanos to) {
  const Delays delays = delays_from(node, to);
  return !delays.empty() && delays.front().from <= from;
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
  if (!attempt.granted) {
    const Nanos plan = start + timing.plan_sent;
    return time_lost(site, the_switch, {.begins = plan, .due = plan, .turn = plan, .ends = end}) >
               std::max<Nanos>(kSlotTime - fibre - timing.cover_admission, 0) ||
           slept(site, start + timing.cover_admission, end);
  }
  const Step samples{.begins = end,
                     .due = start + timing.samples_ready + timing.samples_window + attempt.stretch,
                     // A site gives up samples that can no longer be answered.
                     .turn = std::min(attempt.samples_sent, start + timing.last_result - fibre),
                     .ends = start + timing.deadline};
  // A site that sleeps through the deadline may close the slot before it has read the verdict.
  return time_lost(site, the_switch, samples) > std::max<Nanos>(timing.last_result - timing.hedge, 0) ||
         slept(site, start + timing.hedge, samples.ends);
}

// A window that runs on is the pool's choice, and so leaves the rig as much to spare as the plain one. Only a
// switch that stands still from within it until the gate has surely held its last datagrams too long.
bool rig_explains_blank(const protocol::Timing& timing, protocol::DownlinkWindow window, Delays upper,
                        Delays the_switch, Slot slot) {
  const Nanos start = slot_start(slot);
  const Nanos due = start + timing.submitted;
  return time_lost(upper, the_switch, {.begins = due, .due = due, .turn = due, .ends = start}) >
             std::max<Nanos>(timing.last_downlink - timing.downlink_paced - timing.downlink_window, 0) ||
         slept(the_switch, start + window.end(), start + timing.gate);
}

}  // namespace ranpool::rig
