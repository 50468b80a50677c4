#pragma once

#include <array>

#include "base/direction.h"
#include "base/wire.h"
#include "nr/modulation/grid.h"
#include "phy/phy.h"

/// What O-RAN's C-plane and U-plane have in common.
namespace ranpool::fronthaul {

using ranpool::Direction;

/// A section header's PRB count is one byte, and 0 there means the whole carrier.
inline constexpr int kMaxPrbsPerHeader = 255;

/// One block's PRBs in each of its symbols: block floating point up, modulation compression down.
///
/// On the wire it may be several of O-RAN's sections, each with its own sectionId. On the downlink there is
/// one for each of nr::kSymbolRuns, since pilots and data differ in scale and in the subcarriers that they
/// fill. And PRBs that a header cannot count are cut into a head and a tail.
struct Section {
  static constexpr int kIdsPerDownlinkBlock = 2 * nr::kSymbolRuns.size();
  /// Far enough from the head's id that no other block of the carrier has it.
  static constexpr int kUplinkTail = 0x400;
  /// By symbol, its place in nr::kSymbolRuns.
  static constexpr std::array<std::uint8_t, kSymbolsPerSlot> kRunOf = {0, 0, 1, 2, 2, 2, 2,
                                                                       2, 2, 2, 2, 3, 4, 4};

  std::uint16_t id = 0;
  std::uint16_t first_prb = 0;
  std::uint16_t prbs = 0;
  std::uint8_t eaxc = 0;   ///< the carrier's index within its site
  std::uint8_t width = 0;  ///< bits of I and of Q in a data symbol
  Direction direction = Direction::kUplink;
  /// Uplink streams: 1, 2 or 4. Each has an eAxC of its own, and their symbols lie one after the other.
  std::uint8_t antennas = 1;
  std::uint8_t first_symbol = 0;
  std::uint8_t symbols = kSymbolsPerSlot;
  /// Of the pool's that its slot lasts: 2 at 15 kHz.
  std::uint8_t ticks = 1;

  bool operator==(const Section&) const = default;
  int end_symbol() const { return first_symbol + symbols; }
  /// The pool names an uplink slot by its last tick. O-RAN's subframe and slotId are those of its first.
  Slot first_tick(Slot slot) const { return slot - ticks + 1; }
  /// Only a carrier of the greatest width is sure to be whole.
  bool has_tail() const { return prbs > kMaxPrbsPerHeader && prbs != phy::kMaxPrbs; }
  /// The sectionId of a symbol, at `prb` PRBs from the first.
  int id_at(int symbol, int prb) const {
    const int tail = prb >= kMaxPrbsPerHeader && has_tail() ? 1 : 0;
    if (direction == Direction::kUplink) return id ^ (tail * kUplinkTail);
    return id * kIdsPerDownlinkBlock + 2 * kRunOf[symbol] + tail;
  }
  int width_at(int symbol) const {
    return direction == Direction::kUplink || !phy::is_pilot_symbol(symbol) ? width : 1;
  }
  /// Where a symbol starts when all lie back to back. `end_symbol` gives the size of all.
  std::size_t offset_of(int symbol) const {
    const int pilots = (symbol > 2 ? 1 : 0) + (symbol > 11 ? 1 : 0);
    return prbs * ((symbol - first_symbol - pilots) * prb_bytes(direction, width) +
                   pilots * prb_bytes(direction, width_at(2)));
  }
  /// How many PRBs it has in all symbols of all antennas together.
  int places() const { return antennas * symbols * prbs; }
  std::size_t antenna_bytes() const { return offset_of(end_symbol()); }
  std::size_t bytes() const { return antennas * antenna_bytes(); }

  static std::size_t prb_bytes(Direction direction, int width) {
    return direction == Direction::kUplink ? phy::bfp_prb_bytes(width) : 3 * width;
  }
};

/// eAxC, sequence and the timing header, which start every message of both planes.
struct PlaneHeader {
  std::uint16_t eaxc = 0;
  std::uint8_t sequence = 0;
  std::uint8_t last_and_subsequence = 0x80;
  std::uint32_t timing = 0;
  constexpr auto fields() { return std::tie(eaxc, sequence, last_and_subsequence, timing); }

  /// The eAxC ends in the RU port, which is the antenna. Above it is the CC, a carrier's index within its
  /// site.
  static constexpr int kRuPortBits = 4;
  static std::uint16_t eaxc_of(int carrier, int antenna) {
    return static_cast<std::uint16_t>(carrier << kRuPortBits | antenna);
  }
  int carrier() const { return eaxc >> kRuPortBits; }
  int antenna() const { return eaxc & ((1 << kRuPortBits) - 1); }

  static std::uint32_t timing_of(Direction direction, Slot slot, int symbol) {
    constexpr Slot kWrap = Slot{256} * kSlotsPerFrame;
    const auto wrapped = static_cast<std::uint32_t>((slot % kWrap + kWrap) % kWrap);
    const std::uint32_t in_frame = wrapped % kSlotsPerFrame;
    return static_cast<std::uint32_t>(direction) << 31 | 1U << 28 | (wrapped / kSlotsPerFrame) << 16 |
           (in_frame / 2) << 12 | (in_frame % 2) << 6 | static_cast<std::uint32_t>(symbol);
  }
  Direction direction() const { return static_cast<Direction>(timing >> 31); }
  int symbol() const { return static_cast<int>(timing & 0x3F); }
  bool is_in(Slot slot) const {
    return symbol() < kSymbolsPerSlot && timing == timing_of(direction(), slot, symbol());
  }
};

/// sectionId, rb, symInc, startPrb and numPrb.
struct SectionHeader {
  std::uint32_t word = 0;
  constexpr auto fields() { return std::tie(word); }

  /// More than kMaxPrbsPerHeader must be the whole carrier. `next_symbols` starts after the symbols of the
  /// section before.
  static SectionHeader of(int id, int first_prb, int prbs, bool next_symbols = false) {
    const int count = prbs > kMaxPrbsPerHeader ? 0 : prbs;
    return {static_cast<std::uint32_t>(id) << 20 |
            static_cast<std::uint32_t>((next_symbols ? 1 << 18 : 0) | first_prb << 8 | count)};
  }
  /// With a count of 0, which O-RAN reads as every PRB whatever the first, spelt out.
  std::pair<std::uint16_t, std::uint16_t> range(std::size_t carrier_prbs) const {
    if (prbs() == 0) return {0, static_cast<std::uint16_t>(carrier_prbs)};
    return {first_prb(), prbs()};
  }
  bool skips_prbs() const { return (word >> 19 & 1) != 0; }
  bool next_symbols() const { return (word >> 18 & 1) != 0; }
  std::uint16_t id() const { return static_cast<std::uint16_t>(word >> 20); }
  std::uint16_t first_prb() const { return (word >> 8) & 0x3FF; }
  std::uint16_t prbs() const { return word & 0xFF; }
};

/// udCompHdr.
struct CompressionHeader {
  std::uint8_t byte = 0;
  std::uint8_t reserved = 0;
  constexpr auto fields() { return std::tie(byte, reserved); }

  static constexpr int method_of(Direction direction) { return direction == Direction::kUplink ? 1 : 4; }
  static CompressionHeader of(Direction direction, int width) {
    return {static_cast<std::uint8_t>((width & 15) << 4 | method_of(direction))};
  }
  std::uint8_t width() const { return byte >> 4 == 0 ? 16 : byte >> 4; }
  static bool allows(Direction direction, int width) {
    return direction == Direction::kUplink ? width >= 2 && width <= 16 : width <= 4;
  }
  bool suits(Direction direction) const {
    return (byte & 15) == method_of(direction) && allows(direction, width());
  }
};

}  // namespace ranpool::fronthaul
