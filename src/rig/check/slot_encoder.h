#pragma once

#include <optional>
#include <span>
#include <vector>

#include "history/events.h"
#include "rig/released/symbols.h"

namespace ranpool::rig {

/// Works out what a downlink slot should be on the air from what the upper layers handed in.
class SlotEncoder {
 public:
  /// `config` is what the servers ran.
  explicit SlotEncoder(const phy::Config& config) : config_(config) {}

  std::uint64_t digest(CarrierId carrier, std::span<const history::Submit> blocks);

 private:
  std::uint64_t digest_of(CarrierId carrier, const history::Submit& block);

  phy::Config config_;
  /// These two are made when first needed.
  std::optional<phy::SecondEncoder> encoder_;
  std::optional<ReleasedSymbols> released_;
  std::vector<std::uint8_t> payload_;
};

/// Whether `next` is another block of the same submission, given that both are of one carrier.
inline bool continues(const history::Submit& last, const history::Submit& next) {
  return next.slot == last.slot && (next.follows || next.first_prb > last.first_prb);
}

}  // namespace ranpool::rig
