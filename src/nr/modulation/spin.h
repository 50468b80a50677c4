#pragma once

#include "nr/modulation/pilots.h"

namespace ranpool::nr {

/// Finds the frequency offset that three or four pilot symbols show, in radians from one symbol to the next,
/// and takes it out of their readings. `first` has each CDM group's first two symbols, and `rest` the others.
///
/// Folded, the symbols could tell only the offset that the outer two do, and a straight line would cut the
/// corner of its arc. It is 0 unless it is too large for that line, and noise cannot explain it
/// (journal/real-cells.md).
float take_out_spin(const PilotPattern& pattern, std::span<PilotReadings> first,
                    std::span<PilotReadings> rest);

}  // namespace ranpool::nr
