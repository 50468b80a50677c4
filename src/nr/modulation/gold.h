#pragma once

#include <array>
#include <cstdint>

#include "nr/coding/encoder.h"
#include "nr/modulation/pdu.h"

namespace ranpool::nr {

inline constexpr int kMaxCodedSymbols = kMaxElements * kMaxLayers;

/// The pseudo-random sequence of TS 38.211 5.2.1 as qm planes: bit i of plane j is `c((first + i) qm + j)`.
/// Costs the same wherever it starts. `first + symbols` is at most kMaxCodedSymbols.
void gold_planes(std::uint32_t c_init, int qm, int first, int symbols, BitPlanes out);
/// Adds the sequence from its start to `bits`, modulo 2.
void add_gold_planes(std::uint32_t c_init, int qm, int symbols, BitPlanes bits);

/// Builds the tables, which the first call of `gold_planes` would otherwise do.
void prepare_gold_tables();

/// The signs of one symbol's pilots: plane 0 for I and plane 1 for Q.
class PilotBits {
 public:
  /// `first_prb` counts from where the sequence starts.
  void generate(const Pdu& pdu, int symbol, int first_prb, int prbs) {
    gold_planes(pdu.pilot_seed(symbol), 2, first_prb * kPilotsPerPrb, prbs * kPilotsPerPrb,
                {words_.data(), kStride});
  }
  const std::uint64_t* plane(int index) const { return &words_[index * kStride]; }

 private:
  static constexpr std::size_t kStride = plane_words(kMaxGridPrbs * kPilotsPerPrb);
  std::array<std::uint64_t, 2 * kStride> words_;
};

}  // namespace ranpool::nr
