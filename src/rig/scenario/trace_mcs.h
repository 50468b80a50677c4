#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "nr/coding/mcs.h"

/// A trace's MCS may be of any of the uplink's tables, and the pool has one.
namespace ranpool::rig {

/// TS 38.214 tables 5.1.3.1-1 to -3.
enum class McsTable : std::uint8_t { kQam64, kQam256, kQam64LowSe };

/// The entries for new data. The rest of 0 to 31 give only a retransmission's modulation.
std::span<const nr::Mcs> entries_of(McsTable table);

/// One of the pool's two MCSs around this one's bits a symbol, chosen by `draw` from 0 to 1 so that they have
/// its bits in the mean. Nothing if even the pool's lowest has more.
std::optional<int> pool_mcs_for(nr::Mcs mcs, double draw);

}  // namespace ranpool::rig
