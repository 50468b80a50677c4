#include "nr/modulation/gold.h"

#include <vector>

#include "base/random.h"
#include "support/every_target.h"
#include "support/reference_transmitter.h"

namespace ranpool::nr {
namespace {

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

    const std::vector<std::uint8_t> c = reference::gold(c_init, (first + symbols) * qm);
    int wrong = 0;
    for (int n = 0; n < symbols * qm; ++n) {
      wrong += (words[n % qm * stride + n / qm / 64] >> n / qm % 64 & 1) != c[first * qm + n];
    }
    EXPECT_EQ(wrong, 0) << "qm " << qm << ", seed " << c_init << ", from " << first;
  }
}

}  // namespace
}  // namespace ranpool::nr
