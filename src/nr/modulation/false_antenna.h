#pragma once

#include "nr/modulation/tracker.h"

namespace ranpool::nr {

/// The antenna whose data disagree with what the others heard, or -1. Its pilots may look sound: a
/// neighbouring cell can share them, and a loose connector or oscillator can spare them. It takes three
/// antennas and a single layer to tell.
int find_false_antenna(const PuschPdu& pdu, const PuschSamples& samples, const PilotPattern& pattern,
                       const Track& track);

}  // namespace ranpool::nr
