#pragma once

#include "nr/modulation/tracker.h"

namespace ranpool::nr {

/// Writes the track's planes, by adding up the fit's modes on every subcarrier and putting the ramp back.
/// `spare` has room for two planes.
void write_channel(const Fit& fit, const Track& track, float* spare);

}  // namespace ranpool::nr
