#pragma once

#include "node/carrier_counters.h"
#include "node/counters.h"
#include "ru/mac.h"

namespace ranpool::ru {

/// A MAC calls it as each attempt of that slot ends, since only a MAC knows of those that a crash left open.
void count_outcome(node::Counters& counters, Slot slot, const Outcome& outcome);
/// With it, for an attempt that had waited for the site's credit. That is one refusal, however it then ends.
void count_held_back(node::Counters& counters, const Outcome& outcome);
/// The radio unit calls this one.
void count_for_carrier(node::CarrierCounters& counters, const phy::Pusch& pusch, history::End end);

}  // namespace ranpool::ru
