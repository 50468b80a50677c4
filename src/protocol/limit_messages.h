#pragma once

#include "protocol/messages.h"

/// How nodes that grant nothing, but bear what is granted, bound it at the site.
namespace ranpool::protocol {

/// A Refusal's index, from the standby: it has no room for the slot's samples, whoever granted them.
inline constexpr std::uint16_t kWholePlan = UINT16_MAX;

/// In place of a PlanEntry's `above_mark`: the MAC offers this refused block again ahead of the one at the
/// mark, and all below the mark is safe. So the user's stream waits for it as much as for that one.
inline constexpr std::uint8_t kInsistedOn = 128;

/// Upper node, while its thread cannot take all that its sites would send: this site's part.
struct Intake {
  static constexpr std::uint8_t kType = 180;
  std::uint32_t blocks = 0;  ///< in `kSlots`
  constexpr auto fields() { return std::tie(blocks); }

  static constexpr int kSlots = 4096;
  /// It holds this long unless it is said again, so a site whose upper node has died is served as ever.
  static constexpr Slot kLasts = slot_at(millis(20));
};

}  // namespace ranpool::protocol
