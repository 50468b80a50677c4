#pragma once

#include <apps/units/flexible_o_du/o_du_high/du_high/du_high_config.h>
#include <ocudu/du/du_cell_config.h>

#include "needs.h"

namespace ranpool::connector {

/// A cell as the gNB's file has it, and as OCUDU has worked it out from that.
GnbCell describe(const ocudu::du_high_unit_base_cell_config& given,
                 const ocudu::odu::du_cell_config& derived);

}  // namespace ranpool::connector
