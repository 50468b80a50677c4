#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// Each site's mean load in the traffic model, outside surges: the share of all its PRBs that new blocks
/// want.
std::vector<double> site_loads(const Scenario& scenario, Direction direction);

/// What `pool.placement` makes of Settings::site_weights. Reading a scenario sets them; call this again after
/// changing its sites, seed or traffic.
std::vector<double> site_weights(const Scenario& scenario);

}  // namespace ranpool::rig
