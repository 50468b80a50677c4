#include "server/admission/stretcher.h"

#include <gtest/gtest.h>

namespace ranpool::server {
namespace {

/// A host that is its own dealer, under DDDSU. Amounts are in microseconds of the link.
class Stretching : public testing::Test {
 protected:
  /// Plays one period, and returns the length of the next uplink slot's window.
  double play(int granted, int short_of_link = 0, int short_of_cores = 0) {
    std::array<Request, 3> answers{Request{.bytes = granted * kPerMicro, .answer = Request::Answer::kGranted},
                                   Request{.bytes = short_of_link * kPerMicro},
                                   Request{.bytes = short_of_cores * kPerMicro}};
    answers[1].refuse(Cause::kLink);
    answers[2].refuse(Cause::kCores);
    stretcher.on_plan(slot);
    stretcher.on_answers(slot, answers);
    for (const Slot end = slot + 5; slot < end; ++slot)
      stretcher.on_news(slot, stretcher.news_of(slot, 500 * kPerMicro, port));
    return length(slot);
  }
  double length(Slot of) const { return static_cast<double>(books.samples(of).length) / micros(1); }

  static constexpr int kPerMicro = 12'500;
  protocol::Settings settings{.sites = 12, .tdd_pattern = "DDDSU", .servers = 3, .port_gbps = 400, .phy = {}};
  HostBooks books{settings, 1};
  HostPort port{settings, books};
  Stretcher stretcher{settings, books};
  Slot slot = 4;
};

TEST_F(Stretching, TheWindowIsLongUntilALightLoadHasBeenSeen) {
  EXPECT_EQ(play(0), 1155);
  EXPECT_EQ(play(100), 500);
}

TEST_F(Stretching, ARefusalLengthensTheNextWindowButNotItsOwn) {
  play(100);
  EXPECT_NEAR(play(500, 100), 900, 15);
  EXPECT_EQ(length(slot - 5), 500);
}

TEST_F(Stretching, APeakIsForgottenSlowly) {
  play(1000);
  EXPECT_GT(play(100), 1100);
  for (int period = 0; period < 50; ++period) play(100);
  EXPECT_EQ(play(100), 500);
}

TEST_F(Stretching, ACloseCallShortensTheWindowForATimeThoughTheLinkIsFull) {
  play(1000);
  stretcher.tick(0.8);
  EXPECT_GT(play(1100, 500), 1140);
  stretcher.tick(0.9);
  EXPECT_LT(play(1100, 500), 1090);
  for (int period = 0; period < 30; ++period) play(1100, 500);
  EXPECT_GT(play(1100, 500), 1140);
}

TEST_F(Stretching, CoresThatRefuseMoreThanTheLinkGetTheirTimeBack) {
  play(1000);
  for (int period = 0; period < 4; ++period) play(500, 100, 300);
  EXPECT_EQ(play(500, 100, 300), 500);
}

}  // namespace
}  // namespace ranpool::server
