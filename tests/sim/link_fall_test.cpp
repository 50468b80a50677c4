#include <gtest/gtest.h>

#include <set>

#include "sim/watch.h"
#include "support/open_bug.h"

namespace ranpool::rig::sim {
namespace {

/// The slots with a missed attempt, when the link falls to a tenth as this one starts.
std::set<Slot> late_after_fall(Slot fall, int seed) {
  Scenario scenario = parse_scenario(R"(
sites: 12
pool: {servers: 3, cores_per_server: 8}
fronthaul: {gbps: 10}
simulation: {phy: modelled}
events: [{at_s: 0, do: impair, gbps: 1}])",
                                     {});
  scenario.seed = seed;
  scenario.events.front().start = slot_start(fall);
  scenario.duration = slot_start(fall + 60);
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

// A slot's samples begin to leave as the plan of the third after it does, so four slots are granted before a
// server can see the queue that the first one makes.
TEST(LinkFall, OnlySlotsThatWereGrantedBeforeItCouldShowAreLate) {
  for (const int seed : {1, 2, 3, 5, 7}) {
    for (const Slot slot : late_after_fall(200, seed))
      EXPECT_TRUE(slot >= 199 && slot <= 203) << seed << ": " << slot;
  }
}

TEST(LinkFall, NoLaterSlotIsLateThoughTheDownlinkQueuedFirst) {
  // Any change of timing changes which seeds show it.
  std::set<Slot> late;
  for (int seed = 1; seed <= 40 && late.upper_bound(50) == late.end(); ++seed)
    late = late_after_fall(40, seed);
  const test::OpenBug open_bug("T4");
  EXPECT_EQ(late.upper_bound(50), late.end());
}

}  // namespace
}  // namespace ranpool::rig::sim
