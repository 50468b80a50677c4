#pragma once

#include <array>
#include <cstdint>

#include "nr/coding/encoder.h"
#include "nr/modulation/grid.h"

namespace ranpool::nr {

/// The pseudo-random sequence of TS 38.211 5.2.1 as qm planes: bit i of plane j is `c((first + i) qm + j)`.
/// Costs the same wherever it starts. `first + symbols` is at most kMaxDataElements.
void gold_planes(std::uint32_t c_init, int qm, int first, int symbols, BitPlanes out);

/// Builds the tables, which the first call of `gold_planes` would otherwise do.
void prepare_gold_tables();

/// The signs of one symbol's pilots: plane 0 for I and plane 1 for Q.
class PilotBits {
 public:
  PilotBits(const Placement& placement, int symbol) {
    gold_planes(placement.pilot_seed(symbol), 2, placement.first_prb * kPilotsPerPrb,
                placement.prbs * kPilotsPerPrb, {words_.data(), kStride});
  }
  const std::uint64_t* plane(int index) const { return &words_[index * kStride]; }

 private:
  static constexpr std::size_t kStride = plane_words(kMaxGridPrbs * kPilotsPerPrb);
  std::array<std::uint64_t, 2 * kStride> words_;
};

}  // namespace ranpool::nr
