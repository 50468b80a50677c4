#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool {
namespace {

constexpr Slot kDay = slot_at(millis(86'400'000));
constexpr Slot kSlotsPlayed = 200;

/// Its nodes start just before this slot.
class OldPool : public testing::TestWithParam<Slot> {};

TEST_P(OldPool, CarriesEveryBlockBothWays) {
  fake::Stage stage;
  const Slot first = GetParam();
  stage.run_until(slot_start(first - 40));
  stage.start_all();
  stage.run_until(slot_start(first - 5));
  for (Slot slot = first; slot < first + kSlotsPlayed; ++slot) {
    stage.cell().add(slot, 1, stage.cell().mark(1) + slot - first);
    stage.application.add(0, slot, 2, 0, 4, 10);
  }
  stage.run_until(slot_start(first + kSlotsPlayed + 100));

  EXPECT_EQ(stage.application.delivered.size(), kSlotsPlayed);
  EXPECT_EQ(stage.cell().aired.size(), kSlotsPlayed);
}

INSTANTIATE_TEST_SUITE_P(Ages, OldPool,
                         testing::Values(40, kDay - 100, (Slot{1} << 31) - 100, (Slot{1} << 32) - 100,
                                         (Slot{1} << 36) - 100, 400 * kDay, 30 * 365 * kDay));

}  // namespace
}  // namespace ranpool
