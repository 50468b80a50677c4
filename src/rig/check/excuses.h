#pragma once

#include "rig/check/findings.h"
#include "rig/check/run_facts.h"

/// Which late slots are not the pool's fault: only those that a stopped site or switch, a partition or lost
/// packets can have caused, by site and by time.
namespace ranpool::rig {

/// How long after a fault its effects are still blamed on it.
inline constexpr Nanos kAftermath = millis(20);

constexpr bool stops(Event::Action action) { return ends_a_life(action) || action == Event::Action::kPause; }

struct Excuse {
  bool outage = false;
  /// The scenario's event that lost the most packets then. It is good for `most_slots_lost_to_packets`.
  std::optional<std::size_t> lossy_event;
};

/// For a slot of this site that was missed between its plan, at `from`, and its deadline.
Excuse excuse_for(const Scenario& scenario, const RunFacts& facts, NodeId site, Nanos from, Nanos to);

/// A generous bound on the slots that one event's lost, corrupted and misrouted packets can have made
/// late. The bins of `timeline` are `bin_width` long.
double most_slots_lost_to_packets(const Scenario& scenario, const RunFacts& facts, const Event& event,
                                  const std::vector<Sums>& timeline, Nanos bin_width);

}  // namespace ranpool::rig
