#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "base/direction.h"
#include "base/time.h"

namespace ranpool::protocol {

enum class Duplex : std::uint8_t { kFdd, kTdd };
constexpr char tdd_letter(Direction direction) { return direction == Direction::kUplink ? 'U' : 'D'; }

/// The most slots of a TDD pattern, and of the period in which all of a pool's patterns come round together.
inline constexpr int kLongestPattern = 80;
/// 3GPP's greatest offsetToCarrier.
inline constexpr int kMostOffsetToCarrier = 2199;

/// A copy that lasts as long as the process, so that a Carrier stays cheap to pass by value.
std::string_view lasting_pattern(std::string_view letters);

/// The symbols of a TDD pattern's S: the first are downlink, the last are uplink, and the rest are the guard.
/// With none stated, only a DU uses the slot, and it may use any of them.
struct SpecialSlot {
  int downlink = 0;
  int uplink = 0;

  constexpr bool is_stated() const { return downlink + uplink > 0; }
  bool operator==(const SpecialSlot&) const = default;
};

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
  /// Over kMostSentAntennas, the site must send equalised layers.
  static constexpr int kMaxAntennas = 64;
  static constexpr int kMostSentAntennas = 4;
  static constexpr int kMaxUplinkLayers = 8;
  static constexpr int kMaxDownlinkLayers = 16;
  static constexpr int kMaxBlockLayers = 4;

  int prbs = 0;  ///< 0 is a carrier that its site does not have
  int scs_khz = 30;
  Duplex duplex = Duplex::kFdd;
  int antennas = 1;   ///< that receive
  int ul_layers = 1;  ///< the most on one PRB, of all its users together
  int dl_layers = 1;
  BlockCheck block_check = BlockCheck::kPool;
  CellId cell_id =
      0;  ///< changes when the cell is removed or another takes its number, and not with its width
  /// Under TDD, if it is not the pattern of the settings. It is a literal, or from `lasting_pattern`.
  std::string_view own_pattern = {};
  SpecialSlot special_slot = {};
  int offset_to_carrier = 0;  ///< the PRBs between point A, from which a whole PDU counts, and its first

  constexpr int layers(Direction direction) const {
    return direction == Direction::kUplink ? ul_layers : dl_layers;
  }
  /// The most that one block has.
  constexpr int block_layers(Direction direction) const {
    return std::min(layers(direction), kMaxBlockLayers);
  }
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
  /// Its pattern in a pool whose settings have `tdd_pattern`. Empty under FDD.
  constexpr std::string_view pattern(std::string_view tdd_pattern) const {
    if (duplex == Duplex::kFdd) return {};
    return own_pattern.empty() ? tdd_pattern : own_pattern;
  }
  /// D, S or U for the slot that `tick` names in that direction. 0 if it names none.
  constexpr char letter(std::string_view tdd_pattern, Direction direction, Slot tick) const {
    if (prbs == 0 || !names_a_slot(direction, tick)) return 0;
    if (duplex == Duplex::kFdd) return tdd_letter(direction);
    const std::string_view letters = pattern(tdd_pattern);
    const std::int64_t period = std::ssize(letters);
    return letters[(air_slot(tick) % period + period) % period];
  }
  /// How many symbols of a slot with that letter may have data in that direction.
  constexpr int symbols_of(char letter, Direction direction) const {
    if (letter == 'S') return direction == Direction::kUplink ? special_slot.uplink : special_slot.downlink;
    return letter == tdd_letter(direction) ? kSymbolsPerSlot : 0;
  }
  constexpr int symbols(std::string_view tdd_pattern, Direction direction, Slot tick) const {
    return symbols_of(letter(tdd_pattern, direction, tick), direction);
  }
  /// Whether `tick` names a slot, and that slot may have data in that direction.
  constexpr bool carries(std::string_view tdd_pattern, Direction direction, Slot tick) const {
    return symbols(tdd_pattern, direction, tick) > 0;
  }
  bool operator==(const Carrier&) const = default;
};

/// For a digest: its own pattern, special slot and offset. Empty if it has none, as in release 0.7.1, whose
/// digests are stored.
std::vector<int> rarer_numbers_of(const Carrier& its);

}  // namespace ranpool::protocol
