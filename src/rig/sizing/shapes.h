#pragma once

#include <algorithm>

#include "rig/sizing/trial.h"

namespace ranpool::rig::sizing {

/// The pools that may be bought, in one order: by the cores that are left after the loss.
struct Shapes {
  /// Two copies have to be possible after the loss.
  static constexpr int kFewestServers = 3;

  int most_cores = 16;      ///< of one server
  bool whole_only = false;  ///< every server has that many
  int fixed_servers = 0;    ///< if not 0, only their cores vary, and without limit
  int racks = 0;            ///< if not 0, the fullest is lost, and otherwise one server

  int surviving_servers(int servers) const { return servers - (racks == 0 ? 1 : up(servers, racks)); }
  int surviving_cores(const Size& size) const {
    return surviving_servers(size.servers) * size.cores_per_server;
  }

  /// `size` with a pool that keeps at least `cores`, of the fewest servers or nearly so.
  Size keeping(int cores, Size size) const {
    const auto with = [&](int servers) {
      size.servers = servers;
      size.cores_per_server = whole_only ? most_cores : up(cores, surviving_servers(servers));
      return size;
    };
    if (fixed_servers != 0) return with(fixed_servers);
    int fewest = kFewestServers;
    while (surviving_servers(fewest) * most_cores < cores) ++fewest;
    // A few more servers make for finer steps, and a smaller spare.
    Size best = with(fewest);
    for (int servers = fewest + 1; servers <= fewest + std::clamp(racks - 1, 1, 3); ++servers) {
      if (with(servers).cores() < best.cores()) best = size;
    }
    return best;
  }

 private:
  static int up(int value, int divisor) { return (value + divisor - 1) / divisor; }
};

}  // namespace ranpool::rig::sizing
