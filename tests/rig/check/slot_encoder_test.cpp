#include "rig/check/slot_encoder.h"

#include <gtest/gtest.h>

namespace ranpool::rig {
namespace {

std::uint64_t digest_with(std::uint8_t layers, bool modelled) {
  const std::array<history::Submit, 2> blocks = {
      {{37, 9, 0, 1, 3, 11, false, layers}, {37, 10, 5, 60, 20, 12, false, layers}}};
  return SlotEncoder(phy::Config{.modelled = modelled}).digest(2, blocks);
}

// The numbers are from 0.6.0's own SlotEncoder.
TEST(SlotEncoder, GivesABlockOfAnEarlierReleaseTheDigestThatItHadThere) {
  EXPECT_EQ(digest_with(0, false), 0x032159ee2654103e);
  EXPECT_EQ(digest_with(0, true), 0xc65c9342daa83862);
}

TEST(SlotEncoder, EncodesABlockAtTheSpacingThatItWasSubmittedAt) {
  SlotEncoder encoder(phy::Config{});
  std::array<history::Submit, 1> blocks = {{{36, 9, 0, 4, 3, 11}}};
  const std::uint64_t at_30_khz = encoder.digest(2, blocks);
  blocks[0].is_15_khz = true;
  EXPECT_NE(encoder.digest(2, blocks), at_30_khz);
}

TEST(SlotEncoder, ABlockBelowTheLastIsOfTheSameSubmissionOnlyIfItSaysSo) {
  const history::Submit last{.slot = 5, .first_prb = 10};
  EXPECT_FALSE(continues(last, {.slot = 5}));
  EXPECT_TRUE(continues(last, {.slot = 5, .follows = true}));
  EXPECT_FALSE(continues(last, {.slot = 6, .follows = true}));
}

}  // namespace
}  // namespace ranpool::rig
