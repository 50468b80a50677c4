#pragma once

#include "protocol/settings.h"

/// Planted bugs are compiled only into test programs. Those link a second build of each source file that
/// asks for one, which tests/planted makes with this macro set. So ask in source files, never in headers.
#ifndef RANPOOL_PLANTS_BUGS
#define RANPOOL_PLANTS_BUGS false
#endif

namespace ranpool::protocol {

template <bool CompiledIn = RANPOOL_PLANTS_BUGS>
bool is_planted(const Settings& settings, PlantedBug bug) {
  return CompiledIn && settings.planted_bug == bug;
}

/// A simulated network plays kNoThirdCopy itself.
constexpr bool is_in_the_nodes(PlantedBug bug) {
  return bug != PlantedBug::kNone && bug != PlantedBug::kNoThirdCopy;
}

/// Throws InputError for a bug that this program cannot play.
void require_plantable(const Settings& settings, bool simulated);

}  // namespace ranpool::protocol
