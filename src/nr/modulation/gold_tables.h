#pragma once

#include <array>
#include <cstdint>

#include "nr/coding/encoder.h"
#include "nr/modulation/gold.h"

namespace ranpool::nr {

/// Every qm-th bit of a Gold sequence obeys one linear recurrence of degree 62, whatever the seed. As a power
/// series, such a plane is N(x) / D(x): D is the recurrence, and only N depends on the seed. So any stretch
/// of it is the carry-less product of one word, N, with the same stretch of the series 1 / D.
struct GoldTable {
  using Numerators = std::array<std::uint64_t, 8>;

  /// N is affine in the seed, so it is the sum of one entry for each of the seed's nibbles.
  alignas(64) std::array<std::array<Numerators, 16>, 8> numerators{};
  /// 1 / D, lowest bit first, after one word of zeros.
  std::array<std::uint64_t, plane_words(kMaxCodedSymbols) + 2> series{};
};

const GoldTable& gold_table(int qm);

}  // namespace ranpool::nr
