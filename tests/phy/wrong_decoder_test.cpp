#include <gtest/gtest.h>

#include "phy/ldpc_phy.h"
#include "support/phy_link.h"

namespace ranpool::phy {
namespace {

struct FlipsABit final : nr::CodeBlockDecoder {
  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& options,
                          MutableBytes block) override {
    const nr::DecodeResult result = right.decode(format, code_block, transmissions, options, block);
    block[0] ^= 1;
    return result;
  }

  nr::BuiltInDecoder right;
};

TEST(WrongDecoder, IsCaughtByTheCrcOfABlockThatHasNoOtherCheck) {
  PhyLink link;
  link.start(4, 10);
  link.send(30);
  Decoding& decoding = link.decoding();
  decoding.needs_parity = true;
  ASSERT_TRUE(link.decode());

  const auto wrong = make_ldpc_phy({}, std::make_unique<FlipsABit>());
  wrong->prepare(decoding);
  wrong->decode(decoding, 0);
  EXPECT_FALSE(wrong->finish(decoding));
}

}  // namespace
}  // namespace ranpool::phy
