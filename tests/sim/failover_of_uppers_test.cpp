// Sites that move between upper nodes, in simulated time.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;
using testing::ElementsAre;

Scenario pool(const std::string& events, double seconds = 0.2) {
  return parse_scenario(
      fmt::format("{{duration_s: {}, sites: 6, carriers_per_site: 1, carrier: {{prbs: 51}}, simulation: "
                  "{{phy: modelled}},"
                  "traffic: {{uplink_load: 0.2, downlink_load: 0.5, site_skew: 0, user_stay_s: 0.1}},"
                  "pool: {{servers: 3, cores_per_server: 4, uppers: 3}}, events: [{}]}}",
                  seconds, events));
}

std::vector<std::int64_t> of_uppers(Simulator& simulator, Nanos time, Counter counter = Counter::sites_held) {
  simulator.run_until(time);
  const auto of = [&](int upper) { return simulator.counter(NodeId::upper(upper), counter); };
  return {of(0), of(1), of(2)};
}

/// Returns how many slots were blank.
std::int64_t expect_kept(Simulator& simulator) {
  const Report report = simulator.check();
  EXPECT_TRUE(report.safe && report.on_time) << report.summary();
  EXPECT_EQ(report.stuck_users, 0);
  EXPECT_EQ(report.json.at("uplink").at("refused_prb_share"), 0);
  EXPECT_THAT(of_uppers(simulator, simulator.now(), Counter::bad_messages), ElementsAre(0, 0, 0));
  return report.json.at("downlink").at("blank");
}

TEST(UpperFailover, TheSitesOfASilentNodeAreSharedOutAndServedWithinSixtyMilliseconds) {
  for (const char* fault : {"kill, node: upper-0", "reboot, node: upper-0", "pause, node: upper-0",
                            "partition, nodes: [upper-0]"}) {
    SCOPED_TRACE(fault);
    Simulator simulator(pool(fmt::format("{{at_s: 0.03, do: {}, for_s: 0.1}}", fault)));
    simulator.run_until(millis(40));
    const std::int64_t aired = simulator.counter(NodeId::site(0), Counter::slots_aired);
    EXPECT_THAT(of_uppers(simulator, millis(90), Counter::sites_taken_over), ElementsAre(0, 1, 1));
    EXPECT_GT(simulator.counter(NodeId::site(0), Counter::slots_aired), aired);
    EXPECT_THAT(of_uppers(simulator, millis(190)), ElementsAre(0, 3, 3));
    EXPECT_LE(expect_kept(simulator), 2 * slot_at(millis(30)));
  }
}

TEST(UpperFailover, ANodeThatHearsNobodyIsStoppedByItsStorageAlone) {
  Simulator simulator(pool("{at_s: 0.03, do: partition, nodes: [upper-0]}"));
  EXPECT_THAT(of_uppers(simulator, millis(90)), ElementsAre(0, 3, 3));
}

TEST(UpperFailover, ANodeThatHasRunForHalfASecondTakesItsSitesBack) {
  Simulator simulator(pool("{at_s: 0.01, do: kill, node: upper-0, for_s: 0.05}", 0.65));
  EXPECT_THAT(of_uppers(simulator, millis(550), Counter::sites_covered), ElementsAre(0, 1, 1));
  EXPECT_THAT(of_uppers(simulator, millis(600)), ElementsAre(2, 2, 2));
  expect_kept(simulator);
}

TEST(UpperFailover, MovesAndADrainBlankNoSlot) {
  Simulator simulator(pool(R"(
      {at_s: 0.02, do: pool, change: move, nodes: [site-0], to: upper-1},
      {at_s: 0.08, do: pool, change: move, nodes: [site-0], to: upper-0},
      {at_s: 0.14, do: pool, change: drain, nodes: [upper-2]},
      {at_s: 0.14, do: pool, change: remove, nodes: [upper-2]},
      {at_s: 0.22, do: kill, node: upper-2})",
                           0.25));
  EXPECT_THAT(of_uppers(simulator, millis(70)), ElementsAre(1, 3, 2));
  EXPECT_THAT(of_uppers(simulator, millis(130)), ElementsAre(2, 2, 2));
  EXPECT_THAT(of_uppers(simulator, millis(215)), ElementsAre(3, 3, 0));
  EXPECT_EQ(simulator.map_history().back().second.state(NodeId::upper(2)), membership::State::kOut);
  EXPECT_EQ(expect_kept(simulator), 0);
}

TEST(UpperFailover, NoSlotIsBlankAtWhateverMomentOfAMoveTheStoreGoes) {
  for (int us = 20'000; us < 30'000; us += 500) {
    SCOPED_TRACE(us);
    Simulator simulator(pool(fmt::format(R"(
        {{at_s: 0.02, do: pool, change: move, nodes: [site-0], to: upper-1}},
        {{at_s: {}, do: cut_map, nodes: [upper-0, upper-1, upper-2], for_s: 0.06}})",
                                         us * 1e-6),
                             0.11));
    simulator.run_until(millis(75));
    for (int server = 0; server < 3; ++server)
      EXPECT_LT(simulator.counter(NodeId::server(server), Counter::held_blocks), 100);
    EXPECT_THAT(of_uppers(simulator, millis(110)), ElementsAre(1, 3, 2));
    EXPECT_EQ(expect_kept(simulator), 0);
  }
}

TEST(UpperFailover, ASiteIsServedAgainAtWhateverMomentOfAMoveEitherNodeDies) {
  for (int us = 20'000; us < 30'000; us += 500) {
    SCOPED_TRACE(us);
    Simulator simulator(pool(fmt::format(R"(
        {{at_s: 0.02, do: pool, change: move, nodes: [site-0], to: upper-1}},
        {{at_s: {}, do: kill, node: upper-{}}})",
                                         us * 1e-6, us / 500 % 2),
                             0.1));
    const std::vector<std::int64_t> serving =
        of_uppers(simulator, micros(us) + millis(60), Counter::sites_serving);
    EXPECT_EQ(serving[1 - us / 500 % 2] + serving[2], 6);
    expect_kept(simulator);
  }
}

TEST(UpperFailover, TheNextNodeStepsInForOneThatIsCutFromTheStore) {
  Simulator simulator(pool(R"(
      {at_s: 0.01, do: cut_map, nodes: [upper-1]}, {at_s: 0.02, do: kill, node: upper-0})"));
  EXPECT_THAT(of_uppers(simulator, millis(80)), ElementsAre(testing::_, 2, 4));
  expect_kept(simulator);
}

TEST(UpperFailover, TheNextNodeStepsInForADrainToo) {
  Simulator simulator(pool(R"(
      {at_s: 0.01, do: cut_map, nodes: [upper-1]}, {at_s: 0.02, do: pool, change: drain, nodes: [upper-0]})",
                           0.65));
  EXPECT_THAT(of_uppers(simulator, millis(600)), ElementsAre(0, 2, 4));
  EXPECT_EQ(expect_kept(simulator), 0);
}

TEST(UpperFailover, NothingMovesWhileMostServersHearEveryNodeOrNone) {
  Simulator simulator(pool(R"(
      {at_s: 0.01, do: partition, nodes: [upper-0], from: [upper-1, upper-2, server-0], for_s: 0.06},
      {at_s: 0.08, do: partition, nodes: [upper-0, upper-1, upper-2], for_s: 0.06})"));
  EXPECT_THAT(of_uppers(simulator, millis(200), Counter::sites_taken_over), ElementsAre(0, 0, 0));
}

TEST(UpperFailover, NothingMovesUnlessTheStorageIsShared) {
  Scenario scenario = pool(R"(
      {at_s: 0.02, do: kill, node: upper-0}, {at_s: 0.02, do: pool, change: move, nodes: [site-1], to: upper-2})");
  scenario.simulation.shared_storage = false;
  Simulator simulator(scenario);
  EXPECT_THAT(of_uppers(simulator, millis(190)), ElementsAre(testing::_, 2, 2));
}

TEST(UpperFailover, AMoveNamesSitesAndAnUpperNode) {
  for (const char* words : {"move, nodes: [site-0]", "move, nodes: [site-0], to: server-1",
                            "move, nodes: [upper-0], to: upper-1", "drain, nodes: [site-0], to: upper-1"})
    EXPECT_THROW(pool(fmt::format("{{at_s: 0, do: pool, change: {}}}", words)), InputError) << words;
}

}  // namespace
}  // namespace ranpool::rig::sim
