#include "rig/bench/replay.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace ranpool::rig::bench {
namespace {

Scenario two_shards() {
  return parse_scenario(R"(
duration_s: 0.03
sites: 6
carriers_per_site: 1
carrier: {prbs: 51, users: 8}
pool: {servers: 3, cores_per_server: 2, sharing: false}
traffic: {uplink_load: 0.3}
simulation: {phy: real})");
}

TEST(ServerBench, AServerWithTimeGivesTheRecordedAnswersAndOneWithoutDoesNot) {
  const Recording recording(two_shards());
  Phys phys;
  const Pass slow = replay(recording, 100, {}, phys);
  EXPECT_GT(slow.answers, 100U);
  EXPECT_EQ(slow.wrong, 0U);
  // Not all, since this machine may stall.
  EXPECT_LT(slow.missing, slow.answers / 2);
  EXPECT_FALSE(replay(recording, 0.001, {}, phys).held());
}

TEST(ServerBench, RefusesNoTrafficAndMoreThanMemoryHolds) {
  Scenario scenario = two_shards();
  scenario.duration = millis(100'000'000);
  EXPECT_THROW(Recording{scenario}, InputError);
  scenario = two_shards();
  scenario.traffic.uplink_load = scenario.traffic.downlink_load = 0;
  EXPECT_THROW(Recording{scenario}, InputError);
}

TEST(ServerBench, FindsTheFastestSpeedThatHoldsDespiteAStall) {
  int played = 0;
  const auto best = fastest_pass([&](double time_scale) {
    return Pass{time_scale, 1000, time_scale < 0.7 || ++played % 2 == 1 ? 2U : 1U};
  });
  EXPECT_NEAR(best.value_or(Pass{}).time_scale, 0.71, 0.01);
  EXPECT_FALSE(fastest_pass([](double time_scale) { return Pass{time_scale, 1000, 2}; }));
}

TEST(ServerBench, AWrongAnswerEndsTheSearch) {
  const auto wrong_when_fast = [](double time_scale) {
    return Pass{time_scale, 1000, 0, time_scale < 1 ? 1U : 0U};
  };
  EXPECT_EQ(fastest_pass(wrong_when_fast).value_or(Pass{}).wrong, 1U);
}

}  // namespace
}  // namespace ranpool::rig::bench
