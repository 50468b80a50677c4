#pragma once

#include "rig/check/findings.h"
#include "rig/check/run_facts.h"

/// Which late slots are not the pool's fault: only those that a stopped site or switch, a partition or lost
/// packets can have caused, by site and by time.
namespace ranpool::rig {

/// How long after a fault its effects are still blamed on it.
inline constexpr Nanos kAftermath = millis(20);

constexpr bool stops(Event::Action action) { return ends_a_life(action) || action == Event::Action::kPause; }

enum class Excuse : std::uint8_t {
  kNone,
  kLossyLink,  ///< good for as many slots as `most_slots_lost_to_packets` says
  kOutage
};

/// For a slot of this site that was missed between its plan, at `from`, and its deadline.
Excuse excuse_for(const Scenario& scenario, const RunFacts& facts, NodeId site, Nanos from, Nanos to);

/// A generous bound on the slots that the scenario's lost, corrupted and misrouted packets can have made
/// late.
double most_slots_lost_to_packets(const Scenario& scenario, const RunFacts& facts, std::uint64_t attempts);

}  // namespace ranpool::rig
