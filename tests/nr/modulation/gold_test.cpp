#include "nr/modulation/gold.h"

#include <vector>

#include "base/random.h"
#include "support/every_target.h"

namespace ranpool::nr {
namespace {

/// TS 38.211 5.2.1, word for word.
std::vector<std::uint8_t> by_definition(std::uint32_t c_init, std::size_t length) {
  std::vector<std::uint8_t> x1(1600 + length + 31);
  std::vector<std::uint8_t> x2(x1.size());
  x1[0] = 1;
  for (int n = 0; n < 31; ++n) x2[n] = c_init >> n & 1;
  for (std::size_t n = 0; n + 31 < x1.size(); ++n) {
    x1[n + 31] = x1[n + 3] ^ x1[n];
    x2[n + 31] = x2[n + 3] ^ x2[n + 2] ^ x2[n + 1] ^ x2[n];
  }
  std::vector<std::uint8_t> c(length);
  for (std::size_t n = 0; n < length; ++n) c[n] = x1[n + 1600] ^ x2[n + 1600];
  return c;
}

RANPOOL_EVERY_TARGET_SUITE(Gold);

TEST_P(Gold, AnyStretchMatchesTheDefinition) {
  Random random(1);
  for (int trial = 0; trial < 24; ++trial) {
    const int qm = 2 + 2 * (trial % 4);
    const std::uint32_t c_init = trial < 4 ? 0 : random() >> 33;
    const int first = trial < 8 ? 0 : random() % (kMaxCodedSymbols - 1);
    const int symbols = trial % 3 == 0 ? kMaxCodedSymbols - first : 1 + random() % (kMaxCodedSymbols - first);
    const std::size_t stride = plane_words(symbols);
    std::vector<std::uint64_t> words(qm * stride);
    gold_planes(c_init, qm, first, symbols, {words.data(), stride});

    const std::vector<std::uint8_t> c = by_definition(c_init, (first + symbols) * qm);
    int wrong = 0;
    for (int n = 0; n < symbols * qm; ++n) {
      wrong += (words[n % qm * stride + n / qm / 64] >> n / qm % 64 & 1) != c[first * qm + n];
    }
    EXPECT_EQ(wrong, 0) << "qm " << qm << ", seed " << c_init << ", from " << first;
  }
}

}  // namespace
}  // namespace ranpool::nr
