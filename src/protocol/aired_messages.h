#pragma once

#include "protocol/messages.h"

/// How an upper node learns which downlink slots went on the air. It asks only if its application wants to
/// know.
namespace ranpool::protocol {

/// Upper node: which carriers aired, from this slot on?
struct AskAired {
  static constexpr std::uint8_t kType = 200;
  Slot first = 0;
  constexpr auto fields() { return std::tie(first); }
};

/// Site: one for each slot that has begun, and that this life remembers.
struct Aired {
  static constexpr std::uint8_t kType = 201;
  /// How many a site remembers.
  static constexpr Slot kSlots = 64;
  Slot slot = 0;
  std::uint16_t carriers = 0;  ///< a bit for each
  constexpr auto fields() { return std::tie(slot, carriers); }
};

}  // namespace ranpool::protocol
