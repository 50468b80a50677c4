#pragma once

#include <array>

#include "nr/modulation/grid.h"

namespace ranpool::nr {

/// The channel as the pilots show it, before any smoothing.
struct PilotReadings {
  static constexpr int kCapacity = kMaxGridPrbs * kPilotsPerPrb + kPadding;

  int count = 0;
  /// The noise power on one resource element, from what the two pilot symbols disagree on and from the empty
  /// subcarriers. Neither depends on the channel's shape.
  float noise = 0;
  Complex sum;
  /// The sum of each reading times its distance above the middle one.
  Complex moment;
  float energy = 0;
  /// One reading for every second subcarrier: the mean of both symbols.
  std::array<float, kCapacity> re;
  std::array<float, kCapacity> im;

  Complex at(int index) const { return {re[index], im[index]}; }
  /// A reading averages two pilots, each 3 dB up.
  float reading_noise() const { return noise / 4; }
};

/// `symbols` are the allocation's subcarriers in kPilotSymbols, each followed by kPadding.
void read_pilots(const Placement& placement, std::array<const Iq*, 2> symbols, PilotReadings& out);

}  // namespace ranpool::nr
