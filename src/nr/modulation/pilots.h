#pragma once

#include <array>
#include <span>

#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/pusch_samples.h"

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

/// One value for each antenna. It is 0 for those that are absent or left out.
using PerAntenna = std::array<float, kMaxAntennas>;

/// All that was heard of one pilot is one vector, or a few. So no step of an estimate has a tail, or a loop
/// over the antennas, which is most of what a narrow one would cost (journal/one-estimator.md).
struct alignas(64) Reading {
  /// For each antenna in turn: the early symbol's real and imaginary part, and the late one's.
  std::array<float, 4 * kMaxAntennas> lanes;

  Complex at(int antenna, int symbol) const {
    return {lanes[4 * antenna + 2 * symbol], lanes[4 * antenna + 2 * symbol + 1]};
  }
  /// The same lanes may hold two samples of a power for each of two pilots.
  float mean_of(int antenna, int pilot) const {
    return (at(antenna, pilot).real() + at(antenna, pilot).imag()) / 2;
  }
};

inline constexpr int kMaxPilots = kMaxGridPrbs * kPilotsPerPrb;

/// The channel as the pilots of one CDM group show it, before any smoothing.
struct PilotReadings {
  static constexpr int kZerosAfter = 10;

  /// In one symbol.
  int count;
  int antennas;
  /// A reading times this is the channel.
  float scale;
  /// Radians from one pilot to the next, which have been taken out.
  float ramp;
  /// Of the channel.
  PerAntenna mean_power;
  /// The noise power on one resource element, by the empty subcarriers, whatever the channel does. Where
  /// there are none it is a first guess, by how neighbouring readings differ.
  PerAntenna empty_noise;
  /// The most on any one of those.
  PerAntenna empty_peak;
  /// The pilots that are 0 in every symbol.
  std::array<int, kMaxAntennas> zeros;
  std::array<Reading, kMaxPilots + kZerosAfter> pilots;
  /// For each two pilots, the power on the subcarriers above them.
  std::array<Reading, kMaxPilots / 2> empty;

  /// All but `empty`.
  void copy_to(PilotReadings& other) const;
  /// Leaves this ramp taken out, in place of the last one.
  void take_out(float new_ramp);
};

/// Over the CDM groups, of which an antenna may hear only one.
inline float mean_power(std::span<const PilotReadings> groups, int antenna) {
  return (groups.front().mean_power[antenna] + groups.back().mean_power[antenna]) / 2;
}

/// An instance is one thread's scratch memory, and only the constructor allocates.
class PilotReader {
 public:
  /// For up to so many layers.
  explicit PilotReader(int layers);

  /// Fills `groups`. A pilot symbol that is silent while another is heard is left out of them and of the
  /// pattern.
  PilotPattern read(const PuschPdu& pdu, const PuschSamples& samples);
  std::span<PilotReadings> groups(const PilotPattern& pattern) {
    return std::span(readings_).first(pattern.groups());
  }
  /// As many again, which are free between reads.
  std::span<PilotReadings> spares(const PilotPattern& pattern) {
    return std::span(readings_).last(pattern.groups());
  }

 private:
  AlignedVector<Iq> samples_;
  AlignedVector<PilotReadings> readings_;
};

}  // namespace ranpool::nr
