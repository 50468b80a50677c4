#pragma once

#include "nr/modulation/demapper.h"

namespace ranpool::nr {

/// With a MatchedFilter that is not final: for a channel that drifts, and for transform precoding. That needs
/// room for two symbols of Demapper::kTransformStride in `transformed`.
void equalise_by_solving(const Equaliser& equaliser, const DataElements& elements, Complex* transformed,
                         EqualisedSymbols out);

}  // namespace ranpool::nr
