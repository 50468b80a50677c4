#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/time.h"

namespace ranpool::protocol {

/// Whether a site may name that generation yet.
///
/// Generations only rise, and a site is rightly ahead of a restored ledger, so its word cannot be checked.
/// But the upper half comes into use only as the pool's time passes, over 17 years. So a stolen key leaves
/// some.
constexpr bool is_released(Generation generation, Nanos now) {
  constexpr Nanos kEach = millis(4000);
  return generation <= generation_of(~Seq{0}) / 2 + std::max<Nanos>(now, 0) / kEach;
}

/// The same for the number of a warrant or a turn, which a DU raises by its own word.
constexpr bool is_count_released(std::uint32_t count, Nanos now) {
  constexpr Nanos kEach = millis(250);
  return count <= UINT32_MAX / 2 + std::max<Nanos>(now, 0) / kEach;
}

}  // namespace ranpool::protocol
