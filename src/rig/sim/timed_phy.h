#pragma once

#include "phy/phy.h"

namespace ranpool::rig::sim {

/// As phy::make_phy, but its costs also hold for another limit of iterations than the cost table's.
std::unique_ptr<phy::Phy> make_timed_phy(const phy::Config& config);

}  // namespace ranpool::rig::sim
