#pragma once

#include "rig/check/run_context.h"
#include "rig/report/report.h"
#include "rig/scenario/carrier_mix.h"

namespace ranpool::rig {

/// Of the scenario's load, for a run to be held. The rest may be waiting in the devices when the traffic
/// ends.
inline constexpr double kLeastLoadPlayed = 0.95;

/// Judges the findings, and fills in all of a Report but its charts.
Report judge(const RunContext& run, const Findings& findings);

/// The report's `by_carrier`.
Report::Json carrier_figures(const RunContext& run, const Findings& findings);

/// The series that report.html draws.
Report::Json chart_data(const RunContext& run, const Findings& findings);

/// `part / whole`, and 0 of nothing.
inline double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }
inline double seconds(Nanos time) { return static_cast<double>(time) / millis(1000); }
inline double gbps(double bytes, Nanos time) { return ratio(8 * bytes, time); }

/// What the shared link can carry up, on average: samples come only in ticks that name an uplink slot.
inline double uplink_capacity_gbps(const Scenario& scenario) {
  return scenario.settings.link_gbps * busy_tick_share(scenario.settings, Direction::kUplink);
}

/// Rounds down, so that a share with one miss never reads as 100%.
std::string percent(double share);

/// The share of the pool's PRBs that `prbs` is over this time.
double load(const protocol::Settings& settings, std::uint64_t prbs, Nanos time);
/// The sum of a series by FronthaulFacts::kInterval over a period, taking cut intervals pro rata.
double sum_over(const std::vector<std::uint64_t>& by_interval, Nanos from, Nanos to);
/// The share of the pool's core time in a period that this much wall time is.
double core_share(const RunContext& run, double wall_nanos, Nanos period);

}  // namespace ranpool::rig
