#include "daemon/ends/loss_alarm.h"

#include <gtest/gtest.h>

namespace ranpool::daemon {
namespace {

class IgnoredGaps : public testing::Test {
 protected:
  IgnoredGaps() {
    counters.add(node::Counter::lost_blocks, 5);  // by an earlier life
    alarm.watch(counters);
  }
  void wait(std::size_t unsynced) {
    for (Slot slot = 0; slot <= LossAlarm::kSlotsToSettle; ++slot) alarm.on_sync(unsynced);
  }
  node::Counters counters;
  LossAlarm alarm;
};

TEST_F(IgnoredGaps, RaiseNothingIfNoAcknowledgedBlockWasInThem) {
  alarm.on_ignored_gap(7, 3);
  alarm.on_call(7);
  EXPECT_NO_THROW(wait(0));
  EXPECT_NO_THROW(alarm.finish());
}

TEST_F(IgnoredGaps, RaiseALossOnceItsUsersCursorIsSyncedBeyondItOrAtAStop) {
  alarm.on_ignored_gap(7, 3);
  counters.add(node::Counter::lost_blocks);
  alarm.on_call(8);
  EXPECT_NO_THROW(wait(0));
  EXPECT_THROW(alarm.finish(), upper::LossError);
  alarm.on_call(7);
  alarm.on_call(8);
  EXPECT_NO_THROW(wait(2));
  EXPECT_THROW(wait(1), upper::LossError);
}

}  // namespace
}  // namespace ranpool::daemon
