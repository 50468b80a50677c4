#pragma once

#include <functional>
#include <optional>
#include <string>

#include "rig/scenario/scenario.h"

/// Finds, in the simulator, the smallest pool and fronthaul that hold a scenario with one server lost.
namespace ranpool::rig::sizing {

struct Size {
  int servers = 0;
  int cores_per_server = 0;
  double gbps = 0;

  int cores() const { return servers * cores_per_server; }
};

struct Trial {
  Size size;
  bool held = false;
  bool short_of_link = false;  ///< the link refused or dropped more than the cores did
  std::string note;            ///< the figures that decide, or why this size is not possible
};

/// The scenario at this size. Unless it already has a server that stays dead, the busiest one dies a tenth of
/// the way in. Throws InputError if the size is not possible.
Scenario with_one_server_lost(Scenario scenario, const Size& size);

Trial try_size(const Scenario& scenario, const Size& size);

struct Options {
  int threads = 1;  ///< sizes tried at once
  bool keep_servers = false;
  std::function<void(const Trial&)> on_trial;  ///< called on the caller's thread
};

/// Grows `start` until it holds. Then takes away cores from each server, whole servers, and last link rate,
/// to within 2%. Each search is a bisection, which assumes that more never holds less; whatever that misses,
/// the answer itself was tried and held. Nothing if no size held.
std::optional<Size> smallest_size(const Size& start, const std::function<Trial(const Size&)>& trial,
                                  const Options& options);

}  // namespace ranpool::rig::sizing
