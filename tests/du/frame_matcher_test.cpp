// H613
#include "ocudu/frame_matcher.h"

#include <gtest/gtest.h>

namespace ranpool::connector {
namespace {

using Slot = FrameMatcher::Slot;

/// At 15 kHz.
class OcuduFrames : public testing::Test {
 protected:
  /// Announces so many slots, each `late` by whole frames. Returns how far off the last one's match is.
  Slot error_after(int slots, Slot late = 0) {
    while (slots-- > 0) chosen = matcher_.match(++truth + late, chosen + 1);
    return chosen - truth;
  }

  Slot truth = 0;
  Slot chosen = 0;

 private:
  FrameMatcher matcher_{100};
};

TEST_F(OcuduFrames, AreFoundAgainAfterAStepOfEitherClockOrAWrap) {
  for (const Slot step : {1000, -1000, 50, -30, 10'240}) {
    truth += step;
    EXPECT_EQ(error_after(step < 0 ? 1 : 201), 0) << step;
  }
}

TEST_F(OcuduFrames, StayWhileABacklogIsAnnounced) {
  for (const Slot backlog : {10, 90, 3000}) {
    ASSERT_EQ(error_after(137), 0);
    for (Slot late = backlog; late > 0; late -= 10) ASSERT_EQ(error_after(10, late), 0);
  }
}

// O1254
TEST(OcuduEpoch, IsNamedIfItIsOffTheHostsFrames) {
  using namespace std::chrono_literals;
  const auto host = 1'800'000'000s + 1234us;
  EXPECT_EQ(frame_error(host, 5s + 1234us, host), std::nullopt);
  EXPECT_EQ(frame_error(host, -30ms + 1200us, host), std::nullopt);
  EXPECT_EQ(frame_error(host, 1234us + 3ms, host + 3ms), std::nullopt);
  EXPECT_EQ(frame_error(host, 1234us + 3ms, host), 3ms);
  EXPECT_EQ(frame_error(host, 1234us - 3ms, host), 3ms);
}

}  // namespace
}  // namespace ranpool::connector
