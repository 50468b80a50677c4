#include "upper/delivery_pace.h"

#include <gtest/gtest.h>

#include "support/fake_host.h"

namespace ranpool::upper {
namespace {

/// Many blocks are there at once, just after a slot's downlink has been handed in.
class RunOfCalls : public testing::Test {
 protected:
  void submit(Slot slot) {
    context.now = slot_start(slot);
    host.held_up = 0;
    pace.on_downlink_data();
    pace.on_submission(context.now);
    if (pace.is_ready()) pace.resume([](const User& /*user*/) {});
  }
  /// Returns how many of a hundred it hands over.
  int deliver(Nanos call) {
    int calls = 0;
    for (; calls < 100 && pace.may_deliver(); ++calls) {
      host.held_up += call;
      pace.on_delivered();
    }
    return calls;
  }

  fake::Host host;
  protocol::Context context{{}, NodeId::upper(0), host, 1 << 20, 0};
  DeliveryPace pace{context};
};

TEST_F(RunOfCalls, BreaksOffForEachSlotsDownlinkAndTakesNoRest) {
  for (Slot slot = 1; slot < 5; ++slot) {
    submit(slot);
    EXPECT_EQ(deliver(micros(100)), 5);
  }
}

TEST_F(RunOfCalls, ThatAreShortHoldsNoBlock) {
  submit(1);
  EXPECT_EQ(deliver(micros(10)), 100);
}

TEST_F(RunOfCalls, LeavesAQueueThatTheIntakeLimitSees) {
  submit(1);
  deliver(micros(100));
  EXPECT_EQ(pace.queued_for(), 0);
  pace.hold({});
  context.now += 2 * kSlotTime;
  pace.hold({1});
  EXPECT_EQ(pace.queued_for(), 2 * kSlotTime);
  EXPECT_FALSE(pace.capacity()) << "the sites share what it delivers, and the quiet ones keep all of theirs";
  submit(3);
  EXPECT_EQ(pace.queued_for(), 0);
}

}  // namespace
}  // namespace ranpool::upper
