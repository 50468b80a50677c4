#pragma once

#include <cstddef>
#include <span>

#include "nr/coding/decoder.h"
#include "nr/modulation/robust_tracker.h"

namespace ranpool::nr {

/// The demapper works with this many fractional bits below a soft bit's unit.
inline constexpr int kSoftFractionBits = 3;

/// The soft bit of a sample y between the two innermost levels is this times `Re(y conj(h)) / noise`.
constexpr float soft_slope(int qm) { return 4 * kLlrScale * unit_level(qm); }

/// What the demapper needs to know of the channel and the noise. It starts a region of `bytes`, whose rest
/// holds the track's planes.
struct alignas(64) Equaliser {
  /// A sample times the conjugate of (re, im), in Q15, is in the units of soft bits, and there neighbouring
  /// levels are `step` apart.
  struct Flat {
    std::int16_t re;
    std::int16_t im;
    std::int16_t step;
  };

  /// Samples are to be shifted left by this much, which brings a flat channel's to about 13 bits.
  std::int16_t gain_shift;
  /// One antenna, whose channel is the same on every element: `flat` holds, and otherwise `track`.
  bool is_flat;
  Flat flat;
  /// On a data element, with the antennas combined.
  float snr;
  Track track;

  static constexpr std::size_t bytes(int prbs, int antennas) {
    return sizeof(Equaliser) + sizeof(float) * Track::floats(prbs, antennas);
  }
};

/// Estimates the channel and the noise from the pilots, and from them alone chooses between the flat path and
/// the tracker. An instance is one thread's scratch memory, and only the constructor allocates.
class Estimator {
 public:
  Estimator();

  /// There are 1, 2 or 4 `antennas`. `quantisation` is the share of the samples' power that their compression
  /// turned to noise, which empty subcarriers do not show if they were rounded to 0. `memory` is
  /// `Equaliser::bytes` long and aligned for one. Four antennas need a `strip`.
  const Equaliser& estimate(const Placement& placement, int qm, std::span<const PilotSymbols> antennas,
                            float quantisation, void* memory, const GridStrip& strip = {});

 private:
  AlignedVector<PilotReadings> readings_;
  RobustTracker tracker_;
};

}  // namespace ranpool::nr
