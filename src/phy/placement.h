#pragma once

#include "phy/phy.h"

namespace ranpool::phy {

/// The PDU that a downlink allocation stands for, which is that of the uplink's short form.
inline nr::PuschPdu placement(const Allocation& allocation) {
  return make_pusch({allocation.carrier}, allocation.slot, allocation.user,
                    {allocation.first_prb, allocation.prbs, allocation.mcs})
      .pdu;
}

}  // namespace ranpool::phy
