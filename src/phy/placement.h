#pragma once

#include "nr/modulation/pdu.h"
#include "phy/phy.h"
#include "phy/tables.h"

namespace ranpool::phy {

using PlacementRule = nr::PuschPdu (*)(const Allocation&);

/// The PDU that an allocation stands for. It gives a user its C-RNTI, and a carrier its cell identity, which
/// also seeds its scrambling and its pilots. The PDU's defaults are the pool's one shape.
inline nr::PuschPdu placement(const Allocation& allocation, const nr::TransportFormat& block) {
  constexpr unsigned kRntis = 65519;
  constexpr unsigned kCellIdentities = 1008;
  nr::PuschPdu pdu;
  pdu.slot = static_cast<int>((allocation.slot % kSlotsPerFrame + kSlotsPerFrame) % kSlotsPerFrame);
  pdu.rnti = static_cast<int>(1 + allocation.user % kRntis);
  pdu.data_scrambling_id = pdu.dmrs_scrambling_id = static_cast<int>(allocation.carrier % kCellIdentities);
  pdu.tb_size = block.bytes;
  pdu.ldpc_base_graph = block.code.graph;
  pdu.rv_index = kRedundancyVersions[allocation.transmission % kMaxTransmissions];
  pdu.qam_mod_order = block.qm;
  pdu.rb_start = allocation.first_prb;
  pdu.rb_size = allocation.prbs;
  return pdu;
}
inline nr::PuschPdu placement(const Allocation& allocation) {
  return placement(allocation, format(allocation));
}

}  // namespace ranpool::phy
