#include <gtest/gtest.h>

#include <map>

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

/// As an accelerator whose output buffer keeps its last result through a failure.
struct RepeatsItself final : nr::CodeBlockDecoder {
  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& options,
                          MutableBytes block) override {
    const MutableBytes own = block.subspan(code_block * format.segment_bytes(), format.segment_bytes());
    if (right.decode(format, code_block, transmissions, options, block).passed)
      last[code_block].assign(own.begin(), own.end());
    std::ranges::copy(last[code_block], own.begin());
    return {.passed = true};
  }

  nr::BuiltInDecoder right;
  std::map<int, std::vector<std::uint8_t>> last;
};

// W2301, W2305
TEST(WrongDecoder, CannotPassAnotherBlockThoughItsCrcHolds) {
  for (const int prbs : {4, 100}) {
    const auto wrong = make_ldpc_phy({}, std::make_unique<RepeatsItself>());
    PhyLink link;
    const auto passes_at = [&](float snr_db) {
      link.start(prbs, 20);
      link.send(snr_db);
      Decoding& decoding = link.decoding();
      const int code_blocks = decoding.receptions[0].pusch.code_blocks();
      decoding.needs_parity = code_blocks == 1;
      wrong->prepare(decoding);
      for (int code_block = 0; code_block < code_blocks; ++code_block) wrong->decode(decoding, code_block);
      return wrong->finish(decoding);
    };
    EXPECT_TRUE(passes_at(30)) << prbs;
    EXPECT_FALSE(passes_at(8)) << prbs;
  }
}

}  // namespace
}  // namespace ranpool::phy
