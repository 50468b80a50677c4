#include "nr/coding/format.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "nr/coding/graph.h"

namespace ranpool::nr {
namespace {

TEST(Format, EveryAllocationSplitsIntoCodeBlocksThatCoverIt) {
  for (const Mcs mcs : kMcsTable) {
    for (int prbs = 1; prbs <= 273; ++prbs) {
      const TransportFormat format = make_format(mcs, prbs);
      ASSERT_EQ(format.segment_bytes() * format.code_blocks, format.decoded_bytes());
      ASSERT_LE(format.code.message_bits, message_columns(format.code.graph) * format.code.z);
      for (int index = 0; index < format.code_blocks; ++index) {
        ASSERT_EQ(format.first_symbol(index + 1), format.first_symbol(index) + format.symbols_of(index));
      }
      ASSERT_EQ(format.first_symbol(format.code_blocks), prbs * kDataElementsPerPrb);
    }
  }
}

TEST(Format, NamesWhatIsImpossible) {
  const auto refuses = [](int block_bits, Mcs mcs, int coded_bits, const char* cause) {
    EXPECT_THAT([&] { make_format(block_bits, mcs, coded_bits); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)));
  };
  refuses(0, {2, 500}, 100, "whole number of bytes");
  refuses(25, {2, 500}, 100, "whole number of bytes");
  refuses(24, {3, 500}, 99, "modulation order");
  refuses(24, {2, 0.5}, 100, "times 1024");
  refuses(24, {4, 500}, 102, "multiple of the modulation order");
  refuses(8432, {2, 500}, 20'000, "2 equal code blocks");
  refuses(8456, {2, 500}, 2, "less than a symbol");
}

}  // namespace
}  // namespace ranpool::nr
