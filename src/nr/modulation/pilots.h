#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "nr/modulation/pdu.h"

namespace ranpool::nr {

/// A PUSCH's DM-RS, as an estimator needs to know it.
///
/// However many pilot symbols there are, they are folded into an *early* and a *late* one: the two ends of
/// the straight line that fits them best, at the times where their noise is equal and independent. Two
/// symbols fold into themselves, and one stands for both.
///
/// Two layers share a CDM group's pilots, and the second negates every other one. So those pilots form two
/// *combs*, of which one shows the sum of the layers' channels and the other their difference. Each comb is
/// estimated as a channel of its own.
struct PilotPattern {
  /// Of the DM-RS symbols in `heard`.
  PilotPattern(const PuschPdu& pdu, SymbolMask heard);

  int count = 0;
  std::array<int, kMaxPilotSymbols> symbols{};
  int layers;
  /// The subcarrier above each pilot carries nothing.
  bool has_empty;
  /// An element's noise over that of a reading in a folded symbol.
  float gain;

  int groups() const { return layers > 2 ? 2 : 1; }
  /// Readings are kept for each group of each antenna in turn.
  int antenna_of(std::size_t readings) const { return static_cast<int>(readings) >> (groups() - 1); }
  /// In each group.
  int combs() const { return layers > 1 ? 2 : 1; }
  /// The channels that are estimated for each antenna. Three layers are taken for four.
  static constexpr int paths(int layers) { return layers > 2 ? 4 : layers; }
  /// The share of the folded readings that have noise of their own.
  float independent() const { return count == 1 ? 0.5F : 1; }

  /// A symbol's time is `first + symbol * step`: -1 at the early pilots, and 1 at the late ones. With one
  /// pilot symbol it is always 0.
  struct Clock {
    float first;
    float step;
  };
  Clock clock() const;
};

/// One antenna's channel as the pilots of one CDM group show it, before any smoothing: a reading for every
/// second subcarrier of each folded symbol.
struct PilotReadings {
  static constexpr int kStride = (kMaxGridPrbs * kPilotsPerPrb / kMaxFloatLanes + 3) * kMaxFloatLanes;
  static constexpr int kMost = 2 * kMaxAntennas;

  /// In one symbol.
  int count = 0;
  /// The noise power on one resource element, by the empty subcarriers, whatever the channel does. Where
  /// there are none it is a first guess, by how neighbouring readings differ.
  float empty_noise = 0;
  /// Of the two symbols' mean, and of half their difference.
  float energy = 0;
  float change_energy = 0;
  /// The next four tell a flat channel, and so are set only for a lone antenna. Of that mean: the sum, and
  /// the sum weighted by the distance above the middle. Of that half: the sum.
  Complex sum;
  Complex moment;
  Complex change;
  /// The sum of the squares of each pilot's noise energy: on its two empty elements and in that difference.
  float noise_squares = 0;
  /// The early symbol's real and imaginary parts, then the late one's, each kStride long. Zeros fill the last
  /// vector, and kMaxFloatLanes more.
  alignas(64) std::array<float, 4 * kStride> planes;
  /// The mean power on the subcarrier above each pilot.
  alignas(64) std::array<float, kStride> empty;

  float* symbol(int index) { return &planes[2 * index * kStride]; }
  const float* symbol(int index) const { return &planes[2 * index * kStride]; }
  void end_in_zeros() {
    for (int plane = 0; plane < 4; ++plane)
      std::fill_n(&planes[plane * kStride + count], 2 * kMaxFloatLanes, 0.0F);
  }
  float mean_power() const { return (energy + change_energy) / count; }
};

/// The subcarriers of each DM-RS symbol at the first antenna, by the symbol's number. Each next antenna's are
/// `antenna_stride` later, and all are followed by kPadding.
struct PilotSamples {
  std::array<const Iq*, kGridSymbols> symbols;
  std::size_t antenna_stride;
  int antennas;
};

/// Fills one of `out` for each CDM group of each antenna in turn. A pilot symbol that is silent while another
/// is heard is left out of the readings and of the pattern.
PilotPattern read_pilots(const PuschPdu& pdu, const PilotSamples& samples, PilotReadings* out);

}  // namespace ranpool::nr
