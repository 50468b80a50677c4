#pragma once

#include "api/du.h"
#include "phy/pdsch.h"

/// A DU's PDUs in the pool's own types. Any values are safe, and none is checked here.
namespace ranpool::du {

nr::PuschPdu own_form(const PuschPdu& pdu);
/// It keeps only as many reserved patterns as fit.
phy::Pdsch own_form(const PdschPdu& pdu);

}  // namespace ranpool::du
