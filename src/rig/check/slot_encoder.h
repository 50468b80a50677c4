#pragma once

#include <memory>
#include <span>
#include <vector>

#include "history/events.h"
#include "phy/phy.h"

namespace ranpool::rig {

/// Works out what a downlink slot should be on the air from what the upper layers handed in.
class SlotEncoder {
 public:
  explicit SlotEncoder(const phy::Config& config) : config_(config) {}

  std::uint64_t digest(CarrierId carrier, std::span<const history::Submit> blocks);

 private:
  phy::Config config_;
  std::unique_ptr<phy::Phy> phy_;  ///< made when first needed
  std::vector<std::uint8_t> payload_;
  std::vector<std::uint8_t> symbols_;
};

/// Whether `next` is another block of the same submission, given that both are of one carrier.
inline bool continues(const history::Submit& last, const history::Submit& next) {
  return next.slot == last.slot && next.first_prb > last.first_prb;
}

}  // namespace ranpool::rig
