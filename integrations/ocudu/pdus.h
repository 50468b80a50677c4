#pragma once

#include <ocudu/phy/upper/channel_processors/pdsch/pdsch_processor.h>
#include <ocudu/phy/upper/channel_processors/pusch/pusch_processor.h>
#include <ranpool/api/du.h>

/// OCUDU's PDUs in the pool's terms. The caller adds the cell and the slot.
namespace ranpool::connector {

using Allocation = ocudu::pusch_processor::common_parameters;
using Grant = ocudu::pusch_processor::ue_grant;
using Pdsch = ocudu::pdsch_processor::pdu_t;

/// The feature of a PDU that the pool's PDUs cannot express, or null if it has none.
const char* lacking_for(const Allocation& allocation, const Grant& grant);
const char* lacking_for(const Pdsch& pdsch);

inline std::string reason_for(const char* lacking) {
  return std::string("the pool does not serve ") + lacking;
}

du::PuschPdu translate(const Allocation& allocation, const Grant& grant, int tb_size);
du::PdschPdu translate(const Pdsch& pdsch, int tb_size);

}  // namespace ranpool::connector
