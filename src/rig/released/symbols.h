#pragma once

#include <optional>

#include "history/events.h"
#include "phy/pdsch_digest.h"
#include "phy/pdsch_mapper.h"

namespace ranpool::rig {

/// Before 0.7.0 a history held the digest of a downlink block's modulation-compressed symbols.
class ReleasedSymbols {
 public:
  explicit ReleasedSymbols(const phy::Config& config);

  /// `pdsch` and `payload` are what `block` stands for.
  std::uint64_t digest(CarrierId carrier, const history::Submit& block, const phy::Pdsch& pdsch,
                       Bytes payload, phy::SecondEncoder& encoder);

 private:
  std::optional<phy::PdschMapper> mapper_;  ///< none where the physical layer was modelled
  std::vector<std::uint8_t> symbols_;
};

}  // namespace ranpool::rig
