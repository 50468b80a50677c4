#pragma once

#include <optional>

#include "rig/scenario/scenario.h"
#include "rig/witness/record.h"

namespace ranpool::rig::witness {

struct Verdict {
  std::optional<Breach> breach;  ///< the first
  bool is_stuck = false;         ///< that one is of progress, and not of safety
  std::string log;               ///< what the nodes said

  std::uint64_t blocks = 0;  ///< that an application synced
  std::uint64_t in_doubt = 0;
  std::uint64_t late = 0;
  std::uint64_t repeated = 0;
  std::uint64_t lost = 0;    ///< acknowledged, and not with the application at the end
  std::uint64_t unseen = 0;  ///< of those, with no page, which is a breach
  std::uint64_t adoptions = 0;
  std::uint64_t map_changes = 0;
  std::uint64_t sites_moved = 0;
  std::uint64_t sites_taken_over = 0;
};

/// Plays a scenario with `simulation.ends: witness`, until all is delivered or a page is due. Throws
/// InputError.
Verdict play(Scenario scenario);

}  // namespace ranpool::rig::witness
