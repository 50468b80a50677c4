#pragma once

#include "rig/scenario/scenario.h"
#include "rig/scenario/value.h"

namespace ranpool::rig {

/// Throws InputError for values that are each in range but cannot work together. `values` says where they
/// were written.
void check_feasible(const Scenario& scenario, const Values& values);

}  // namespace ranpool::rig
