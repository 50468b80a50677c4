#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <ctime>

#include "phy/carried.h"
#include "support/phy_link.h"

namespace ranpool::phy {
namespace {

constexpr Config kTunable{.kind = Config::Kind::kTunable, .us_per_block = 100, .spread = 0.3};

TEST(Tunable, EveryBlockFitsFromTheStatedWidth) {
  PhyLink link({.phy = {.kind = Config::Kind::kTunable, .modelled = true}});
  for (int prbs = 1; prbs <= kMaxPrbs; ++prbs) {
    link.start(prbs, kMaxMcs);
    // The noise of that width fails the decoder, so the samples are read directly.
    link.send(40, kMinCarryingWidth);
    const Carried carried = read_carried(link.decoding().receptions[0]).value_or(Carried{});
    EXPECT_TRUE(std::ranges::equal(carried.block, link.block())) << prbs;
  }
}

TEST(Tunable, CostIsProRataWithAFloorOfATenth) {
  EXPECT_EQ(cost(kTunable, make_pusch({}, 0, 0, {0, 1, 0})), micros(10));
  EXPECT_NEAR(cost(kTunable, make_pusch({}, 0, 0, {0, 273, 27})),
              micros(100) * short_block_bytes(273, 27) * 8 / 8448.0, micros(20));
}

TEST(Tunable, CostsAreLogNormalAboutTheMean) {
  Config config = kTunable;
  config.modelled = true;
  PhyLink link({.phy = config});
  constexpr int kBlocks = 4000;
  double sum = 0;
  double squared_logs = 0;
  for (int block = 0; block < kBlocks; ++block) {
    link.first_try_delivers(4, 20, 30);
    const double ratio = static_cast<double>(link.cost()) / cost(config, make_pusch({}, 0, 0, {0, 4, 20}));
    sum += ratio;
    squared_logs += std::pow(std::log(ratio), 2);
  }
  EXPECT_NEAR(sum / kBlocks, 1, 0.02);
  EXPECT_NEAR(std::sqrt(squared_logs / kBlocks), config.spread, 0.02);
}

TEST(Tunable, SpendsTheTimeThatItCharges) {
  PhyLink link({.phy = kTunable});
  double spent = 0;
  double charged = 0;
  for (int block = 0; block < 20; ++block) {
    link.start(273, 27);
    link.send(40);
    const std::clock_t start = std::clock();
    ASSERT_TRUE(link.delivers());
    spent += static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    charged += link.cost() / 1e9;
  }
  EXPECT_GT(spent, charged / 2);
  EXPECT_LT(spent, charged * 2);
}

TEST(Tunable, OneDamagedByteFailsTheBlock) {
  PhyLink link({.phy = kTunable});
  link.start(2, 10);
  link.send(30)[40] ^= 4;
  EXPECT_FALSE(link.decode());
}

}  // namespace
}  // namespace ranpool::phy
