#include <fmt/format.h>
#include <gtest/gtest.h>

#include "rig/sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

constexpr NodeId kSite = NodeId::site(0);
constexpr NodeId kUpper = NodeId::upper(0);
constexpr int kServers = 4;
constexpr int kPlacesOfASite = 16;

Scenario pool(const std::string& events, const std::vector<std::string>& overrides = {}) {
  return parse_scenario(fmt::format(R"(
sites: 2
duration_s: 0.3
carriers_per_site: 2
carrier: {{prbs: 51, users: 8}}
pool: {{servers: {}, cores_per_server: 3}}
traffic: {{uplink_load: 0.3, downlink_load: 0.01, target_bler: 0.3}}
simulation: {{phy: modelled}}
events: [{}])",
                                    kServers, events),
                        overrides);
}

void set_removed(Simulator& simulator, NodeId node, bool removed) {
  using enum membership::State;
  simulator.edit_map([&](membership::PoolMap& pool_map) { pool_map.set(node, removed ? kOut : kIn); });
}

std::int64_t held(Simulator& simulator) {
  std::int64_t blocks = simulator.counter(kUpper, Counter::held_blocks);
  for (int i = 0; i < kServers; ++i) blocks += simulator.counter(NodeId::server(i), Counter::held_blocks);
  return blocks;
}

Report expect_kept(Simulator& simulator) {
  Report report = simulator.check();
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.stuck_users, 0);
  EXPECT_EQ(held(simulator), 0);
  return report;
}

TEST(Churn, ManyTablesOfUsersPassThroughCrashesAndReplaysAndLeaveNothingBehind) {
  Simulator simulator(pool(R"(
      {at_s: 0, do: impair, links: all, loss: 0.05, duplicate: 0.05, jitter_us: 300},
      {at_s: 0.03, do: replay, age_s: 0.025},
      {at_s: 0.05, do: kill, node: site-0, for_s: 0.005},
      {at_s: 0.10, do: kill, node: upper-0, for_s: 0.02},
      {at_s: 0.15, do: kill, node: server-0, for_s: 0.02},
      {at_s: 0.20, do: pause, node: server-1, for_s: 0.05})",
                           {"traffic.user_stay_s=0.005"}));
  const Report report = expect_kept(simulator);
  EXPECT_TRUE(report.json["drained"]);
  EXPECT_GT(report.json["users"]["ended"], 15 * 2 * kPlacesOfASite);
  EXPECT_GT(report.json["uplink"]["delivered"], 1000);
}

TEST(Churn, BlocksThatWereGivenUpAreNotCountedAsLostSoftState) {
  Simulator simulator(pool("{at_s: 0.2, do: kill, node: busiest}", {"traffic.user_stay_s=0.01"}));
  const auto failover = expect_kept(simulator).json["failovers"].at(0);
  EXPECT_EQ(failover["soft_buffers_kept"], failover["soft_buffers"]);
}

TEST(Removal, OfARunningSiteEndsItsUsersWithNothingInDoubtAndNewOnesComeAfterAdd) {
  Simulator simulator(pool(""));
  simulator.at(millis(30), [&] { set_removed(simulator, kSite, true); });
  simulator.run_until(millis(200));
  EXPECT_EQ(simulator.counter(kUpper, Counter::users_ended), kPlacesOfASite);
  EXPECT_EQ(simulator.counter(kUpper, Counter::orphaned_users), 0);
  const std::int64_t acked = simulator.counter(kSite, Counter::acked);
  set_removed(simulator, kSite, false);

  const Report report = expect_kept(simulator);
  EXPECT_TRUE(report.json["drained"]);
  EXPECT_GT(simulator.counter(kSite, Counter::acked), acked + 100);
  EXPECT_EQ(report.json["users"]["ended"], kPlacesOfASite);
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
}

TEST(Removal, OfADeadSiteFirstDeliversWhatItAcknowledgedButNeverReported) {
  // The upper node hears no mark at all. The checker fails any acknowledged block that it could have had.
  Simulator simulator(pool("{at_s: 0, do: partition, nodes: [site-0], from: [upper-0], for_s: 0.06}"));
  simulator.at(millis(50), [&] { simulator.kill(kSite); });
  simulator.at(millis(70), [&] { set_removed(simulator, kSite, true); });
  simulator.at(millis(175), [&] { simulator.kill(kUpper, millis(180)); });
  const Report report = expect_kept(simulator);
  EXPECT_GT(simulator.counter(kSite, Counter::acked), 100);
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
  EXPECT_GE(report.json["users"]["ended"], kPlacesOfASite);
}

TEST(Removal, DeliversFromTheSpoolAfterAPowerCut) {
  Simulator simulator(
      pool("{at_s: 0.02, do: kill, node: upper-0, for_s: 0.12}, "
           "{at_s: 0.12, do: kill, node: servers, for_s: 0.15}",
           {"sites=1", "duration_s=0.4", "traffic.user_stay_s=0.02"}));
  simulator.at(millis(50), [&] { simulator.kill(kSite); });
  simulator.at(millis(60), [&] { set_removed(simulator, kSite, true); });
  const Report report = expect_kept(simulator);
  EXPECT_GT(report.json["counters"]["spool_restored_blocks"], 50);
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
  EXPECT_EQ(simulator.counter(kUpper, Counter::orphaned_users), 0);
}

TEST(Removal, WaitsWhileTwoSilentServersMayHoldABlockUntilTheyAreRemovedToo) {
  Simulator simulator(pool(""));
  simulator.at(millis(50), [&] { simulator.kill(kSite); });
  simulator.at(millis(55), [&] {
    for (const NodeId server : {NodeId::server(0), NodeId::server(1)}) simulator.kill(server);
  });
  simulator.at(millis(60), [&] { set_removed(simulator, kSite, true); });
  simulator.run_until(millis(250));
  EXPECT_EQ(simulator.counter(kUpper, Counter::users_ended), 0);
  EXPECT_EQ(simulator.counter(kUpper, Counter::orphaned_users), kPlacesOfASite);
  for (const NodeId server : {NodeId::server(0), NodeId::server(1)}) set_removed(simulator, server, true);
  EXPECT_EQ(expect_kept(simulator).json["users"]["ended"], kPlacesOfASite);
}

TEST(Removal, DoesNotWaitForServersThatWereRemovedLongBefore) {
  Simulator simulator(pool("{at_s: 0.01, do: kill, node: server-0}, {at_s: 0.01, do: kill, node: server-1}"));
  simulator.at(millis(20), [&] {
    for (const NodeId server : {NodeId::server(0), NodeId::server(1)}) set_removed(simulator, server, true);
  });
  simulator.at(millis(100), [&] { simulator.kill(kSite); });
  simulator.at(millis(110), [&] { set_removed(simulator, kSite, true); });
  const Report report = expect_kept(simulator);
  EXPECT_EQ(report.json["users"]["ended"], kPlacesOfASite);
  EXPECT_EQ(report.json["users"]["unsettled"], 0);
}

TEST(Removal, ADeadSiteThatIsNotRemovedKeepsItsUsers) {
  Simulator simulator(pool("{at_s: 0.02, do: kill, node: site-0, for_s: 0.25}"));
  EXPECT_EQ(expect_kept(simulator).json["users"]["ended"], 0);
}

TEST(Removal, KeepsThePromisesWheneverTheSiteAndTheOrdersComeAndGo) {
  for (int seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto within = [&](int ms) { return static_cast<Nanos>(random() % millis(ms)); };
    Simulator simulator(pool("{at_s: 0, do: impair, links: all, loss: 0.02, duplicate: 0.02, jitter_us: 200}",
                             {fmt::format("seed={}", seed), "sites=1", "traffic.user_stay_s=0.03"}));
    const Nanos removed = within(40);
    const Nanos died = within(50);
    const Nanos upper_died = within(200);
    simulator.at(removed, [&] { set_removed(simulator, kSite, true); });
    simulator.at(removed + within(250), [&] { set_removed(simulator, kSite, false); });
    simulator.at(died, [&] { simulator.kill(kSite, died + within(240)); });
    simulator.at(upper_died, [&] { simulator.kill(kUpper, upper_died + within(20)); });
    expect_kept(simulator);
  }
}

}  // namespace
}  // namespace ranpool::rig::sim
