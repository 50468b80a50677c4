#pragma once

#include "rig/check/findings.h"
#include "rig/check/run_facts.h"
#include "rig/check/sorted_history.h"

/// Which late slots are not the pool's fault: only those that a stopped site or switch, a partition or lost
/// packets can have caused, by site and by time, and that no other server could have saved.
namespace ranpool::rig {

/// How long after a fault its effects are still blamed on it.
inline constexpr Nanos kAftermath = millis(20);

constexpr bool stops(Event::Action action) { return ends_a_life(action) || action == Event::Action::kPause; }

struct Excuse {
  bool outage = false;
  bool lost_packet = false;  ///< the switch recorded that it took one of the slot's
  /// Otherwise the event that lost the most packets then, of those that no switch recorded. It is good for
  /// `most_slots_lost_to_packets`.
  std::optional<std::size_t> unrecorded_loss;
};

class Excuses {
 public:
  /// The arguments outlive it.
  Excuses(const Scenario& scenario, const RunFacts& facts, const NodeNotes& of_switch);

  /// For a slot of this site that was missed.
  Excuse of(NodeId site, Slot slot) const;

 private:
  struct Partition {
    const Event* event = nullptr;
    bool is_news = true;  ///< the same nodes had not been cut off just before
  };

  bool leaves_two_servers(NodeId site, Nanos time, std::span<const NodeId> sick = {}) const;
  bool can_avoid(const Event& impairment, NodeId site, Nanos time) const;

  const Scenario& scenario_;
  const RunFacts& facts_;
  const NodeNotes& of_switch_;
  std::vector<Partition> partitions_;
};

/// A generous bound on how many slots an event's lost, corrupted and misrouted packets can have made late,
/// of those that `sums` adds up.
std::uint64_t most_slots_lost_to_packets(const protocol::Settings& settings, const Event& event,
                                         const Sums& sums);

}  // namespace ranpool::rig
