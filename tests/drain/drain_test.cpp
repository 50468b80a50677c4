#include <fmt/format.h>
#include <gtest/gtest.h>

#include "rig/sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

constexpr NodeId kFirst = NodeId::server(0);
constexpr NodeId kSecond = NodeId::server(1);
constexpr Nanos kOrdered = millis(20);
constexpr const char* kUpperAway = "{at_s: 0, do: kill, node: upper-0}";

/// Site 0 starts with server-0 as its owner and server-1 as its standby. There is no spool and no third copy,
/// since either could hide a failed handover.
Scenario pool(int servers, const std::string& events = "", const std::vector<std::string>& overrides = {}) {
  return parse_scenario(fmt::format(R"(
sites: 1
duration_s: 0.12
carriers_per_site: 2
carrier: {{prbs: 51, users: 16}}
pool: {{servers: {}, cores_per_server: 3}}
traffic: {{uplink_load: 0.3, target_bler: 0.3}}
spool: {{mb: off}}
planted_bug: no_third_copy
simulation: {{phy: modelled}}
events: [{}])",
                                    servers, events),
                        overrides);
}

void order_out(Simulator& simulator, NodeId node) {
  simulator.run_until(kOrdered);
  simulator.duty(node).set_leaving(true);
}

/// To the microsecond, so that a test can strike at the worst moment.
bool run_until_left(Simulator& simulator, NodeId node) {
  while (!simulator.duty(node).has_left() && simulator.now() < millis(100)) {
    simulator.run_until(simulator.now() + micros(1));
  }
  return simulator.duty(node).has_left();
}

void expect_unnoticed(const Report& report) {
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.stuck_users, 0);
  EXPECT_EQ(report.json["uplink"]["missed"], 0);
  EXPECT_EQ(report.json["uplink"]["refused"], 0);
  EXPECT_EQ(report.json["downlink"]["blank"], 0);
}

void expect_every_retry_had_its_soft_state(const Simulator& simulator) {
  int retries = 0;
  for (const history::Stream& stream : simulator.streams()) {
    stream.for_each([&](const auto& event, Bytes /*record*/) {
      if constexpr (std::is_base_of_v<history::Combine, std::decay_t<decltype(event)>>) {
        ++retries;
        EXPECT_EQ(event.held, event.wanted) << "in slot " << event.slot;
      }
    });
  }
  EXPECT_GT(retries, 50);
}

TEST(Drain, ARollingRestartUnderLoadMissesNoSlot) {
  Simulator simulator(load_scenario(RANPOOL_SOURCE_DIR "/scenarios/rolling-restart.yaml", {}));
  const RunFacts facts = simulator.finish();
  EXPECT_EQ(facts.counters.at("drains_completed"), simulator.scenario().settings.servers);
  expect_unnoticed(check_run(simulator.scenario(), facts, simulator.streams(), 1));
  expect_every_retry_had_its_soft_state(simulator);
}

TEST(Drain, BothServersOfAPairCanLeaveAtOnce) {
  Simulator simulator(pool(4));
  for (const NodeId server : {kFirst, kSecond}) order_out(simulator, server);
  for (const NodeId server : {kFirst, kSecond}) {
    ASSERT_TRUE(run_until_left(simulator, server));
    EXPECT_EQ(simulator.counter(server, Counter::out_of_service), 1);
    simulator.kill(server);
  }
  expect_unnoticed(simulator.check());
  expect_every_retry_had_its_soft_state(simulator);
}

TEST(Drain, TheLastTwoServersKeepWorking) {
  Simulator simulator(pool(2));
  order_out(simulator, kFirst);
  EXPECT_FALSE(run_until_left(simulator, kFirst));
  EXPECT_EQ(simulator.counter(kFirst, Counter::draining), 1);
  expect_unnoticed(simulator.check());
}

TEST(Drain, AServerThatHasLeftIsSilentAndReturnsWithoutARestart) {
  Simulator simulator(pool(3));
  order_out(simulator, kFirst);
  ASSERT_TRUE(run_until_left(simulator, kFirst));
  const std::int64_t sent = simulator.counter(kFirst, Counter::datagrams_out);
  const std::int64_t decoded = simulator.counter(kFirst, Counter::code_blocks_decoded);
  simulator.run_until(millis(60));
  EXPECT_EQ(simulator.counter(kFirst, Counter::datagrams_out), sent);
  EXPECT_EQ(simulator.counter(kFirst, Counter::mismatched_datagrams), 0);
  simulator.duty(kFirst).set_leaving(false);
  expect_unnoticed(simulator.check());
  EXPECT_GT(simulator.counter(kFirst, Counter::code_blocks_decoded), decoded);
}

bool survives_a_crash_just_after_leaving(const std::vector<std::string>& overrides) {
  Simulator simulator(pool(4, kUpperAway, overrides));
  order_out(simulator, kFirst);
  EXPECT_TRUE(run_until_left(simulator, kFirst));
  simulator.kill(kFirst);
  simulator.kill(kSecond);
  return simulator.check().safe;
}

TEST(Drain, TwoOthersHoldEveryBlockAtTheMomentOfLeaving) {
  EXPECT_TRUE(survives_a_crash_just_after_leaving({}));
  EXPECT_FALSE(survives_a_crash_just_after_leaving({"planted_bug=leave_at_once"}));
}

TEST(Drain, TwoServersThatLeaveTogetherDoNotCountOnEachOther) {
  for (const int victim : {2, 3}) {
    Simulator simulator(pool(5, kUpperAway));
    for (const NodeId server : {kFirst, kSecond}) order_out(simulator, server);
    ASSERT_TRUE(run_until_left(simulator, kFirst) && run_until_left(simulator, kSecond));
    for (const NodeId server : {kFirst, kSecond, NodeId::server(victim)}) simulator.kill(server);
    EXPECT_TRUE(simulator.check().safe) << "server-" << victim;
  }
}

TEST(Drain, ACrashOfAnyServerAtAnyStepLosesNothing) {
  for (int victim = 0; victim < 3; ++victim) {
    for (Nanos after = 0; after < millis(22); after += micros(730)) {
      Simulator simulator(pool(4, kUpperAway, {"duration_s=0.06"}));
      simulator.at(kOrdered, [&] { simulator.drain(kFirst, millis(55)); });
      simulator.at(kOrdered + after, [&] { simulator.kill(NodeId::server(victim)); });
      const Report report = simulator.check();
      EXPECT_TRUE(report.safe && report.stuck_users == 0)
          << "server-" << victim << " after " << after << " ns";
    }
  }
}

TEST(SiteDrain, ASiteLeavesOnceTheApplicationHasAllThatItBegan) {
  const NodeId site = NodeId::site(0);
  const NodeId upper = NodeId::upper(0);
  Simulator simulator(pool(3, "{at_s: 0.015, do: kill, node: upper-0, for_s: 0.04}"));
  simulator.run_until(kOrdered);
  simulator.edit_map(
      [&](membership::PoolMap& pool_map) { pool_map.set(site, membership::State::kDraining); });
  ASSERT_TRUE(run_until_left(simulator, site));
  EXPECT_GT(simulator.now(), millis(55));
  const std::int64_t acked = simulator.counter(site, Counter::acked);
  EXPECT_EQ(simulator.counter(upper, Counter::delivered), acked);

  const std::int64_t aired = simulator.counter(site, Counter::slots_aired);
  simulator.run_until(millis(90));
  EXPECT_EQ(simulator.counter(site, Counter::acked), acked);
  EXPECT_EQ(simulator.counter(site, Counter::slots_aired), aired);

  simulator.edit_map([&](membership::PoolMap& pool_map) { pool_map.set(site, membership::State::kIn); });
  EXPECT_TRUE(simulator.check().safe);
  EXPECT_GT(simulator.counter(site, Counter::acked), acked);
  EXPECT_GT(simulator.counter(site, Counter::slots_aired), aired);
  EXPECT_EQ(simulator.counter(site, Counter::bad_messages), 0);
}

}  // namespace
}  // namespace ranpool::rig::sim
