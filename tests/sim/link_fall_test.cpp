#include <gtest/gtest.h>

#include <set>

#include "sim/watch.h"
#include "support/open_bug.h"

namespace ranpool::rig::sim {
namespace {

/// The slots with a missed attempt, when the link falls to a tenth as this one starts.
std::set<Slot> late_after_fall(Slot fall, int seed) {
  const auto seconds_to = [](Slot slot) {
    return std::to_string(static_cast<double>(slot_start(slot)) / 1e9);
  };
  const Scenario scenario =
      parse_scenario(R"(
sites: 12
pool: {servers: 3, cores_per_server: 8}
fronthaul: {gbps: 10}
simulation: {phy: modelled}
events: [{at_s: 0, do: impair, gbps: 1}])",
                     {"seed=" + std::to_string(seed), "events.0.at_s=" + seconds_to(fall),
                      "duration_s=" + seconds_to(fall + 60)});
  Simulator simulator(scenario);
  simulator.check();
  EXPECT_GT(count_ends(simulator, history::End::kAcked, slot_start(fall + 20), scenario.duration), 100);
  std::set<Slot> late;
  for (const auto& attempt : recorded<history::Attempt>(simulator)) {
    if (attempt.end != history::End::kMissed) continue;
    EXPECT_TRUE(attempt.server) << "an attempt that was never granted has waited for its deadline";
    late.insert(attempt.slot);
  }
  return late;
}

class LinkFalls : public testing::TestWithParam<int> {};

// A slot's samples begin to leave as the plan of the third after it does, so four slots are granted before a
// server can see the queue that the first one makes.
TEST_P(LinkFalls, OnlySlotsThatWereGrantedBeforeItCouldShowAreLate) {
  const std::set<Slot> late = late_after_fall(200, GetParam());
  EXPECT_TRUE(late.empty() || (*late.begin() >= 199 && *late.rbegin() - *late.begin() < 5));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinkFalls, testing::Range(1, 17));

TEST(LinkFall, NoLaterSlotIsLateThoughTheDownlinkQueuedFirst) {
  // Any change of timing changes which seeds show it. It starts at one that does.
  std::set<Slot> late;
  for (int seed = 52; seed <= 251 && late.upper_bound(50) == late.end(); ++seed)
    late = late_after_fall(40, seed);
  const test::OpenBug open_bug("T4");
  EXPECT_EQ(late.upper_bound(50), late.end());
}

}  // namespace
}  // namespace ranpool::rig::sim
