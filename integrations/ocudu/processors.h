#pragma once

#include <memory>

#include <ocudu/phy/upper/channel_processors/pdsch/factories.h>
#include <ocudu/phy/upper/channel_processors/pusch/factories.h>

#include "pool.h"

namespace ranpool::connector {

/// The cell that OCUDU is putting together. All cells share their factories, which it does not tell.
struct Assembly {
  Channels* cell = nullptr;
};

/// Factories of processors that hand their PDUs to the pool. Of OCUDU's `own`, only the validator is used.
std::shared_ptr<ocudu::pusch_processor_factory> pooled(std::shared_ptr<ocudu::pusch_processor_factory> own,
                                                       std::shared_ptr<const Assembly> assembly);
std::shared_ptr<ocudu::pdsch_processor_factory> pooled(std::shared_ptr<ocudu::pdsch_processor_factory> own,
                                                       std::shared_ptr<const Assembly> assembly);

}  // namespace ranpool::connector
