#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "nr/modulation/pilots.h"

namespace ranpool::nr {

/// The demapper works with this many fractional bits below a soft bit's unit.
inline constexpr int kSoftFractionBits = 3;

/// What the demapper needs to know of the channel and the noise. It starts a region of `bytes(prbs)`, and for
/// a channel that is not flat the rest holds the same three values for every subcarrier.
struct Equaliser {
  enum Field : std::uint8_t { kRe, kIm, kStep, kFields };

  /// Samples are to be shifted left by this much, which brings any signal to about 13 bits.
  std::int16_t gain_shift = 0;
  bool flat = true;
  std::int16_t subcarriers = 0;
  /// A sample times the conjugate of (kRe, kIm), in Q15, is in the units of soft bits, and there neighbouring
  /// levels are kStep apart.
  std::array<std::int16_t, kFields> common{};

  static constexpr std::size_t bytes(int prbs) {
    return sizeof(Equaliser) + kFields * sizeof(std::int16_t) * prbs * kSubcarriersPerPrb;
  }
  const std::int16_t* by_subcarrier(int field) const {
    return reinterpret_cast<const std::int16_t*>(this + 1) + field * subcarriers;
  }
};

/// Estimates the channel and the noise from the pilots, and takes them to hold for the whole slot. An
/// instance is one thread's scratch memory, and only the constructor allocates.
class Estimator {
 public:
  Estimator();

  /// `symbols` are as for `read_pilots`. `memory` is `Equaliser::bytes(prbs)` long and aligned for one.
  const Equaliser& estimate(const Placement& placement, int qm, std::array<const Iq*, 2> symbols,
                            void* memory);

 private:
  PilotReadings readings_{};
  std::vector<Complex> channel_;
};

}  // namespace ranpool::nr
