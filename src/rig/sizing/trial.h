#pragma once

#include <string>

#include "rig/scenario/scenario.h"

/// One simulated run of a scenario at one size.
namespace ranpool::rig::sizing {

struct Size {
  int servers = 0;
  int cores_per_server = 0;
  double gbps = 0;       ///< the shared link
  double site_gbps = 0;  ///< each site's own

  int cores() const { return servers * cores_per_server; }
  auto operator<=>(const Size&) const = default;
};

struct Trial {
  bool held = false;
  std::string note;  ///< why not
  /// Means over the run, for first guesses.
  double busy_cores = 0;
  double gbps = 0;
};

/// The air time that a run needs. The model's traffic is the same throughout, so many short runs show more
/// than a long one, if each is long enough that no single refusal decides it. That is `wanted`, if not 0.
/// Events and traces are played whole.
Nanos run_length(const Scenario& scenario, Nanos wanted);

/// The scenario at this size, and otherwise as it is. Throws InputError if the size is not possible.
Scenario at_size(const Scenario& scenario, const Size& size);
/// Run number `run` has a seed of its own and, unless a server already stays dead, loses one, or a rack if
/// there are racks. One run in four loses the busiest server, and the others take turns.
Scenario with_a_loss(const Scenario& scenario, const Size& size, int run);
/// One site by itself, with a box of `cores` beside its radio, and nothing lost.
Scenario site_alone(const Scenario& scenario, int site, int cores, int run);

/// Judged as by the report's `held`, but for what no size can change.
Trial play(const Scenario& scenario);

}  // namespace ranpool::rig::sizing
