#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

using history::End;
using node::Counter;

constexpr double kTolerance = micros(40);
/// A round, and the time that a clock stands still when it is stepped back.
constexpr Nanos kSettled = millis(45);
constexpr Nanos kLast = millis(100);

Scenario with_clock(const std::string& node, int offset_us, std::vector<std::string> overrides = {}) {
  overrides.insert(overrides.begin(), {"sites=5", "duration_s=0.1", "traffic.uplink_load=0.1"});
  return one_site(fmt::format("{{at_s: 0.01, do: clock, node: {}, offset_us: {}}}", node, offset_us),
                  overrides);
}

double gauge(Simulator& simulator, NodeId node, Counter which) {
  return static_cast<double>(simulator.counter(node, which));
}

class WrongClock : public testing::TestWithParam<int> {};

TEST_P(WrongClock, AServerReportsItCorrectsItAndWorksOn) {
  Simulator simulator(with_clock("server-0", GetParam()));
  simulator.run_until(millis(60));
  const std::int64_t decoded = simulator.counter(kOwner, Counter::code_blocks_decoded);
  simulator.run_until(kLast - 1);
  EXPECT_NEAR(gauge(simulator, kOwner, Counter::clock_offset_ns), GetParam() * 1e3, kTolerance);
  EXPECT_NEAR(gauge(simulator, kOwner, Counter::clock_correction_ns), GetParam() * -1e3, kTolerance);
  EXPECT_EQ(simulator.counter(kStandby, Counter::clock_correction_ns), 0);
  EXPECT_GT(simulator.counter(kOwner, Counter::code_blocks_decoded), decoded);
  EXPECT_TRUE(simulator.check().safe);
  EXPECT_EQ(count_ends(simulator, End::kMissed, kSettled, kLast - millis(3)), 0);
}

TEST_P(WrongClock, AnUpperNodeCorrectsItAndItsDownlinkIsAired) {
  Simulator simulator(with_clock("upper-0", GetParam()));
  simulator.run_until(kSettled);
  const std::int64_t aired = simulator.counter(kSite, Counter::slots_aired);
  simulator.run_until(kLast - 1);
  EXPECT_NEAR(gauge(simulator, NodeId::upper(0), Counter::clock_correction_ns), GetParam() * -1e3,
              kTolerance);
  EXPECT_GT(simulator.counter(kSite, Counter::slots_aired), aired + 20);
  EXPECT_TRUE(simulator.check().safe);
}

TEST_P(WrongClock, ASiteReportsItAndMovesNobody) {
  Simulator simulator(with_clock("site-0", GetParam(), {"duration_s=0.6"}));
  simulator.run_until(millis(590));
  EXPECT_NEAR(gauge(simulator, kSite, Counter::clock_offset_ns), GetParam() * 1e3, kTolerance);
  for (const NodeId node : {kSite, kOwner, kStandby, NodeId::upper(0)}) {
    EXPECT_EQ(simulator.counter(node, Counter::clock_correction_ns), 0);
  }
  EXPECT_TRUE(simulator.check().safe);
}

INSTANTIATE_TEST_SUITE_P(Clocks, WrongClock, testing::Values(300, -700, 5000, -5000));

TEST(Clocks, AServerWhoseHostIsFarOutReportsItAndWorksOn) {
  Simulator simulator(with_clock("server-0", 50'000));
  simulator.run_until(kSettled);
  const std::int64_t decoded = simulator.counter(kOwner, Counter::code_blocks_decoded);
  simulator.run_until(kLast - 1);
  EXPECT_NEAR(gauge(simulator, kOwner, Counter::clock_offset_ns), 50e6, kTolerance);
  EXPECT_EQ(simulator.counter(kOwner, Counter::clock_correction_ns), -millis(50));
  EXPECT_GT(simulator.counter(kOwner, Counter::code_blocks_decoded), decoded);
  EXPECT_TRUE(simulator.check().safe);
  EXPECT_EQ(count_ends(simulator, End::kMissed, 0, kLast), 0);
}

TEST(Clocks, DelaysAndReplaysMoveNoClock) {
  for (const char* event :
       {"impair, jitter_us: 300, duplicate: 0.3", "impair, gbps: 0.2", "replay, age_s: 0.02"}) {
    Simulator simulator(one_site(fmt::format("{{at_s: 0.02, do: {}}}", event), {"duration_s=0.4"}));
    for (Nanos time = 0; time < millis(400); time += millis(10)) {
      simulator.run_until(time);
      for (const NodeId node : {kOwner, kStandby, NodeId::upper(0)}) {
        ASSERT_EQ(simulator.counter(node, Counter::clock_correction_ns), 0) << event;
      }
    }
  }
}

}  // namespace
}  // namespace ranpool::rig::sim
