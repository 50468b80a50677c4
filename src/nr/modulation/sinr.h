#pragma once

#include "nr/modulation/equaliser.h"

namespace ranpool::nr {

/// A layer's SINR behind the MMSE equaliser, which is what an MCS can use. Where layers or subcarriers
/// differ, it is the one that has their mean capacity. For several layers only.
float sinr_of_separated_layers(const PuschPdu& pdu, const Track& track);

/// The same for any number. One layer has nothing to be separated from.
inline float equalised_sinr(const Equaliser& equaliser) {
  return equaliser.pdu.nr_of_layers == 1 ? equaliser.snr : equaliser.separated_sinr;
}

}  // namespace ranpool::nr
