#pragma once

#include <string_view>

#include "base/direction.h"
#include "base/time.h"

namespace ranpool::protocol {

enum class Duplex : std::uint8_t { kFdd, kTdd };
constexpr char tdd_letter(Direction direction) { return direction == Direction::kUplink ? 'U' : 'D'; }

/// What shows that a block is intact: the pool's 64 bits at its end, or only 3GPP's CRC.
enum class BlockCheck : std::uint8_t { kPool, kCrc };

/// Tells apart the cells that have one carrier's number in turn. A pool's first cells have 0.
using CellId = std::uint32_t;

/// What one carrier is like, and how its slots lie on the pool's clock.
///
/// A `Slot` counts the pool's ticks of 0.5 ms, whatever the carrier. A slot at 15 kHz lasts for two of them.
/// On the uplink it is named by its last tick, and on the downlink by its first. So an uplink slot always
/// ends at `slot_end`, and a downlink slot always starts at `slot_start`, from which the pool's deadlines
/// count.
struct Carrier {
  int prbs = 0;  ///< 0 is a carrier that its site does not have
  int scs_khz = 30;
  Duplex duplex = Duplex::kFdd;  ///< all TDD carriers have the pattern of the settings
  int antennas = 1;              ///< that receive
  int ul_layers = 1;             ///< the most that a block has
  int dl_layers = 1;
  BlockCheck block_check = BlockCheck::kPool;
  CellId cell_id =
      0;  ///< changes when the cell is removed or another takes its number, and not with its width

  /// 3GPP's mu.
  constexpr int numerology() const { return scs_khz == 15 ? 0 : 1; }
  constexpr int ticks_per_slot() const { return 2 - numerology(); }
  constexpr Nanos slot_time() const { return ticks_per_slot() * kSlotTime; }
  constexpr double prbs_per_tick() const { return static_cast<double>(prbs) / ticks_per_slot(); }
  /// The carrier's own count of the slot that `tick` lies in.
  constexpr std::int64_t air_slot(Slot tick) const { return tick >> (1 - numerology()); }
  /// The same within its frame, as the DM-RS sequence needs it.
  constexpr int slot_in_frame(Slot tick) const {
    return static_cast<int>(air_slot((tick % kSlotsPerFrame + kSlotsPerFrame) % kSlotsPerFrame));
  }
  /// The tick that names the carrier's slot with that count.
  constexpr Slot tick_of(Direction direction, std::int64_t slot) const {
    return slot * ticks_per_slot() + (direction == Direction::kUplink ? ticks_per_slot() - 1 : 0);
  }
  constexpr bool names_a_slot(Direction direction, Slot tick) const {
    return tick_of(direction, air_slot(tick)) == tick;
  }
  /// Whether `tick` names a slot, and that slot may have data in that direction.
  constexpr bool carries(std::string_view tdd_pattern, Direction direction, Slot tick) const {
    if (prbs == 0 || !names_a_slot(direction, tick)) return false;
    if (duplex == Duplex::kFdd) return true;
    const std::int64_t period = std::ssize(tdd_pattern);
    return tdd_pattern[(air_slot(tick) % period + period) % period] == tdd_letter(direction);
  }
  bool operator==(const Carrier&) const = default;
};

}  // namespace ranpool::protocol
