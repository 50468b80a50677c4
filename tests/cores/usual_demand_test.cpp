#include "cores/usual_demand.h"

#include <gtest/gtest.h>

namespace ranpool::cores {
namespace {

constexpr double kWeight = 0.02;

UsualDemand between(double least, double most) {
  UsualDemand usual;
  for (int slot = 0; slot < 200; ++slot) usual.add(slot % 2 == 0 ? least : most, kWeight);
  return usual;
}

TEST(UsualDemand, AHeavyLoadsOwnBurstsAreNoSurge) { EXPECT_FALSE(between(600, 1400).is_exceeded_by(2000)); }

TEST(UsualDemand, TheSameWorkIsASurgeOnALighterOrSteadierLoad) {
  EXPECT_TRUE(between(200, 600).is_exceeded_by(2000));
  EXPECT_TRUE(between(900, 1100).is_exceeded_by(2000));
}

TEST(UsualDemand, ASurgeBecomesUsualOnlyByLasting) {
  UsualDemand usual = between(200, 600);
  for (int slot = 0; slot < 4; ++slot) usual.add(2000, kWeight);
  EXPECT_TRUE(usual.is_exceeded_by(2000));
  for (int slot = 0; slot < 100; ++slot) usual.add(2000, kWeight);
  EXPECT_FALSE(usual.is_exceeded_by(2000));
}

}  // namespace
}  // namespace ranpool::cores
