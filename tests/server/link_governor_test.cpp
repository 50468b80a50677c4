#include "server/admission/link_governor.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace ranpool::server {
namespace {

/// A link on which all that is granted arrives three slots later, and waits in one queue.
class GovernedLink : public testing::Test {
 protected:
  /// `carried` and `wanted` are shares of the stated rate. Returns the share that was granted, on average.
  double play(int slots, double carried, double wanted, Nanos path = 0) {
    double all = 0;
    for (int slot = 0; slot < slots; ++slot) {
      granted_.push_back(std::min(governor.open_share() * governor.bytes_per_slot() / stated_, wanted));
      all += granted_.back();
      const double delivered = std::min(waiting_ + granted_.front(), carried);
      waiting_ += granted_.front() - delivered;
      granted_.pop_front();
      const auto queue = static_cast<Nanos>(waiting_ / carried * kSlotTime);
      late_slots += queue > 2 * kSlotTime ? 1 : 0;
      governor.tick(2 * settings.fibre_delay + path + queue, std::exchange(delivered_, delivered) * stated_,
                    granted_.back() < wanted);
    }
    return all / slots;
  }
  double share() const { return governor.bytes_per_slot() / stated_; }

  const protocol::Settings settings = {};
  LinkGovernor governor{settings};
  int late_slots = 0;

 private:
  const double stated_ = settings.link_gbps / 8 * kSlotTime;
  std::deque<double> granted_ = {0, 0, 0};
  double waiting_ = 0;
  double delivered_ = 0;  ///< the governor hears of it a slot later
};

TEST_F(GovernedLink, AHealthyLinkIsFilled) {
  EXPECT_GT(play(1000, 1, 2), 0.97);
  EXPECT_EQ(late_slots, 0);
}

TEST_F(GovernedLink, OneSlowTripIsAQueueOnlyAfterASlotWithNone) {
  play(100, 1, 0.5);
  EXPECT_EQ(governor.open_share(3 * kSlotTime), 1);
  governor.tick(kNever, 0, false);
  EXPECT_EQ(governor.open_share(), 1);
  EXPECT_EQ(governor.open_share(2 * settings.fibre_delay), 1);
  EXPECT_EQ(governor.open_share(3 * kSlotTime), 0);
}

TEST_F(GovernedLink, ALinkThatFallsIsFollowedDownAndBackUp) {
  for (const double carried : {0.5, 0.1, 0.0025}) {
    play(100, 1, 0.6);
    play(2000, carried, 0.6);
    late_slots = 0;
    EXPECT_GT(play(2000, carried, 0.6), 0.6 * carried) << carried;
    EXPECT_EQ(late_slots, 0) << carried;
    play(1000, 1, 0.6);
    EXPECT_GT(share(), 0.97) << carried;
  }
}

TEST_F(GovernedLink, ALullDoesNotPassForARecovery) {
  play(100, 1, 0.05);
  play(200, 0.1, 0.6);
  late_slots = 0;
  for (int burst = 0; burst < 4; ++burst) {
    play(2000, 0.1, 0.02);
    EXPECT_GT(play(20, 0.1, 0.6), 0.06);
  }
  play(20, 0.1, 0.02);
  EXPECT_EQ(late_slots, 0);
}

TEST_F(GovernedLink, ADipIsSoonForgotten) {
  for (const auto& [slots, to_recover] : {std::pair{4, 10}, {10, 20}, {100, 70}}) {
    play(200, 1, 0.2);
    play(slots, 0.05, 0.2);
    play(to_recover, 1, 0.2);
    EXPECT_DOUBLE_EQ(play(10, 1, 0.25), 0.25) << slots;
  }
}

TEST_F(GovernedLink, AStallCostsNothingOnceItsQueueHasGone) {
  play(100, 1, 0.5);
  for (const int trip_us : {3000, 6000, 4000, 2000, 500})
    EXPECT_FALSE(governor.tick(micros(trip_us), 0, false)) << trip_us;
  play(1, 1, 0.5);
  EXPECT_EQ(governor.open_share(), 1);
  EXPECT_GT(share(), 0.97);
}

TEST_F(GovernedLink, AStutterIsNotTakenForASlowLink) {
  play(100, 1, 0.5);
  for (int slot = 0; slot < 12; ++slot)
    EXPECT_FALSE(governor.tick(slot % 4 == 0 ? micros(1500) : kNever, 0, true));
  EXPECT_GT(share(), 0.97);
}

TEST_F(GovernedLink, JitterIsNotTakenForAQueue) {
  Random random(1);
  double granted = 0;
  for (int slot = 0; slot < 2000; ++slot)
    granted += play(1, 1, 0.5, static_cast<Nanos>(random() % micros(300) + random() % micros(300)));
  EXPECT_GT(granted / 2000, 0.49);
}

TEST_F(GovernedLink, ADelayThatIsThePathsOwnIsLearnt) {
  play(2000, 1, 2, micros(600));
  EXPECT_GT(play(100, 1, 2, micros(600)), 0.97);
}

}  // namespace
}  // namespace ranpool::server
