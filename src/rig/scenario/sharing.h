#pragma once

#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// How the rig's scheduler divides one carrier's layers among the users that it pairs on the same PRBs
/// (journal/paired-users.md).
struct Sharing {
  Sharing(const Scenario& scenario, const protocol::Carrier& carrier, Direction direction);
  Sharing(const Scenario& scenario, CarrierId carrier, Direction direction)
      : Sharing(scenario, scenario.settings.carrier(carrier), direction) {}

  /// On each PRB that is in use. The traffic model asks for this many times the PRBs of the carrier's load.
  int users = 1;
  /// The most that one of the model's users has.
  int layers = 1;
  /// The DM-RS ports that blocks are dealt, and the fewest that one takes.
  int ports = 1;
  int least_ports = 1;

  int most_users() const { return ports / least_ports; }
  /// Every block of the carrier has that DM-RS, so that it keeps its size on any port.
  bool double_symbol() const { return ports > protocol::Carrier::kMaxBlockLayers; }
};

/// The PRBs that the blocks of a full mean tick add up to, in `count` carriers from `first`, or in all.
double full_prbs(const Scenario& scenario, Direction direction, CarrierId first, int count);
inline double full_prbs(const Scenario& scenario, Direction direction) {
  return full_prbs(scenario, direction, 0, scenario.settings.carriers());
}

}  // namespace ranpool::rig
