// Fading and several antennas on a whole pool.

#include <gtest/gtest.h>

#include "base/error.h"
#include "rig/sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

Report play(const std::string& events, const std::vector<std::string>& overrides) {
  const std::string network = R"(
sites: 3
duration_s: 0.1
carriers_per_site: 2
carrier: {prbs: 51, users: 32, antennas: 4}
channel: {model: tdlb100, doppler_hz: 100, offset_hz: 200, delay_ns: 300}
pool: {servers: 3, cores_per_server: 4}
traffic: {uplink_load: 0.2, small_share: 0.6, snr_db: [8, 24]}
simulation: {phy: real}
)";
  return Simulator(parse_scenario(network + "events: [" + events + "]", overrides)).check();
}

TEST(Antennas, TheChoiceOfMcsMeetsTheTargetAndTheLinkCarriesEveryStream) {
  for (const char* phy : {"simulation.phy=real", "simulation.phy=modelled"}) {
    std::vector<double> gbps;
    std::vector<double> mbps;
    for (const char* receiver :
         {"carrier.antennas=1", "carrier.antennas=2", "carrier.antennas=4", "radio.combining=radio"}) {
      const Report report = play("", {phy, receiver});
      EXPECT_TRUE(report.safe && report.on_time) << report.summary();
      EXPECT_EQ(report.json["uplink"]["missed"], 0);
      EXPECT_NEAR(report.json["uplink"]["first_try_bler"].get<double>(), 0.1, 0.03)
          << phy << ", " << receiver;
      gbps.push_back(report.json["fronthaul"]["uplink_gbps"]);
      mbps.push_back(report.json["uplink"]["delivered_mbps"]);
    }
    EXPECT_GT(gbps[2], 2.5 * gbps[3]);
    EXPECT_GT(gbps[1], 1.5 * gbps[0]);
    EXPECT_GT(mbps[1], 1.3 * mbps[0]);
    EXPECT_GT(mbps[2], 1.15 * mbps[1]);
    EXPECT_NEAR(mbps[3] / mbps[2], 1, 0.07);
  }
}

TEST(Antennas, EveryStreamsSoftStateSurvivesATakeover) {
  const Report report =
      play("{at_s: 0.05, do: kill, node: busiest}", {"traffic.target_bler=0.5", "fronthaul.mtu=1500"});
  EXPECT_TRUE(report.safe) << report.summary();
  const auto& failover = report.json["failovers"][0];
  EXPECT_GE(failover["soft_buffers"], 5);
  EXPECT_EQ(failover["soft_buffers_kept"], failover["soft_buffers"]);
}

TEST(Antennas, TheRadioUnitsCopyDecodesAgainAfterEveryServerIsLost) {
  const Report report = play(
      "{at_s: 0.05, do: reboot, node: server-0, for_s: 0.005},"
      "{at_s: 0.05, do: reboot, node: server-1, for_s: 0.005}, {at_s: 0.05, do: reboot, node: server-2, "
      "for_s: 0.005},"
      "{at_s: 0.04, do: partition, nodes: [upper-0], for_s: 0.02}",
      {});
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
}

TEST(Antennas, ThreeAreRefused) { EXPECT_THROW(parse_scenario("carrier: {antennas: 3}"), InputError); }

}  // namespace
}  // namespace ranpool::rig::sim
