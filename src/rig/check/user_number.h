#pragma once

#include "protocol/settings.h"

namespace ranpool::rig {

/// What histories and reports call the user that this block is of. No other user of the run has the number,
/// and a place's first user has the place's own.
inline std::uint64_t user_number(const protocol::Settings& settings, UserId place, Seq seq) {
  return std::uint64_t{generation_of(seq)} * static_cast<std::uint64_t>(settings.users()) + place;
}

}  // namespace ranpool::rig
