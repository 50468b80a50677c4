#pragma once

#include "rig/check/findings.h"
#include "rig/check/run_facts.h"
#include "rig/check/sorted_history.h"

namespace ranpool::rig {

/// A server's death.
struct Kill {
  NodeId node;
  Life life = 0;
  Nanos last_act = 0;
  Nanos restart = kNever;
};

/// A time with every server dead, in a pool that has a spool.
struct PowerCut {
  Nanos start = 0;  ///< the last death
  Nanos end = 0;    ///< the first restart
};

/// What the checks of all carriers share, and only read. The arguments outlive it.
class RunContext {
 public:
  RunContext(const Scenario& run_scenario, const RunFacts& run_facts, const SortedHistory& run_history);

  const Scenario& scenario;
  const protocol::Settings& settings;
  const RunFacts& facts;
  const SortedHistory& history;
  const phy::Config phy;
  /// The timeline's step: a multiple of FronthaulFacts::kInterval.
  const Nanos bin_width;
  std::vector<Kill> kills;
  std::vector<PowerCut> power_cuts;  ///< in order
  std::vector<Event> surges;         ///< ending with the traffic at the latest
  Nanos first_surge = kNever;

  Findings no_findings() const;
  /// When the life that the server had at `time` was killed; kNever if it was not.
  Nanos death_of(NodeId server, Nanos time) const;
  /// Adds a carrier's sums for one slot to every period that the slot belongs to.
  void count(Findings& findings, CarrierId carrier, Slot slot, const Sums& sums) const;
  /// `server` is the one whose grant a missed attempt followed.
  Cause cause_of_miss(CarrierId carrier, Slot slot, NodeId server) const;

 private:
  std::size_t bins() const { return (scenario.duration + bin_width - 1) / bin_width; }
  bool link_troubled(Nanos from, Nanos to) const;
};

/// Whether the scenario loses packets, partitions, or stops a node other than a server. Lateness is then
/// expected, and does not by itself fail the run.
bool excuses_lateness(const Scenario& scenario);

}  // namespace ranpool::rig
