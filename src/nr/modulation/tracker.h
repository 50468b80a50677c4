#pragma once

#include <array>
#include <span>

#include "nr/coding/arithmetic.h"
#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/pilots.h"

namespace ranpool::nr {

/// Every antenna's channel on every resource element: `(mean + pilot_time(symbol) drift) /
/// correction[symbol]`. It is that of the samples times `whitening`, which gives all antennas the same noise.
struct Track {
  int antennas;
  int subcarriers;
  bool drifts;
  /// On one element of each symbol, the estimate's own error included.
  std::array<float, kGridSymbols> noise;
  std::array<float, kMaxAntennas> whitening;
  /// Takes a frequency offset's turn out of each symbol.
  std::array<Complex, kGridSymbols> correction;
  /// For each antenna, the mean's real and imaginary parts by subcarrier, and then the drift's if it
  /// `drifts`.
  float* planes;

  static constexpr std::size_t plane_floats(int subcarriers) {
    return round_up(subcarriers, kMaxFloatLanes) + kMaxFloatLanes;
  }
  static constexpr std::size_t floats(int prbs, int antennas) {
    return 4 * antennas * plane_floats(prbs * kSubcarriersPerPrb);
  }
};

/// Follows a channel across the band and through the slot, with a Wiener filter for the delay spread, the SNR
/// and the rate of change that the pilots make most likely. An instance is one thread's scratch memory, and
/// only the constructor allocates.
class Tracker {
 public:
  Tracker();

  /// Overwrites the readings. `quantisation` is as for Estimator::estimate. `out.planes` is given, with
  /// room for `Track::floats`.
  void follow(std::span<PilotReadings> antennas, float quantisation, Track& out);

 private:
  /// The readings in the modes of the best delay spread so far, and in those of the next one tried.
  std::array<AlignedVector<float>, 2> coefficients_;
};

}  // namespace ranpool::nr
