#pragma once

#include "rig/gather/process_facts.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// A partition between each server and each site whose key it had revoked, until that site took a later one.
std::vector<Event> cuts_by_revocation(const Scenario& scenario, const std::vector<ProcessFacts>& processes);

}  // namespace ranpool::rig
