#include "nr/coding/block_codec.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace ranpool::nr {
namespace {

TEST(BlockCodec, RefusesWrongSizesVersionsAndFormats) {
  const TransportFormat format = make_format(kMcsTable[20], 50);
  const std::vector<std::uint8_t> block(format.bytes, 1);
  const std::vector<std::int8_t> soft_bits(format.coded_bits(), 20);
  const std::vector<int> first = {0};
  EXPECT_NO_THROW(encode_block(format, 3, block));
  EXPECT_NO_THROW(decode_block(format, first, soft_bits, {}));
  EXPECT_THROW(encode_block(format, 4, block), InputError);
  EXPECT_THROW(encode_block(format, 0, Bytes(block).first(100)), InputError);
  EXPECT_THROW(decode_block({}, first, soft_bits, {}), InputError);
  EXPECT_THROW(decode_block(format, first, std::span(soft_bits).first(100), {}), InputError);
  for (const std::vector<int>& rvs : {std::vector<int>{}, {-1}, {0, 2}})
    EXPECT_THROW(decode_block(format, rvs, soft_bits, {}), InputError);
}

}  // namespace
}  // namespace ranpool::nr
