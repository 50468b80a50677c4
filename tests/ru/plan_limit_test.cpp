#include "ru/plan_limit.h"

#include <gtest/gtest.h>

namespace ranpool::ru {
namespace {

TEST(PlanLimit, TheCreditFallsToALittleOverTheGrantsAndComesBackWhenRefusalsEnd) {
  protocol::Settings settings{.sites = 4, .servers = 2, .phy = {}};
  settings.each_carrier.assign(settings.carriers(), settings.carrier(0));
  settings.each_carrier[0].antennas = 4;
  constexpr int kAll = 273 * (4 + 3);
  PlanLimit limit(settings, 0);
  EXPECT_EQ(limit.credit().antenna_prbs, kAll);
  EXPECT_FALSE(limit.credit().is_short);

  for (int slot = 0; slot < 40; ++slot) limit.on_answer({8, 400}, {8, 400});
  EXPECT_TRUE(limit.credit().is_short);
  EXPECT_NEAR(limit.credit().antenna_prbs, 400 + 4 * 32, 4);
  EXPECT_GT(limit.credit().pdus, 8);
  EXPECT_LE(limit.credit().pdus, 16);

  for (int slot = 0; slot < 16; ++slot) limit.on_answer({8, 400}, {});
  EXPECT_EQ(limit.credit().antenna_prbs, kAll);
  EXPECT_FALSE(limit.credit().is_short);
}

TEST(PlanLimit, TheCreditCountsEachLayerThatIsSent) {
  for (const bool equalises : {false, true}) {
    const protocol::Settings settings{.ul_layers = 2, .phy = {.antennas = 4, .combine_at_radio = equalises}};
    const auto load_of = [&](int layers) {
      return PlannedBlock{.pusch = phy::make_pusch(settings.phy.carrier(), 0, 0, {0, 273, 9, 0, layers})}
          .antenna_prbs();
    };
    EXPECT_EQ(load_of(1), 273 * 4);
    EXPECT_EQ(load_of(2), (equalises ? 2 : 1) * load_of(1));
    EXPECT_EQ(PlanLimit(settings, 0).credit().antenna_prbs, settings.carriers_per_site * load_of(2));
  }
}

TEST(PlanLimit, AFewWideRefusalsHoldNoSmallBlockBack) {
  PlanLimit limit({.sites = 4, .servers = 2, .phy = {}}, 0);
  const int all = limit.credit().antenna_prbs;
  for (int slot = 0; slot < 40; ++slot) limit.on_answer({24, 60}, {2, 500});
  EXPECT_EQ(limit.credit().antenna_prbs, all);
  EXPECT_FALSE(limit.credit().is_short);
}

// W8510
TEST(PlanLimit, IsShortOnlyAfterRefusalsInAPoolOfManySites) {
  PlanLimit limit({.sites = 100, .servers = 3, .phy = {}}, 0);
  EXPECT_FALSE(limit.credit().is_short);
  limit.on_answer({}, {8, 400});
  EXPECT_TRUE(limit.credit().is_short);
  for (int slot = 0; slot < 40; ++slot) limit.on_answer({2, 10}, {});
  EXPECT_FALSE(limit.credit().is_short);
}

TEST(PlanLimit, TheCreditComesBackToAnIdleSiteButNotBetweenUplinkSlots) {
  PlanLimit limit({.sites = 4, .servers = 2, .phy = {}}, 0);
  for (int slot = 0; slot < 40; ++slot) limit.on_answer({}, {8, 400});
  const int least = limit.credit().antenna_prbs;
  Slot slot = 0;
  while (slot < 40) limit.choose(slot++, {});
  EXPECT_TRUE(limit.credit().is_short);
  EXPECT_EQ(limit.credit().antenna_prbs, least);
  while (slot < 120) limit.choose(slot++, {});
  EXPECT_FALSE(limit.credit().is_short);
}

}  // namespace
}  // namespace ranpool::ru
