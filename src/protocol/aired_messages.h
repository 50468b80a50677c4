#pragma once

#include "protocol/messages.h"

/// How an upper node learns which downlink slots went on the air, and a site which were handed in.
namespace ranpool::protocol {

/// Upper node: which carriers aired, from this slot on? It is sent with no downlink too.
struct AskAired {
  static constexpr std::uint8_t kType = 200;
  Slot first = 0;
  Slot newest = 0;
  std::uint64_t submitted = 0;  ///< bit N: it has handed in the slot `newest` - N, with or without data
  constexpr auto fields() { return std::tie(first, newest, submitted); }
};

/// Site: one for each slot that has begun, and that this life remembers.
struct Aired {
  static constexpr std::uint8_t kType = 201;
  /// How many a site remembers.
  static constexpr Slot kSlots = 64;
  Slot slot = 0;
  std::uint16_t carriers = 0;  ///< a bit for each that aired what the asker had handed in
  constexpr auto fields() { return std::tie(slot, carriers); }
};

}  // namespace ranpool::protocol
