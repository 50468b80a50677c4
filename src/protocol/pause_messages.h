#pragma once

#include "protocol/messages.h"

/// The rules of messages.h hold for this too.
namespace ranpool::protocol {

/// Site, before each PairNotice: it has skipped kLeast or more for that many times. Its host may have been
/// put back from a snapshot, which it cannot tell from a pause. Upper node: it has judged that many.
struct Pauses {
  static constexpr std::uint8_t kType = 213;
  static constexpr Slot kLeast = slot_at(millis(100));
  std::uint32_t count = 0;
  constexpr auto fields() { return std::tie(count); }
};

}  // namespace ranpool::protocol
