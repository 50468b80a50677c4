#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// Each site's mean load in the traffic model, outside surges: the share of all its PRBs that new blocks
/// want. With an inventory, of the work that the largest site would have if all its carriers were the
/// largest.
std::vector<double> site_loads(const Scenario& scenario, Direction direction);

/// The same for one carrier, as a share of its own PRBs. `of_sites` is from `site_loads`.
double carrier_load(const Scenario& scenario, Direction direction, const std::vector<double>& of_sites,
                    CarrierId carrier);

/// What `pool.placement` makes of Settings::site_weights. Reading a scenario sets them; call this again after
/// changing its sites, seed or traffic.
std::vector<double> site_weights(const Scenario& scenario);

}  // namespace ranpool::rig
