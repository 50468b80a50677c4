#pragma once

#include "base/random.h"
#include "phy/pdsch.h"

namespace ranpool::rig {

/// Turns what a short form of this MCS stands for into a PDU such as a real scheduler makes, on the same PRBs
/// and layers. Its block is no longer than 144 bytes for each PRB of each layer.
void make_realistic(phy::Pdsch& pdsch, int mcs, Random random);

}  // namespace ranpool::rig
