#include <gtest/gtest.h>

#include "rig/sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

Scenario twelve_sites(const std::string& events, const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
sites: 12
duration_s: 0.08
carriers_per_site: 2
carrier: {prbs: 51, users: 8}
pool: {servers: 3, cores_per_server: 4}
traffic: {uplink_load: 0.2}
simulation: {phy: modelled}
events: [)" + events + "]",
                        overrides);
}

class Shards : public testing::TestWithParam<int> {
 protected:
  static std::string shards() { return "pool.shards=" + std::to_string(GetParam()); }
};

TEST_P(Shards, ACrashIsTakenOverInTime) {
  const Report report =
      Simulator(twelve_sites("{at_s: 0.0402, do: kill, node: busiest}", {shards()})).check();
  EXPECT_TRUE(report.safe);
  const auto& failover = report.json["failovers"].at(0);
  EXPECT_GT(failover["in_flight_blocks"], 0);
  EXPECT_EQ(failover["on_time_blocks"], failover["in_flight_blocks"]);
  EXPECT_LE(failover["reassign_us"], 300);
  EXPECT_EQ(report.json["uplink"]["missed"], 0);
}

TEST_P(Shards, AllComeBackFromOneSpoolAfterAPowerCut) {
  const Report report = Simulator(twelve_sites("{at_s: 0.01, do: kill, node: upper-0, for_s: 0.2}, {at_s: "
                                               "0.08, do: kill, node: servers, for_s: 0.01}",
                                               {shards(), "planted_bug=no_third_copy", "spool.after_ms=0"}))
                            .check();
  EXPECT_GT(report.json["counters"]["spool_restored_blocks"], report.json["uplink"]["acked"].get<int>());
  EXPECT_EQ(report.json["counters"]["spool_foreign_files"], 0);
}

TEST_P(Shards, AServerLeavesOnlyOnceAllHaveHandedOver) {
  const Report report = Simulator(twelve_sites("{at_s: 0.01, do: kill, node: upper-0, for_s: 0.15}, "
                                               "{at_s: 0.02, do: drain, node: server-0, for_s: 0.1}",
                                               {shards(), "spool.mb=off"}))
                            .check();
  EXPECT_TRUE(report.safe);
  EXPECT_EQ(report.json["uplink"]["missed"], 0);

  // With no spool and no third copy, a partner's crash at the moment of leaving shows what was not handed
  // over.
  const auto survives = [](const std::string& bug, int partner) {
    Simulator simulator(
        twelve_sites("{at_s: 0.01, do: kill, node: upper-0, for_s: 0.15}",
                     {shards(), "pool.servers=4", "duration_s=0.04", "spool.mb=off", "planted_bug=" + bug}));
    const NodeId leaver = NodeId::server(0);
    simulator.run_until(millis(30));
    simulator.duty(leaver).set_leaving(true);
    while (!simulator.duty(leaver).has_left() && simulator.now() < millis(150))
      simulator.run_until(simulator.now() + micros(1));
    EXPECT_TRUE(simulator.duty(leaver).has_left());
    for (const NodeId victim : {leaver, NodeId::server(partner)}) simulator.kill(victim);
    return simulator.check().safe;
  };
  for (const int partner : {1, 2, 3}) EXPECT_TRUE(survives("no_third_copy", partner)) << partner;
  EXPECT_FALSE(survives("leave_at_once", 1));
}

INSTANTIATE_TEST_SUITE_P(, Shards, testing::Values(1, 3, 8), testing::PrintToStringParamName());

TEST(Heartbeats, AShardThatIsFloodedDoesNotHoldThemUp) {
  std::int64_t suspicions = 0;
  for (int seed = 1; seed <= 10; ++seed) {
    Simulator simulator(
        twelve_sites("{at_s: 0.01, do: surge, uplink_load: 1, downlink_load: 1}",
                     {"pool.shards=1", "pool.policy=fifo", "carrier.prbs=273", "fronthaul.mtu=1500",
                      "duration_s=0.03", "seed=" + std::to_string(seed)}));
    simulator.run_until(millis(30));
    for (int index = 0; index < 3; ++index) {
      EXPECT_GT(simulator.counter(NodeId::server(index), Counter::rx_on_time), 1000);
      // A sender's own cores may hold a heartbeat up once in a while.
      EXPECT_LE(simulator.counter(NodeId::server(index), Counter::suspicions), 1) << seed;
      suspicions += simulator.counter(NodeId::server(index), Counter::suspicions);
    }
    EXPECT_GT(simulator.counter(NodeId::site(0), Counter::missed), 0) << "the shard was not flooded";
  }
  EXPECT_LE(suspicions, 3);
}

TEST(Datagrams, ASiteGetsFewerThanThreeASlot) {
  Simulator simulator(twelve_sites(""));
  int count = 0;
  simulator.set_tap([&](const Packet& packet, const Delivery& delivery) {
    const bool in_traffic = simulator.now() >= 0 && simulator.now() < millis(80);
    count += in_traffic && delivery.to == NodeId::site(0) && packet.envelope.from.kind() == NodeKind::kServer
                 ? 1
                 : 0;
  });
  EXPECT_TRUE(simulator.check().on_time);
  EXPECT_LT(count, 3 * slot_at(millis(80)));
}

}  // namespace
}  // namespace ranpool::rig::sim
