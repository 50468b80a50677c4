#include "rig/sizing/sizing.h"

#include <gtest/gtest.h>

namespace ranpool::rig::sizing {
namespace {

Trial needs_100_cores_after_a_loss_and_37_gbps(const Size& size) {
  const bool link = size.gbps >= 37;
  return {size, link && size.cores() - size.cores_per_server >= 100, !link, ""};
}

Size smallest(const Size& start, int threads) {
  Options options;
  options.threads = threads;
  return smallest_size(start, needs_100_cores_after_a_loss_and_37_gbps, options).value_or(Size{});
}

TEST(Sizing, FindsTheLeastThatHoldsWithAnyNumberOfThreads) {
  for (const int threads : {1, 2, 5}) {
    const Size size = smallest({40, 16, 100}, threads);
    EXPECT_EQ(size.cores_per_server, 3);
    EXPECT_EQ(size.servers, 35);
    EXPECT_GE(size.gbps, 37);
    EXPECT_LE(size.gbps, 37 * 1.025);
  }
}

TEST(Sizing, GrowsANetworkThatIsTooSmall) {
  const Size size = smallest({11, 1, 10}, 1);
  EXPECT_EQ(size.cores(), 110);
  EXPECT_NEAR(size.gbps, 37, 1);
}

TEST(Sizing, AddsServersWhenCoresDoNotHelp) {
  const auto needs_ten_servers = [](const Size& size) { return Trial{size, size.servers >= 10, false, ""}; };
  EXPECT_EQ(smallest_size({3, 4, 1}, needs_ten_servers, {}).value_or(Size{}).servers, 10);
}

TEST(Sizing, GivesUpWhenNothingHolds) {
  EXPECT_FALSE(smallest_size({3, 1, 1}, [](const Size& size) { return Trial{size, false, false, ""}; }, {}));
}

TEST(Sizing, LosesOneServerAndNoMore) {
  const Size size{4, 2, 10};
  const Scenario once = with_one_server_lost(parse_scenario("sites: 4"), size);
  ASSERT_EQ(once.events.size(), 1U);
  EXPECT_EQ(once.events[0].end, kNever);
  EXPECT_EQ(with_one_server_lost(once, size).events.size(), 1U);
}

TEST(Sizing, TellsEnoughFromTooLittleInTheSimulator) {
  const Scenario scenario = parse_scenario("{sites: 3, duration_s: 0.4, simulation: {phy: modelled}}");
  const Trial ample = try_size(scenario, {3, 8, 100});
  EXPECT_TRUE(ample.held) << ample.note;
  const Trial narrow = try_size(scenario, {3, 8, 0.5});
  EXPECT_FALSE(narrow.held);
  EXPECT_TRUE(narrow.short_of_link);
}

}  // namespace
}  // namespace ranpool::rig::sizing
