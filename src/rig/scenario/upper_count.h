#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// The scenario's upper nodes if their threads keep up with its traffic outside surges, and otherwise enough
/// to do so with some time to spare.
int uppers_for_traffic(const Scenario& scenario);

}  // namespace ranpool::rig
