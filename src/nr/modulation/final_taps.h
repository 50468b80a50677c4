#pragma once

#include "nr/modulation/demapper.h"

/// On a channel that does not drift, all of the MMSE equaliser but a symbol's turn can be worked out in
/// advance. The conjugates of a layer's *final taps* times the antennas' samples, times
/// MatchedFilter::correction, give its symbol in the demapper's units.
namespace ranpool::nr {

/// `out.rows` is given, with room for `most_rows`. Their layout is the vector target's own.
void make_final_taps(const Track& track, const PuschPdu& pdu, MatchedFilter& out);

void apply_final_taps(const Equaliser& equaliser, const DataElements& elements, EqualisedSymbols out);

}  // namespace ranpool::nr
