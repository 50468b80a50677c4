#include "nr/coding/crc.h"

#include "support/awgn_link.h"
#include "support/every_target.h"

namespace ranpool::nr {
namespace {

/// The shift register of TS 38.212 5.1.
std::uint32_t bit_by_bit(std::uint32_t generator, int bits, Bytes data) {
  std::uint32_t remainder = 0;
  for (std::size_t i = 0; i < 8 * data.size(); ++i) {
    remainder = remainder << 1 ^ (data[i / 8] >> (7 - i % 8) & 1U) << bits;
    if (remainder >> bits != 0) remainder ^= generator;
  }
  return remainder;
}

RANPOOL_EVERY_TARGET_SUITE(Crcs);

TEST_P(Crcs, MatchTheShiftRegisterAtEveryLength) {
  Random random(1);
  for (std::size_t size = 0; size < 300; ++size) {
    const std::vector<std::uint8_t> data = random_bytes(size, random);
    EXPECT_EQ(crc(Crc::k16, data), bit_by_bit(0x11021, 16, data)) << size;
    EXPECT_EQ(crc(Crc::k24A, data), bit_by_bit(0x1864CFB, 24, data)) << size;
    EXPECT_EQ(crc(Crc::k24B, data), bit_by_bit(0x1800063, 24, data)) << size;
  }
}

TEST_P(Crcs, OnePassGivesACodeBlocksAndTheWholeBlocks) {
  Random random(2);
  for (std::size_t size = 0; size <= kMaxCodeBlockBits / 8; size += 11) {
    const std::vector<std::uint8_t> data = random_bytes(40 + size, random);
    const Bytes segment = Bytes(data).last(size);
    std::uint32_t so_far = crc(Crc::k24A, Bytes(data).first(40));
    EXPECT_EQ(crc_of_segment(segment, so_far), bit_by_bit(0x1800063, 24, segment)) << size;
    EXPECT_EQ(so_far, bit_by_bit(0x1864CFB, 24, data)) << size;
  }
}

}  // namespace
}  // namespace ranpool::nr
