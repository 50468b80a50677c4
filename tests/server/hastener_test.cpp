#include "server/admission/hastener.h"

#include <gtest/gtest.h>

namespace ranpool::server {
namespace {

constexpr Slot kUplink = 4;
constexpr std::int64_t kShare = 1'000'000;

class Haste : public testing::Test {
 protected:
  static protocol::Settings tdd() {
    protocol::Settings settings;
    settings.tdd_pattern = "DDDSU";
    return settings;
  }
  Haste() { books.stretch = protocol::kNoStretch; }

  /// As the only host.
  Nanos play(Slot slot, std::int64_t asked, bool doubts_link = false) {
    hastener.on_plan(slot, asked, kShare);
    hastener.on_deal(slot, hastener.demand(slot, port, doubts_link));
    return hastener.length(slot);
  }

  protocol::Settings settings = tdd();
  HostBooks books{settings, 1};
  HostPort port{settings, books};
  Hastener hastener{settings, books};
};

TEST_F(Haste, TheSitesThatAreCountedStayWithinTheirSharesOfTheLink) {
  EXPECT_EQ(play(kUplink, kShare / 5), kSlotTime / 4);
  EXPECT_EQ(play(kUplink + 5, kShare * 9 / 10), 0);
}

TEST_F(Haste, TheFullestPortBoundsIt) {
  hastener.on_deal(kUplink, {.asked = 1000, .share = kShare, .port_time = micros(300)});
  EXPECT_EQ(hastener.length(kUplink), micros(300));
}

TEST_F(Haste, ThereIsNoneWithoutTheDealersWordOnEveryPlanOrOnALinkThatQueues) {
  hastener.on_plan(kUplink, 1000, kShare);
  hastener.demand(kUplink, port, false);
  EXPECT_EQ(hastener.length(kUplink), 0);
  ASSERT_GT(play(kUplink + 5, 1000), 0);
  hastener.on_plan(kUplink + 5, 1000, kShare);
  EXPECT_EQ(hastener.length(kUplink + 5), 0);
  EXPECT_EQ(play(kUplink + 10, 1000, true), 0);
}

TEST_F(Haste, ThereIsNoneForMoreThanTheSwitchCouldQueue) {
  settings.switch_buffer_bytes = 100'000;
  EXPECT_GT(play(kUplink, 100'000), 0);
  EXPECT_EQ(play(kUplink + 5, 100'001), 0);
}

}  // namespace
}  // namespace ranpool::server
