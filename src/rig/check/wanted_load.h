#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// What the scenario asks of one direction, worked out from the scenario alone, to hold against what was
/// played. It draws the very arrivals that the devices draw, since the mean load says little of a short,
/// bursty run.
class WantedLoad {
 public:
  WantedLoad(const Scenario& scenario, Direction direction);

  struct OfCarrier {
    std::uint64_t prbs = 0;
    bool surged = false;  ///< more than `prbs` may have been played, and says nothing of other carriers
  };
  OfCarrier of(CarrierId carrier) const;

 private:
  std::uint64_t traced_prbs(CarrierId carrier) const;

  const Scenario& scenario_;
  Direction direction_;
  std::vector<double> site_loads_;
  Slot end_;  ///< what arrives from here on may fairly still be waiting when the traffic ends
};

}  // namespace ranpool::rig
