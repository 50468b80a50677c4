#pragma once

#include "rig/check/run_context.h"
#include "rig/report/report.h"

/// The limits that a run is judged by: whether it was on time, and whether the pool carried its load.
namespace ranpool::rig {

double on_time_share(const Sums& sums, std::uint64_t left_out);
double share(const Sums& sums, Sums::Field part, Sums::Field whole);

/// Promise 5 is of the run and of each surge by itself, since calm slots would hide a surge's misses.
bool is_on_time_but_for_the_rig(const Findings& findings, const Sums& all);
bool is_on_time_but_for_excuses(const RunContext& run, const Findings& findings, const Sums& all);

/// Long before a thread is full, its lateness can use up half of the blank slots that a run is allowed.
bool is_rig_limited(const RunFacts& facts, const Report::Json& downlink);
/// Promises cover only what was admitted, so a pool that carries nothing can keep all five.
std::vector<std::string> not_carried(const Report::Json& uplink, const Report::Json& downlink);
std::vector<std::string> why_not_held(const RunContext& run, const Report& report, const Report::Json& uplink,
                                      const Report::Json& downlink);

}  // namespace ranpool::rig
