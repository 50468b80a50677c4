#pragma once

#include "daemon/node_options.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// Whether `node-state` has the format of 0.1.0 or 0.2.0.
bool has_released_state(const daemon::NodeOptions& options);

/// Makes a `node-state` of 0.1.0 or 0.2.0 one of today's, in place, and returns whether there was one. Where
/// its parts lie follows from the scenario, which is why this is the rig's. It may die at any point and be
/// called again. Throws InputError if the file is not of this scenario.
bool upgrade_state(const daemon::NodeOptions& options, const Scenario& scenario);

}  // namespace ranpool::rig
