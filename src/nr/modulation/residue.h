#pragma once

#include "nr/modulation/tracker.h"

/// What a track leaves unexplained: noise, and whatever else is on the air.
namespace ranpool::nr {

/// Of one antenna, for each pilot, as the mean of both symbols.
struct PilotResidue {
  /// As the power on a resource element.
  alignas(64) std::array<float, PilotReadings::kStride> left;
  /// The same on the subcarrier above: what is on it if it is empty, or the residue of its own pilots. If it
  /// has data, `left` stands for it.
  alignas(64) std::array<float, PilotReadings::kStride> above;
  /// Of the readings themselves, in the mean over the CDM groups, of which an antenna may hear only one.
  alignas(64) std::array<float, PilotReadings::kStride> power;
  float mean_power;
  /// Of the track's channel at all pilots, whitened.
  float fitted_energy;
  /// Of `left` and `above` together: the sum, the greatest, and the greatest sum over a PRB's
  /// width if there are several.
  float sum;
  float peak;
  float most_in_a_prb;
  float least_power;
  /// The strongest neighbour in its comb of any pilot that is 0, or infinity if a PRB's width of them are.
  float beside_zeros;
};

/// `groups` are the antenna's own, and have had `fit.ramp` taken out.
void find_residue(const PilotPattern& pattern, const PilotReadings* groups, const Track& track, int antenna,
                  const Tracker::Result& fit, PilotResidue& out);

/// Some subcarriers of the symbols without pilots, each at its place among the 14, followed by kPadding.
struct GridStrip {
  const Iq* samples = nullptr;
  int first_subcarrier = 0;
  int subcarriers = 0;
  std::size_t symbol_stride = 0;
  std::size_t antenna_stride = 0;
  SymbolMask symbols = 0;

  /// Enough to tell a false antenna at the least SNR of any MCS.
  static constexpr int kPrbs = 3;
  static constexpr int first_prb(int prbs) { return std::max(prbs - kPrbs, 0) / 2; }
};

/// The antenna whose data disagree with what the others heard, or -1. Its pilots may look sound: a
/// neighbouring cell can share them, and a loose connector or oscillator can spare them. It takes three
/// antennas and a single layer to tell.
int find_false_antenna(const PilotPattern& pattern, const Track& track, const GridStrip& strip);

}  // namespace ranpool::nr
