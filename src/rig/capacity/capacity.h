#pragma once

#include <functional>
#include <optional>

#include "rig/launch/launcher.h"
#include "rig/report/report.h"

/// Finds the most sites that a pool holds.
namespace ranpool::rig::capacity {

/// Throws InputError if any of the scenario is tied to its number of sites.
void check_scalable(const Scenario& scenario);

/// The scenario with this many sites, the fronthaul, the upper nodes, surges and fades scaled with them, and
/// another seed. Throws InputError.
Scenario with_sites(const Scenario& scenario, int sites, std::uint64_t seed);

/// Plays the scenario live in a new folder under `options.out`, and keeps all of it but the history.
Report play_live(const Scenario& scenario, LaunchOptions options);
Report play_simulated(const Scenario& scenario);

/// What a device would notice: all five promises, the load played, 99% of blocks delivered within 10 ms, and
/// at most 0.5% of the downlink blank. Unlike `held`, it forgives refusals that are soon made good.
/// Under TDD, which makes every block wait, delivery may take longer. What is held is carried.
bool is_carried(const Report& report, const Scenario& scenario);

/// Whether most of `trials` pass. It plays no more of them than it must.
bool by_majority(int trials, const std::function<bool(int trial)>& passes);

/// Steps up or down from `start` by a quarter until `holds` changes, then bisects to within 3%. Steps are
/// small because too few sites fail too: their share of the fronthaul is then narrower than one burst. The
/// answer was itself tried. Nothing if not even one site holds.
std::optional<int> most_sites(int start, const std::function<bool(int sites)>& holds);

/// Whether the trial was short of its shared link, and not of the pool. That link grows with the sites, whose
/// bursts then even out, so more of them may pass where these did not.
bool lacks_only_link(const Report& report);

/// The same search, but it goes on upwards past each size that fails and `may_be_too_few`.
std::optional<int> most_sites(int start, const std::function<bool(int sites)>& holds,
                              const std::function<bool(int sites)>& may_be_too_few);

}  // namespace ranpool::rig::capacity
