#pragma once

#include "api/du.h"
#include "phy/pdsch.h"

/// A DU's PDUs in the pool's own types. Any values are safe, and none is checked here.
namespace ranpool::du {

/// Its PRBs then count from the first of a carrier that lies `offset` above point A.
nr::PuschPdu own_form(const PuschPdu& pdu, int offset = 0);
/// With the spacing and the place in the frame that the cell gives it.
nr::PuschPdu in_cell(const Cell& cell, const PuschPdu& pdu);
/// It keeps only as many reserved patterns as fit.
phy::Pdsch own_form(const PdschPdu& pdu, int offset = 0);

}  // namespace ranpool::du
