#pragma once

#include <array>
#include <span>

#include "nr/modulation/grid.h"

namespace ranpool::nr {

/// One antenna's channel as the pilots show it, before any smoothing: a reading for every second subcarrier
/// of each pilot symbol. Pilots are 3 dB up, so a reading has half of a resource element's noise.
struct PilotReadings {
  static constexpr int kStride = (kMaxGridPrbs * kPilotsPerPrb / kMaxFloatLanes + 3) * kMaxFloatLanes;

  /// In one symbol.
  int count = 0;
  /// The noise power on one resource element, by the empty subcarriers, whatever the channel does.
  float empty_noise = 0;
  /// Of the two symbols' mean: the sum, the sum weighted by the distance above the middle, and the energy.
  Complex sum;
  Complex moment;
  float energy = 0;
  /// Of half the two symbols' difference.
  Complex change;
  float change_energy = 0;
  /// The sum of the squares of each pilot's noise energy: on its two empty elements and in that difference.
  float noise_squares = 0;
  /// The early symbol's real and imaginary parts, then the late one's, each kStride long.
  alignas(64) std::array<float, 4 * kStride> planes;
  /// The mean power on the subcarrier above each pilot.
  alignas(64) std::array<float, kStride> empty;

  float* symbol(int index) { return &planes[2 * index * kStride]; }
  const float* symbol(int index) const { return &planes[2 * index * kStride]; }
  float mean_power() const { return (energy + change_energy) / count; }
};

/// One antenna's subcarriers in kPilotSymbols, each followed by kPadding.
using PilotSymbols = std::array<const Iq*, 2>;

/// Fills one of `out` for each of `antennas`.
void read_pilots(const Placement& placement, std::span<const PilotSymbols> antennas, PilotReadings* out);

}  // namespace ranpool::nr
