#pragma once

#include <array>

#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/grid.h"
#include "rig/air/propagation.h"

namespace ranpool::rig {

constexpr double subcarrier_hertz(int numerology) { return 15e3 * (1 << numerology); }

struct DelayLine {
  /// Of one tap's real or imaginary parts in `responses`.
  static constexpr std::size_t kStride = nr::kMaxSubcarriers + nr::kPadding;

  int taps = 0;
  /// Their squares add up to 1.
  std::array<float, nr::kMaxFloatLanes> amplitudes{};
  /// For each tap, the turn that its delay gives every subcarrier.
  nr::AlignedVector<float> responses;
};

/// The first call for a model builds it.
const DelayLine& delay_line(Propagation::Model model, int numerology = 1);

}  // namespace ranpool::rig
