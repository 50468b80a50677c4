#pragma once

#include "phy/phy.h"

/// Tells a grant that no device used from one that failed (journal/unused-grants.md).
namespace ranpool::phy {

/// Whether noise alone gives an estimate of this `snr` more than about once in 200 times. The `snr` is
/// nr::Equaliser's, from before layers are separated.
bool could_be_noise(const Pusch& pusch, float snr);

/// Whether the pilots' subcarriers are far stronger than the empty ones between them. Then a device has sent,
/// even if its DM-RS is not the granted one. False if the PDU leaves none empty.
bool has_other_pilots(const Reception& reception);

}  // namespace ranpool::phy
