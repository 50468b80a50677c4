#include "ru/failing_carriers.h"

#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool::ru {
namespace {

using history::End;

class Carriers : public testing::Test {
 protected:
  static constexpr int kFailures = FailingCarriers::kFailures;

  void tell(CarrierId carrier, End end, int rnti = 1, bool was_silent = false, std::uint8_t waited = 0) {
    PlannedBlock block{.pusch = {.slot = ++slot_, .carrier = carrier}, .waited = waited};
    block.pusch.pdu.rnti = rnti;
    block.pusch.transmission = transmission;
    carriers_.on_outcome(block, end, was_silent);
  }
  void fall_silent(int devices, int attempts, std::uint8_t waited = 0) {
    for (int attempt = 0; attempt < attempts; ++attempt)
      tell(1, End::kFailed, attempt % devices, true, waited);
  }
  void pass(int devices, int blocks_each) {
    for (int block = 0; block < devices * blocks_each; ++block) tell(1, End::kAcked, block % devices);
  }
  void wait(Nanos time) { slot_ += time / kSlotTime; }
  std::int64_t failing() const { return context_.counters.get(node::Counter::failing_carriers); }
  std::int64_t unused() const { return context_.counters.get(node::Counter::unused_grants); }

  std::uint8_t transmission = 0;

 private:
  fake::Host& started_host() {
    stage_.start(NodeId::site(0));
    return stage_.host(NodeId::site(0));
  }

  fake::Stage stage_;
  protocol::Context context_{stage_.settings, NodeId::site(0), started_host(), 1 << 20, 0};
  FailingCarriers carriers_{context_};
  Slot slot_ = 0;
};

TEST_F(Carriers, ThatFailAreFoundBesideOneThatDecodesUntilABlockPasses) {
  for (int attempt = 0; attempt < kFailures; ++attempt) {
    EXPECT_EQ(failing(), 0);
    tell(0, End::kAcked);
    for (const End end : {End::kFailed, End::kMissed}) tell(1, end);
  }
  EXPECT_EQ(failing(), 1);
  tell(1, End::kAcked);
  EXPECT_EQ(failing(), 0);
}

// W3703
TEST_F(Carriers, DoNotFailForFalsePreamblesOrADeviceThatSkipsItsGrants) {
  fall_silent(100, 2 * kFailures, UINT8_MAX);
  fall_silent(3, 2 * kFailures);
  EXPECT_EQ(unused(), 4 * kFailures);
  // A night in which the MAC marks no Msg3, and noise is sometimes taken for a device.
  for (int preamble = 0; preamble < 2 * kFailures; ++preamble) {
    wait(millis(2000));
    for (int again = 0; again < 5; ++again) tell(1, End::kFailed, 100 + preamble, again != 2);
  }
  EXPECT_EQ(failing(), 0);
}

TEST_F(Carriers, AreDeafOnceSeveralDevicesHaveFallenSilentTogetherAndStaySo) {
  pass(4, FailingCarriers::kSteady);
  fall_silent(4, 2 * kFailures);
  EXPECT_EQ(unused(), 3);
  EXPECT_EQ(failing(), 0) << "they may all have nothing to send";
  wait(FailingCarriers::kLongestPause);
  fall_silent(1, 2 * kFailures, UINT8_MAX);
  EXPECT_EQ(failing(), 1);
  tell(1, End::kAcked);
  EXPECT_EQ(failing(), 0);
}

// W8403
TEST_F(Carriers, DoNotFailForDevicesThatHaveNothingToSend) {
  const auto idle = [&] {
    wait(FailingCarriers::kLongestPause);
    fall_silent(8, 2 * kFailures);
  };
  idle();
  pass(8, 1);
  idle();
  // From here the MAC takes each skipped grant for a failure.
  transmission = 1;
  pass(8, 2);
  idle();
  // Each attaches in its own time.
  for (int device = 0; device < 8; ++device) {
    wait(2 * FailingCarriers::kTogether);
    for (int block = 0; block < 2 * FailingCarriers::kSteady; ++block) tell(1, End::kAcked, device);
  }
  idle();
  EXPECT_EQ(unused(), 8 * kFailures);
  EXPECT_EQ(failing(), 0);
}

TEST_F(Carriers, AreDeafIfSeveralDevicesThatHavePassedOnceAnswerNoRetransmission) {
  pass(4, 1);
  transmission = 1;
  fall_silent(4, 2 * kFailures);
  EXPECT_EQ(unused(), 3);
  wait(FailingCarriers::kLongestPause);
  fall_silent(1, 2 * kFailures, UINT8_MAX);
  EXPECT_EQ(failing(), 1);
}

TEST_F(Carriers, AreDeafFromTheStartIfSeveralDevicesAnswerNoRetransmission) {
  transmission = 1;
  fall_silent(4, 2 * kFailures);
  EXPECT_EQ(failing(), 1);
}

}  // namespace
}  // namespace ranpool::ru
