#pragma once

#include "rig/scenario/scenario.h"
#include "rig/scenario/value.h"

namespace ranpool::rig {

/// What fibre this long would break, in settings that can work without any; empty if nothing.
std::string why_too_far(protocol::Settings settings, Nanos fibre_delay);

/// Throws InputError for values that are each in range but cannot work together. `values` says where they
/// were written.
void check_feasible(const Scenario& scenario, const Values& values);

}  // namespace ranpool::rig
