#pragma once

#include <array>

#include "phy/link_curve.h"
#include "phy/phy.h"

/// What is known in advance about each PRB count and MCS.
namespace ranpool::phy {

/// measured.inc has a Waterfall for each of these, for each MCS in turn.
inline constexpr std::array<int, 9> kMeasuredPrbs = {1, 2, 3, 4, 16, 32, 64, 128, 273};

}  // namespace ranpool::phy
