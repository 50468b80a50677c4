// An application that is slow over each block, in a pool of real nodes whose clock its calls do not move.
#include <numeric>

#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

class SlowApplication : public WholePool {
 protected:
  void give_downlink(Nanos span) {
    for (Slot slot = 0; slot < slot_at(span); ++slot)
      application.add(0, slot_at(stage.now()) + slot, 0, 0, 4, 5);
  }
  void take(Nanos call) { stage.host(kUpper).held_up = call; }
  void expect_in_order(Seq count) {
    std::vector<Seq> all(count);
    std::iota(all.begin(), all.end(), 0);
    EXPECT_EQ(delivered(), all);
    EXPECT_TRUE(application.gaps.empty());
  }
  void leave_blocks_held(Nanos downlink = millis(1000)) {
    give_downlink(downlink);
    take(millis(5));
    for (const int blocks : {1, 1, 1, 7}) send(blocks);
    ASSERT_EQ(delivered().size(), 3);
  }
};

TEST_F(SlowApplication, RestsAfterEachCallAndGetsEveryBlock) {
  leave_blocks_held();
  stage.run_for(millis(100));
  EXPECT_EQ(delivered().size(), 5);
  stage.run_for(millis(300));
  expect_in_order(10);
  EXPECT_EQ(held(), 0);
  EXPECT_FALSE(pages());
}

TEST_F(SlowApplication, RestsNoLongerOnceItIsFastAgain) {
  leave_blocks_held();
  take(0);
  stage.run_for(millis(45));
  expect_in_order(10);
}

TEST_F(SlowApplication, RestsOnlyBrieflyAfterCallsThatHung) {
  give_downlink(millis(1500));
  take(millis(200));
  for (int call = 0; call < 3; ++call) {
    send(1);
    stage.run_for(millis(185));
  }
  take(0);
  send(7);
  stage.run_for(millis(50));
  expect_in_order(10);
}

TEST_F(SlowApplication, DoesNotRestIfItHasNoDownlink) {
  take(millis(5));
  send(10);
  expect_in_order(10);
}

TEST_F(SlowApplication, DoesNotRestForTwoLongCalls) {
  give_downlink(millis(100));
  take(millis(5));
  send(1);
  send(1);
  take(0);
  send(10);
  expect_in_order(12);
}

TEST_F(SlowApplication, GetsItsHeldBlocksAsAcknowledgedIfTheirSiteReboots) {
  leave_blocks_held();
  reboot_site();
  EXPECT_FALSE(pages());
  expect_in_order(10);
  EXPECT_EQ(at_upper(Counter::delivered_in_doubt), 0);
  EXPECT_THAT(application.ends, testing::UnorderedElementsAreArray(all_ends()));
}

}  // namespace
}  // namespace ranpool::custody
