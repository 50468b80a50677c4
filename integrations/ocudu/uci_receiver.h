#pragma once

#include <memory>
#include <vector>

#include <ocudu/phy/upper/channel_processors/pusch/pusch_processor_result_notifier.h>
#include <ocudu/phy/upper/channel_processors/uci/factories.h>
#include <ocudu/phy/upper/upper_phy_factories.h>

#include "pdus.h"

namespace ranpool::connector {

/// Decodes the control information in a PUSCH at the DU, so that it does not depend on the pool. The soft
/// bits are ranpool's, and the decoder is OCUDU's. An instance serves one thread at a time.
class UciReceiver {
 public:
  explicit UciReceiver(const ocudu::upper_phy_factory_configuration& config);

  /// `pdu` is the translation of `grant`.
  ocudu::pusch_processor_result_control receive(const du::Cell& cell, const Grant& grant,
                                                const du::PuschPdu& pdu, const du::WriteRow& write);

 private:
  ocudu::pusch_uci_field decode(const std::vector<std::int8_t>& soft, unsigned length,
                                ocudu::modulation_scheme modulation);

  du::UciReader reader_;
  std::unique_ptr<ocudu::uci_decoder> decoder_;
};

}  // namespace ranpool::connector
