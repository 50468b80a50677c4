#include "rig/report/verdicts.h"

#include <fmt/core.h>

#include <algorithm>

#include "rig/report/figures.h"

namespace ranpool::rig {
namespace {

using Json = Report::Json;

constexpr double kMostLeftOut = 0.01;
/// A thread that is busier than this queues its work.
constexpr double kRigKeepsUpBelow = 0.9;
constexpr double kMostBlank = 0.005;
constexpr double kMostRefused = 0.001;

/// Without the slots that the rig made late, of which there may be only few, and those that are `excused`.
bool is_on_time(const Sums& sums, Sums::Field rig_late, std::uint64_t excused = 0) {
  return on_time_share(sums, sums[rig_late] + excused) >= kOnTimeShare &&
         share(sums, rig_late, Sums::kSlotsAdmitted) <= kMostLeftOut;
}

/// Each bin has a bound of its own, so that a stall cannot spend what a long event allows.
std::uint64_t excused_by_loss(const RunContext& run, const Findings& findings, const Event& event,
                              const std::map<std::size_t, std::uint64_t>& missed_by_bin) {
  Sums all;
  std::uint64_t excused = 0;
  for (const auto& [bin, slots] : missed_by_bin) {
    all.merge(findings.timeline[bin]);
    excused += std::min(slots, most_slots_lost_to_packets(run.settings, event, findings.timeline[bin]));
  }
  return std::min(excused, most_slots_lost_to_packets(run.settings, event, all));
}

/// The worst few are enough to tell one node's trouble from the whole host's.
std::string why_incomplete(const SortedHistory& history) {
  constexpr std::size_t kNodesNamed = 3;
  std::vector<std::pair<NodeId, std::uint64_t>> nodes(history.lost_events_by_node().begin(),
                                                      history.lost_events_by_node().end());
  std::ranges::stable_sort(nodes, std::greater{}, &decltype(nodes)::value_type::second);
  std::string names;
  for (std::size_t i = 0; i < std::min(nodes.size(), kNodesNamed); ++i)
    names += fmt::format("{}{} {}", i > 0 ? ", " : "", nodes[i].first.name(), nodes[i].second);
  if (nodes.size() > kNodesNamed) names += fmt::format(", and {} more nodes", nodes.size() - kNodesNamed);
  return fmt::format("the history lost {} events ({}), because its buffers were not emptied in time",
                     history.lost_events(), names);
}

}  // namespace

double on_time_share(const Sums& sums, std::uint64_t left_out) {
  const std::uint64_t slots = sums[Sums::kSlotsAdmitted] - left_out;
  return slots == 0 ? 1 : ratio(sums[Sums::kSlotsOnTime], slots);
}

double share(const Sums& sums, Sums::Field part, Sums::Field whole) { return ratio(sums[part], sums[whole]); }

bool is_on_time_but_for_the_rig(const Findings& findings, const Sums& all) {
  const auto holds = [](const Sums& sums) { return is_on_time(sums, Sums::kSlotsRigLate); };
  return holds(all) && std::ranges::all_of(findings.surges, holds);
}

bool is_on_time_but_for_excuses(const RunContext& run, const Findings& findings, const Sums& all) {
  const auto holds = [&](const Sums& sums, const LossySlots& lossy) {
    std::uint64_t excused = sums[Sums::kSlotsHitByFaults];
    for (const auto& [event, by_bin] : lossy.by_event)
      excused += excused_by_loss(run, findings, run.scenario.events[event], by_bin);
    return is_on_time(sums, Sums::kSlotsOnlyRigLate, excused);
  };
  for (std::size_t i = 0; i < findings.surges.size(); ++i) {
    if (!holds(findings.surges[i], findings.lossy_in_surges[i])) return false;
  }
  return holds(all, findings.lossy);
}

bool is_rig_limited(const RunFacts& facts, const Json& downlink) {
  return facts.busiest_rig_share >= kRigKeepsUpBelow ||
         ratio(downlink["blank_for"]["rig"], downlink["slots_with_data"]) > kMostBlank / 2;
}

std::vector<std::string> not_carried(const Json& uplink, const Json& downlink) {
  std::vector<std::string> parts;
  const auto add = [&](double share, double most, std::string_view what) {
    if (share > most) parts.push_back(fmt::format("{:.3g}% of {}", 100 * share, what));
  };
  add(uplink["refused_prb_share"], kMostRefused, "the uplink's planned PRBs were refused");
  add(1 - uplink["played_share"].get<double>(), 1 - kLeastLoadPlayed, "the uplink's load was never sent");
  add(downlink["blank_share"], kMostBlank, "the downlink's slots were blank");
  add(1 - downlink["played_share"].get<double>(), 1 - kLeastLoadPlayed,
      "the downlink's load was never handed in");
  return parts;
}

std::vector<std::string> why_not_held(const RunContext& run, const Report& report, const Json& uplink,
                                      const Json& downlink) {
  std::vector<std::string> reasons;
  if (!report.complete) return {why_incomplete(run.history)};
  if (report.lost_blocks > 0)
    reasons.push_back(fmt::format("{} acknowledged blocks were not delivered", report.lost_blocks));
  if (!report.safe || !report.on_time) reasons.emplace_back("a promise did not hold");
  if (report.stuck_users > 0) reasons.push_back(fmt::format("{} users are stuck", report.stuck_users));
  const Traffic& traffic = run.scenario.traffic;
  if (uplink["attempts"] == 0 && (traffic.uplink_load > 0 || !traffic.trace.empty())) {
    reasons.emplace_back("no uplink block was sent");
  }
  for (const auto& [figures, name] : {std::pair{&uplink, "uplink"}, std::pair{&downlink, "downlink"}}) {
    if (const double played = figures->at("played_share"); played < kLeastLoadPlayed)
      reasons.push_back(fmt::format("only {:.3g}% of the {} load was played", 100 * played, name));
  }
  const auto limit = [&](double value, double most, std::string_view what) {
    if (value > most)
      reasons.push_back(fmt::format("{:.3g}% of {}, over {:.3g}%", 100 * value, what, 100 * most));
  };
  limit(uplink["refused_prb_share"], kMostRefused, "PRBs were refused");
  limit(ratio(uplink["slots_rig_late"], uplink["slots_admitted"]), 0.002, "admitted slots were rig-late");
  limit(downlink["blank_share"], kMostBlank, "downlink slots were blank");
  // With no block to go by, nothing says how many of those slots would have had data.
  if (downlink["slots_with_data"] == 0)
    limit(run.unasked_share(), kMostBlank,
          "downlink slots may have been blank, since the application was away");
  limit(uplink["first_try_bler"], 1.3 * run.scenario.traffic.target_bler, "first tries failed");
  return reasons;
}

}  // namespace ranpool::rig
