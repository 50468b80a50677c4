// The pool map's operator, store and followers in the simulator.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;
using Term = node::Members::Term;

constexpr NodeId kServer = NodeId::server(3);
constexpr NodeId kUpper = NodeId::upper(0);

Scenario pool(const std::string& events) {
  return parse_scenario(
      "{duration_s: 0.15, sites: 2, carriers_per_site: 1, carrier: {prbs: 51}, traffic: {uplink_load: 0.2},"
      "pool: {servers: 4, cores_per_server: 2}, simulation: {phy: modelled}, events: [" +
      events + "]}");
}

Term term_at(Simulator& simulator, Nanos time, NodeId knower) {
  simulator.run_until(time);
  return simulator.known_map(knower).members().of(kServer);
}

void expect_kept(Simulator& simulator) {
  const Report report = simulator.check();
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.stuck_users, 0);
}

TEST(PoolEvents, ARemovalWaitsForTheNodesOwnWordThatItHasDrained) {
  Simulator simulator(pool(R"(
      {at_s: 0.01, do: cut_map, nodes: [server-3], for_s: 0.04},
      {at_s: 0.02, do: pool, change: drain, nodes: [server-3]},
      {at_s: 0.02, do: pool, change: remove, nodes: [server-3]})"));
  EXPECT_EQ(term_at(simulator, millis(49), kUpper), Term{});
  EXPECT_EQ(simulator.counter(kServer, Counter::map_unreachable), 1);
  const Term term = term_at(simulator, millis(100), kUpper);
  EXPECT_NE(term.drained.boot, 0U);
  EXPECT_EQ(term, (Term{.is_out = true, .since = 3, .drained = term.drained}));
  EXPECT_EQ(simulator.counter(kServer, Counter::out_of_service), 1);
  expect_kept(simulator);
}

TEST(PoolEvents, ANodeThatIsRemovedByForceIsDeadUntilItIsAdded) {
  Simulator simulator(pool(R"(
      {at_s: 0.02, do: pool, change: remove, force: true, nodes: [server-3]},
      {at_s: 0.08, do: pool, change: add, nodes: [server-3]})"));
  simulator.run_until(millis(21));
  const std::int64_t sent = simulator.counter(kServer, Counter::datagrams_out);
  simulator.run_until(millis(79));
  EXPECT_EQ(simulator.counter(kServer, Counter::datagrams_out), sent);
  EXPECT_EQ(term_at(simulator, millis(90), kServer), (Term{.since = 2, .called = 2}));
  EXPECT_GT(simulator.counter(kServer, Counter::datagrams_out), sent);
  expect_kept(simulator);
}

TEST(PoolEvents, SparesAreOutFromTheStartAndServeOnceAdded) {
  Simulator simulator(pool(R"(
      {at_s: 0, do: pool, change: spare, nodes: [server-3, site-1]},
      {at_s: 0, do: cut_map, nodes: [upper-0], for_s: 0.02},
      {at_s: 0.05, do: pool, change: add, nodes: [server-3, site-1]})"));
  EXPECT_EQ(term_at(simulator, millis(49), kUpper), (Term{true, 0}));
  EXPECT_EQ(simulator.counter(kServer, Counter::datagrams_out), 0);
  EXPECT_EQ(term_at(simulator, millis(60), kUpper), (Term{.since = 1, .called = 1}));
  expect_kept(simulator);
  EXPECT_GT(simulator.counter(NodeId::site(1), Counter::acked), 0);
}

TEST(PoolEvents, AFollowerThatIsCutOffOrLagsDoesSoInItsNextLifeToo) {
  for (const char* fault : {"cut_map", "lag_map", "lag_map, age_s: 0.07"}) {
    Simulator simulator(pool(fmt::format(R"(
        {{at_s: 0.01, do: {}, nodes: [upper-0], for_s: 0.09}},
        {{at_s: 0.02, do: pool, change: remove, force: true, nodes: [server-3]}},
        {{at_s: 0.04, do: kill, node: upper-0, for_s: 0.01}})",
                                         fault)));
    EXPECT_EQ(term_at(simulator, millis(85), kUpper), Term{}) << fault;
    EXPECT_EQ(simulator.counter(kUpper, Counter::awaits_turn) == 1, fault == std::string("cut_map"));
    EXPECT_EQ(term_at(simulator, millis(85), NodeId::site(0)), (Term{true, 1}));
    EXPECT_EQ(term_at(simulator, millis(111), kUpper), (Term{true, 1}));
  }
}

TEST(PoolEvents, WhatTheCommandWouldRefuseChangesNothing) {
  Simulator simulator(pool(R"(
      {at_s: 0.02, do: pool, change: remove, nodes: [server-3]},
      {at_s: 0.02, do: pool, change: drain, nodes: [server-1, server-2, server-3]})"));
  const RunFacts facts = simulator.finish();
  EXPECT_EQ(facts.counters.at("map_changes"), 0);
  EXPECT_EQ(facts.counters.at("map_changes_refused"), 2);
}

TEST(PoolEvents, BadOnesNameTheirFault) {
  for (const auto& bad : std::vector<std::pair<std::string, std::string>>{
           {"do: pool, nodes: [server-1]", "needs change"},
           {"do: pool, change: spare, nodes: [upper-0]", "only servers and sites"},
           {"do: pool, change: add, nodes: [site-0], force: true", "can be forced"},
           {"do: pool, change: add, nodes: [site-0], for_s: 1", "unknown key"},
           {"do: pool, change: spare, nodes: [site-0]", "must be 0"},
           {"do: cut_map, nodes: [switch]", "nothing to do"}}) {
    EXPECT_THAT([&] { pool("{at_s: 0.01, " + bad.first + "}"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(bad.second)));
  }
}

}  // namespace
}  // namespace ranpool::rig::sim
