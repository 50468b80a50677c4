#include "server/storage/readings.h"

#include <gtest/gtest.h>

namespace ranpool::server {
namespace {

/// Each decoding has a letter for each code block that it passes, which says of which block that is. The
/// pattern repeats.
bool finds_block_b(int prbs, const std::vector<std::string>& decodings) {
  phy::Decoding decoding;
  const phy::Pusch& pusch = decoding.receptions[0].pusch = phy::make_pusch({}, 0, 0, {0, prbs, 27});
  const nr::TransportFormat format = nr::make_format(pusch.pdu);
  std::vector<std::uint8_t> memory(phy::progress_bytes(pusch));
  decoding.progress = memory.data();
  const phy::Progress progress(decoding);
  const std::size_t size = format.segment_bytes();
  Readings readings;
  for (const std::string& letters : decodings) {
    progress.clear();
    for (int index = 0; index < format.code_blocks; ++index) {
      const char letter = letters[index % letters.size()];
      std::ranges::fill(progress.block().subspan(index * size, size), letter);
      progress.record(index, letter != '-');
    }
    readings.add(progress, format);
  }
  return readings.try_all(progress, [&] {
    return std::ranges::all_of(progress.block().first(format.code_blocks * size),
                               [](int byte) { return byte == 'b'; });
  });
}

TEST(Readings, AWideBlockIsPutTogetherFromTheDecodingsThatAgree) {
  EXPECT_TRUE(finds_block_b(273, {"aaa-", "bb--", "-aa-", "--bb"}));
  EXPECT_FALSE(finds_block_b(273, {"aaa-", "bb--", "---b"}));
}

TEST(Readings, EveryMixtureOfEightCodeBlocksIsTried) { EXPECT_TRUE(finds_block_b(60, {"ab", "ba"})); }

// L1620
TEST(Readings, AWideBlockIsFoundThoughNoTwoOfItsDecodingsShareACodeBlock) {
  EXPECT_TRUE(finds_block_b(273, {"a-", "-a", "b-", "-b"}));
  EXPECT_TRUE(finds_block_b(273, {"a---", "-a--", "--a-", "---a", "b---", "-b--", "--b-", "---b"}));
  // The server that gave the ACK kept what it had passed first.
  EXPECT_TRUE(finds_block_b(273, {"aa", "a-", "b-", "ab"}));
}

}  // namespace
}  // namespace ranpool::server
