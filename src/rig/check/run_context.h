#pragma once

#include "rig/check/excuses.h"
#include "rig/check/rig_delay.h"
#include "rig/check/run_facts.h"
#include "rig/check/sorted_history.h"
#include "rig/check/wanted_load.h"

namespace ranpool::rig {

/// A server's death.
struct Kill {
  NodeId node;
  Life life = 0;
  Nanos last_act = 0;
  Nanos restart = kNever;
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
  /// How far two machines' times may be out. It only places lost parts of a history, and proves no order.
  Nanos clock_doubt = 0;
  /// An ACK may rest on a copy whose server has just died, since nobody can know yet: that is the one crash
  /// that two copies are for. After this long, the copy does not count.
  Nanos time_to_notice_a_death = 0;
  std::vector<Kill> kills;
  std::size_t power_cuts = 0;  ///< times with every server dead
  Nanos last_power_cut_end = kLongAgo;
  std::vector<Fault> outages;  ///< of upper nodes; they and the surges end with the traffic at the latest
  std::vector<Event> surges;

  Findings no_findings() const;
  bool has_one_clock() const { return facts.clocks.empty(); }
  /// How far the site's clock was ahead of the run's in each of its lives.
  std::vector<Nanos> offsets_of(NodeId site) const;
  /// When the life that the server had at `time` was killed; kNever if it was not.
  Nanos death_of(NodeId server, Nanos time) const;
  /// The same, or when it next began to drain: after that it need not have what it held at `time`.
  Nanos holds_until(NodeId server, Nanos time) const;
  /// The end of the node's last unrecorded moments that began by `time`; kLongAgo if there were none.
  Nanos unrecorded_until(NodeId node, Nanos time) const;
  /// The node's unrecorded last moments, if no later life says where it had got to. Otherwise null.
  const HistoryGap* unrecorded_end(NodeId node) const;
  /// Adds what a carrier played of one direction, and what the scenario wanted of it.
  void count_load(Findings& findings, Direction direction, CarrierId carrier, std::uint64_t prbs,
                  std::span<const WantedLoad::Retransmission> retransmissions = {}) const;
  /// The downlink slots that would have had data, and that the carrier's upper node never got to. In order.
  /// `submitted` is the number of those that it handed in.
  std::vector<Slot> unsubmitted_slots(CarrierId carrier, std::size_t submitted) const;
  /// Of the slots that were due to the sites of an outside application, those for which it was not asked.
  double unasked_share() const;
  /// Adds a carrier's sums for one slot to every period that the slot belongs to.
  void count(Findings& findings, CarrierId carrier, Slot slot, const Sums& sums) const;
  void count_lossy(Findings& findings, Slot slot, std::size_t event) const;
  bool is_rig_late(CarrierId carrier, const MissedAttempt& attempt) const;
  /// Of a slot that is not rig-late. `server` is the one whose grant a missed attempt followed.
  Cause cause_of_miss(CarrierId carrier, Slot slot, NodeId server) const;
  BlankCause cause_of_blank(CarrierId carrier, Slot slot) const;
  Excuse excuse_of_miss(CarrierId carrier, Slot slot) const;

 private:
  std::size_t bins() const { return (scenario.duration + bin_width - 1) / bin_width; }
  std::size_t bin_of(Slot slot) const;
  std::pair<Slot, Slot> slots_due_to(NodeId site) const;
  bool link_troubled(Nanos from, Nanos to) const;

  std::array<WantedLoad, 2> wanted_;  ///< by Direction
  Excuses excuses_;
  protocol::Timing timing_{settings};
  protocol::DownlinkWindows downlink_windows_{settings};
};

}  // namespace ranpool::rig
