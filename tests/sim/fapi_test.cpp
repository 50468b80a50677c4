// The rig's devices behind the FapiMac that programs of one's own have.
#include <gtest/gtest.h>

#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

Report play(const std::string& events, std::vector<std::string> overrides = {}) {
  overrides.insert(overrides.end(), {"simulation.mac=fapi", "duration_s=0.3"});
  Report report = Simulator(one_site(events, overrides)).check();
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.stuck_users, 0);
  EXPECT_EQ(report.json["drained"], true);
  EXPECT_GT(report.json["uplink"]["acked"], 500);
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
  return report;
}

TEST(ThroughFapi, UsersOutliveCrashesAndADrainWhileTheOfficeLosesAll) {
  const Report report = play(R"(
      {at_s: 0.02, do: reboot, node: upper-0, for_s: 0.08},
      {at_s: 0.04, do: kill, node: site-0, for_s: 0.002},
      {at_s: 0.06, do: kill, node: site-0, for_s: 0.002},
      {at_s: 0.08, do: reboot, node: servers, for_s: 0.005},
      {at_s: 0.2, do: pool, change: drain, nodes: [site-0]},
      {at_s: 0.25, do: pool, change: add, nodes: [site-0]})",
                             {"spool.mb=off"});
  EXPECT_GT(report.json["counters"]["redecoded_blocks"], 100);
  EXPECT_EQ(report.json["users"]["ended"], 0);
  EXPECT_EQ(report.json["uplink"]["in_doubt"], 0);
}

TEST(ThroughFapi, UsersComeGoAndGiveUpBlocksThroughACrashAndARebootOnABadLink) {
  const Report report = play(R"(
      {at_s: 0, do: impair, links: all, loss: 0.05, duplicate: 0.05, jitter_us: 300},
      {at_s: 0.1, do: kill, node: site-0, for_s: 0.005},
      {at_s: 0.2, do: reboot, node: site-0, for_s: 0.01})",
                             {"traffic.user_stay_s=0.02", "harq.max_transmissions=1", "carrier.tdd=DSUUU"});
  EXPECT_GT(report.json["users"]["ended"], 50);
  EXPECT_GT(report.json["counters"]["mac_gave_up"], 20);
}

}  // namespace
}  // namespace ranpool::rig::sim
