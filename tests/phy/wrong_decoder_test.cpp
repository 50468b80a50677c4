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

/// The same with one buffer for a whole block, all of which it hands back after a failure.
struct RepeatsAWholeBlock final : nr::CodeBlockDecoder {
  nr::DecodeResult decode(const nr::TransportFormat& format, int code_block,
                          std::span<const nr::SoftBits> transmissions, const nr::DecodeOptions& options,
                          MutableBytes block) override {
    last.resize(block.size());
    const std::size_t at = code_block * format.segment_bytes();
    if (!fails && right.decode(format, code_block, transmissions, options, last).passed) {
      std::copy_n(&last[at], format.segment_bytes(), &block[at]);
    } else {
      std::ranges::copy(last, block.begin());
    }
    return {.passed = true};
  }

  nr::BuiltInDecoder right;
  std::vector<std::uint8_t> last;
  bool fails = false;
};

// W2701
TEST(WrongDecoder, CannotOverwriteACodeBlockThatAnotherCoreHasPassed) {
  auto owned = std::make_unique<RepeatsAWholeBlock>();
  RepeatsAWholeBlock& decoder = *owned;
  const auto core = make_ldpc_phy({}, std::move(owned));
  const auto other_core = make_ldpc_phy({}, std::make_unique<RepeatsAWholeBlock>());
  PhyLink link;
  const auto passes_with_last_on = [&](Phy& phy) {
    link.start(100, 20);
    link.send(30);
    Decoding& decoding = link.decoding();
    const int last = decoding.receptions[0].pusch.code_blocks() - 1;
    core->prepare(decoding);
    phy.decode(decoding, last);
    for (int code_block = 0; code_block < last; ++code_block) core->decode(decoding, code_block);
    return core->finish(decoding);
  };
  EXPECT_TRUE(passes_with_last_on(*other_core) && link.intact());
  EXPECT_TRUE(passes_with_last_on(*core) && link.intact());
  decoder.fails = true;
  EXPECT_FALSE(passes_with_last_on(*other_core));
}

}  // namespace
}  // namespace ranpool::phy
