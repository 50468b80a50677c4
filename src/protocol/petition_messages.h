#pragma once

#include "protocol/messages.h"

namespace ranpool::protocol {

/// A DU's upper node, to any server: the text of a membership::Petition follows. It travels alone, and is
/// answered only by the store. It may come from a start that has no turn yet, so it is no sign of life.
struct Petition {
  static constexpr std::uint8_t kType = 222;
  static constexpr std::size_t kMostBytes = 4096;
  std::uint16_t length = 0;
  constexpr auto fields() { return std::tie(length); }
};

}  // namespace ranpool::protocol
