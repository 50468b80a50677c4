#pragma once

#include <functional>
#include <optional>

#include "phy/phy.h"
#include "rig/bench/recording.h"

namespace ranpool::rig::bench {

struct Pass {
  double time_scale = 1;  ///< wall seconds for an air second
  std::size_t answers = 0;
  std::size_t missing = 0;  ///< refused, late or never given
  std::size_t wrong = 0;    ///< blocks with other bytes than the recorded ones
  Nanos measured = 0;       ///< the wall time that the next two are of
  Nanos busy = 0;           ///< wall time, of all cores, without the checking of answers
  Nanos overhead = 0;       ///< the part of it that was not jobs

  bool held() const { return wrong == 0 && missing * 1000 <= answers; }
};

/// One for each core, kept from pass to pass as a running server's are: their caches take long to fill.
using Phys = std::vector<std::unique_ptr<phy::Phy>>;

/// Plays the recording to a fresh server, on the real runtime and through ports in memory. Its threads poll
/// on `cpus`, or sleep if there are none.
Pass replay(const Recording& recording, double time_scale, const std::vector<int>& cpus, Phys& phys);

/// The fastest pass that held, if any did. It ends at once with a pass that has a wrong answer.
std::optional<Pass> fastest_pass(const std::function<Pass(double time_scale)>& play);

}  // namespace ranpool::rig::bench
