#pragma once

#include "history/events.h"
#include "protocol/pusch_wire.h"

namespace ranpool::rig {

/// The transmission that the rig's MAC planned, but for where in its carrier it lay.
inline phy::Pusch pusch_of(const protocol::Settings& settings, const history::Attempt& attempt) {
  return phy::make_pusch(protocol::uplink_carrier(settings, settings.carrier_of(attempt.user)), attempt.slot,
                         attempt.user,
                         {0, attempt.prbs, attempt.mcs, attempt.transmission, attempt.layers()});
}

}  // namespace ranpool::rig
