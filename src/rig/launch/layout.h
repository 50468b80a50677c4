#pragma once

#include <string>
#include <vector>

#include "rig/launch/rig_prices.h"
#include "rig/scenario/scenario.h"

namespace ranpool::rig {

/// How a scenario's nodes go on one machine.
struct Layout {
  struct Process {
    std::vector<NodeId> nodes;
    int threads = 1;
  };

  std::vector<Process> processes;
  int switch_uplink_ports = 1;
  int switch_downlink_ports = 1;
  /// Every thread has a core of its own, and so has the launcher. Otherwise threads sleep when idle.
  bool polls = false;
  double time_scale = 1;

  /// The launcher's included.
  int threads() const;
};

/// The fewest cores with which every thread can poll.
int cores_to_poll(const Scenario& scenario);
/// Chooses the time scale too, if the scenario leaves that open. `free_cores` are those of the `cores` on
/// which no other run polls.
Layout lay_out(const Scenario& scenario, int cores, int free_cores, const RigPrices& prices, bool bundles);
/// At the usual prices.
Layout lay_out(const Scenario& scenario, int cores, int free_cores);

}  // namespace ranpool::rig
