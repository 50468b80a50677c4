// Whole simulated runs in which one server is sick, or only seems so.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "protocol/placement.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig {
namespace {

using node::Counter;

constexpr int kSites = 8;

class SickServer : public testing::Test {
 protected:
  void start(const std::string& events) {
    const Scenario scenario =
        parse_scenario(fmt::format("{{duration_s: 0.4, sites: {}, pool: {{servers: 4, cores_per_server: 2}}, "
                                   "fronthaul: {{gbps: 12}}, simulation: {{phy: modelled}}, events: [{}]}}",
                                   kSites, events));
    settings = scenario.settings;
    pool = std::make_unique<sim::Simulator>(scenario);
    pool->run_until(millis(50));
  }
  void stall_for_50_ms(int period_us, std::string events = "") {
    for (int at_us = 50'000; at_us < 100'000; at_us += period_us)
      events += fmt::format("{{at_s: {}, do: pause, node: server-2, for_s: {:.5f}}},", at_us / 1e6,
                            0.7e-6 * period_us);
    start(events);
    pool->run_until(millis(100));
  }
  std::int64_t at_sites(Counter counter) const {
    std::int64_t sum = 0;
    for (int site = 0; site < kSites; ++site) sum += pool->counter(NodeId::site(site), counter);
    return sum;
  }
  void expect_named_by_its_sites(NodeId server) const {
    EXPECT_GT(at_sites(Counter::sick_server), 0);
    const protocol::Placement placement(settings);
    for (int site = 0; site < kSites; ++site) {
      const std::int64_t named = pool->counter(NodeId::site(site), Counter::sick_server);
      if (named == 0 && placement.pair(site).owner != server) continue;
      EXPECT_EQ(named, server.index() + 1) << "site-" << site;
    }
  }
  void expect_named_by_all_that_it_serves(NodeId server) const {
    const protocol::Placement placement(settings);
    for (int site = 0; site < kSites; ++site) {
      if (!placement.pair(site).has(server)) continue;
      EXPECT_EQ(pool->counter(NodeId::site(site), Counter::sick_server), server.index() + 1)
          << "site-" << site;
    }
  }

  protocol::Settings settings;
  std::unique_ptr<sim::Simulator> pool;
};

TEST_F(SickServer, ThatLosesATenthIsNamedWithin50MsAndTakenBackOnlyOnceItIsWell) {
  start("{at_s: 0.05, do: impair, nodes: [server-1], loss: 0.1, for_s: 0.08}");
  pool->run_until(millis(100));
  expect_named_by_its_sites(NodeId::server(1));
  pool->run_until(millis(140));
  const std::int64_t changes = at_sites(Counter::pair_changes);
  pool->run_until(millis(350));
  EXPECT_EQ(at_sites(Counter::sick_server), 0);
  EXPECT_GT(at_sites(Counter::pair_changes), changes);

  start("{at_s: 0.05, do: impair, nodes: [server-1], loss: 0.1}");
  for (Nanos time = millis(100); time < millis(400); time += millis(5)) {
    pool->run_until(time);
    expect_named_by_its_sites(NodeId::server(1));
  }
}

TEST_F(SickServer, ThatStallsMostOfTheTimeIsNamedWithin50Ms) {
  for (const int period_us : {1100, 3000}) {
    stall_for_50_ms(period_us);
    expect_named_by_its_sites(NodeId::server(2));
  }
}

// No echo is missing then. The sites that it owns notice that their standby keeps sending the downlink.
TEST_F(SickServer, ThatStallsInStepWithTheEchoesIsNamedBySomeSiteAndMakesNoneLate) {
  stall_for_50_ms(1000);
  EXPECT_GT(at_sites(Counter::servers_found_sick), 0);
  expect_named_by_its_sites(NodeId::server(2));
  EXPECT_EQ(at_sites(Counter::sick_server), 3 * at_sites(Counter::servers_found_sick));
  EXPECT_EQ(at_sites(Counter::missed), 0);
  EXPECT_EQ(at_sites(Counter::refused_for_no_answer), 0);
}

TEST_F(SickServer, ThatLosesPacketsOnlyToOtherServersIsNamed) {
  start("{at_s: 0.05, do: impair, nodes: [server-2], links: pool, loss: 0.2}");
  pool->run_until(millis(150));
  EXPECT_GT(at_sites(Counter::servers_found_sick), 0);
  expect_named_by_its_sites(NodeId::server(2));

  start("{at_s: 0.05, do: impair, nodes: [server-2], links: pool, loss: 0.1, for_s: 0.1}");
  pool->run_until(millis(150));
  expect_named_by_its_sites(NodeId::server(2));
  pool->run_until(millis(400));
  EXPECT_EQ(at_sites(Counter::sick_server), 0);
}

TEST_F(SickServer, ThatStallsInAnOverloadIsNamedWithin50Ms) {
  for (const int period_us : {1000, 1100, 3000}) {
    stall_for_50_ms(period_us, "{at_s: 0.03, do: surge, uplink_load: 1, downlink_load: 1},");
    ASSERT_GT(at_sites(Counter::refused_for_cores), 0);
    expect_named_by_all_that_it_serves(NodeId::server(2));
  }
}

TEST_F(SickServer, ThatStallsInStepWithTheEchoesIsNamedByAllThatItServes) {
  stall_for_50_ms(1000);
  expect_named_by_all_that_it_serves(NodeId::server(2));
}

TEST_F(SickServer, IsNotOneThatStalledOnce) {
  for (const char* length : {"0.001", "0.003", "0.03"}) {
    start(fmt::format("{{at_s: 0.05, do: pause, node: server-2, for_s: {}}}", length));
    pool->run_until(millis(200));
    EXPECT_EQ(at_sites(Counter::servers_found_sick), 0) << length;
  }
}

TEST_F(SickServer, IsNobodyUnderAFaultThatAllShare) {
  for (const char* fault :
       {"impair, loss: 0.01, links: all", "impair, loss: 0.05", "impair, jitter_us: 400",
        "impair, nodes: [site-1], loss: 0.1", "surge, uplink_load: 1, downlink_load: 1"}) {
    start(fmt::format("{{at_s: 0.05, do: {}}}", fault));
    const std::int64_t changes = at_sites(Counter::pair_changes);
    pool->run_until(millis(300));
    EXPECT_EQ(at_sites(Counter::servers_found_sick), 0) << fault;
    EXPECT_EQ(at_sites(Counter::pair_changes), changes) << fault;
  }
}

}  // namespace
}  // namespace ranpool::rig
