#pragma once

#include "nr/modulation/grid.h"
#include "phy/phy.h"

namespace ranpool::phy {

using PlacementRule = nr::Placement (*)(const Allocation&);

/// Gives a user its C-RNTI, and a carrier its cell identity, which also seeds its scrambling and its pilots.
constexpr nr::Placement placement(const Allocation& allocation) {
  constexpr unsigned kRntis = 65519;
  constexpr unsigned kCellIdentities = 1008;
  const auto cell = static_cast<int>(allocation.carrier % kCellIdentities);
  return {
      .rnti = static_cast<int>(1 + allocation.user % kRntis),
      .n_id = cell,
      .dmrs_id = cell,
      .slot_in_frame = static_cast<int>((allocation.slot % kSlotsPerFrame + kSlotsPerFrame) % kSlotsPerFrame),
      .first_prb = allocation.first_prb,
      .prbs = allocation.prbs};
}

}  // namespace ranpool::phy
