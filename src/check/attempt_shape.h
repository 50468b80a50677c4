#pragma once

#include "history/events.h"
#include "protocol/pusch_wire.h"
#include "rig/scenario/slot_shape.h"

namespace ranpool::rig {

/// The transmission that the rig's MAC planned, but for where in its carrier it lay.
inline phy::Pusch pusch_of(const protocol::Settings& settings, const history::Attempt& attempt) {
  const CarrierId carrier = settings.carrier_of(attempt.user);
  return SlotShape(settings, carrier, Direction::kUplink, attempt.slot, attempt.double_symbol)
      .pusch(
          protocol::uplink_carrier(settings, carrier), attempt.slot, attempt.user,
          {0, attempt.prbs, attempt.mcs, attempt.transmission, attempt.layers(), 0, attempt.double_symbol});
}

}  // namespace ranpool::rig
