#pragma once

#include "nr/modulation/equaliser.h"
#include "nr/modulation/hearing.h"
#include "nr/modulation/pusch_samples.h"
#include "phy/phy.h"

/// Tells a grant that no device used from one that failed (journal/unused-grants.md).
namespace ranpool::phy {

/// Whether noise alone gives an estimate of this `snr` more than about once in 200 times. The `snr` is
/// nr::Equaliser's, from before layers are separated.
bool could_be_noise(const Pusch& pusch, float snr);

/// The `equaliser` was estimated from these `samples`, in the pool or in the radio unit.
nr::Hearing hear(const Pusch& pusch, const nr::Equaliser& equaliser, const nr::PuschSamples& samples);

}  // namespace ranpool::phy
