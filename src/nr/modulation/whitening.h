#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "nr/modulation/pilots.h"

namespace ranpool::nr {

/// No estimate of the noise on a resource element is trusted to be lower than what compression and rounding
/// to integers leave, or than sums of floats can show.
inline float least_noise(const PilotReadings& readings, float quantisation) {
  return std::max(std::max(quantisation, 2e-5F) * readings.mean_power(), 1.0F / 6);
}

/// What to multiply each antenna's readings by, so that each has a noise power of 1. `quantisation` is as for
/// Estimator::estimate.
std::array<float, kMaxAntennas> whitening_of(std::span<const PilotReadings> antennas, float quantisation);

}  // namespace ranpool::nr
