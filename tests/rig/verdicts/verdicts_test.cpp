// Whole simulated runs, whose verdict must lay the blame where it belongs.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "rig/sim/simulator.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

Report play(const std::vector<std::string>& overrides) {
  const Scenario scenario = parse_scenario(
      "{duration_s: 0.3, sites: 2, pool: {servers: 3, cores_per_server: 8}, simulation: {phy: modelled}}",
      overrides);
  return sim::Simulator(scenario).check();
}

double real(const Report& report, const char* direction, const char* key) {
  return report.json[direction][key];
}

TEST(Load, ThatWaitsForTheAirAloneIsNotHeldAgainstThePool) {
  for (int seed = 1; seed <= 6; ++seed) {
    const Report report =
        play({fmt::format("seed={}", seed), "carrier.tdd=DDDSU", "fronthaul={gbps: 1000, site_gbps: 400}",
              "traffic={uplink_load: 0.1, downlink_load: 0.4, burst_slots: 30}"});
    EXPECT_TRUE(report.held) << report.summary();
    EXPECT_GT(real(report, "uplink", "played_share"), 0.99) << seed;
    EXPECT_THAT(report.summary(), StartsWith("Simulated"));
  }
}

TEST(Load, IsThatWhichARestartedNodeDraws) {
  for (const auto& [node, direction] : {std::pair{"site-0", "uplink"}, {"upper-0", "downlink"}}) {
    for (int seed = 1; seed <= 6; ++seed) {
      const Report report =
          play({fmt::format("seed={}", seed), "sites=1",
                fmt::format("events=[{{at_s: 0.002, do: kill, node: {}, for_s: 0.0005}}]", node)});
      EXPECT_NEAR(real(report, direction, "played_share"), 1, 0.05) << node << " with seed " << seed;
    }
  }
}

TEST(Load, ThatThePoolHeldBackCountsAgainstIt) {
  // The last refuses nothing: its link only narrows each user's blocks.
  for (const std::vector<std::string>& pool :
       {std::vector<std::string>{"traffic.uplink_load=0.4", "pool.cores_per_server=1", "sites=4"},
        {"traffic.uplink_load=0.3", "fronthaul.site_gbps=0.5"},
        {"traffic={uplink_load: 0.3, downlink_load: 0}", "carrier.users=1", "harq.deadline_us=890",
         "carrier.antennas=4"}}) {
    const Report report = play(pool);
    EXPECT_LT(real(report, "uplink", "played_share"), 0.8) << report.summary();
    EXPECT_FALSE(report.held);
  }
}

TEST(Load, ThatTheAirCannotCarryEvenInTheMeanIsNotHeld) {
  const Report report = play({"duration_s=1", "sites=1", "carrier.prbs=51", "traffic.uplink_load=1"});
  EXPECT_EQ(report.json["uplink"]["refused"], 0);
  EXPECT_THAT(report.json["not_held_because"].dump(), HasSubstr("of the uplink load was played"));
}

TEST(Head, SaysWhatWasNotCarriedThoughEveryPromiseIsKept) {
  const Report report = play({"traffic.uplink_load=0.4", "pool.cores_per_server=1", "sites=4"});
  EXPECT_EQ(report.exit_status, 0);
  EXPECT_THAT(report.summary(),
              StartsWith(fmt::format("NOT CARRIED: {:.3g}% of the uplink's planned PRBs were refused",
                                     100 * real(report, "uplink", "refused_prb_share"))));
}

TEST(Downlink, IsBlankWhileItsUpperNodeHandsNothingIn) {
  const Report healthy = play({"pool.uppers=2"});
  ASSERT_EQ(healthy.json["downlink"]["blank"], 0);
  for (const auto& [event, share] : {std::pair{"at_s: 0.1, do: kill", 2.0 / 3},
                                     {"at_s: 0.1, do: kill, for_s: 0.1", 1.0 / 3},
                                     {"at_s: 0.1, do: reboot, for_s: 0.1", 1.0 / 3},
                                     {"at_s: 0.1, do: pause, for_s: 0.1", 1.0 / 3},
                                     {"at_s: 0, do: kill", 1.0}}) {
    const Report report = play({"pool.uppers=2", "simulation.shared_storage=false",
                                fmt::format("events=[{{{}, node: upper-0}}]", event)});
    const Report::Json& downlink = report.json["downlink"];
    EXPECT_NEAR(report.json["sites"][0]["downlink_blank_share"], share, 0.05) << event;
    EXPECT_EQ(report.json["sites"][1]["downlink_blank_share"], 0) << event;
    EXPECT_GT(downlink["unsubmitted"], 0) << event;
    EXPECT_EQ(downlink["blank_for"]["outage"], downlink["blank"]) << event;
    EXPECT_NEAR(real(report, "downlink", "slots_with_data") / real(healthy, "downlink", "slots_with_data"), 1,
                0.05)
        << event;
  }
}

TEST(Downlink, ThatAnUpperNodeHadNoDataForIsNotBlank) {
  // Blocks this small are widened, and later arrivals are dropped to pay for that.
  const Report report = play({"sites=1", "carriers_per_site=1", "carrier.prbs=24",
                              "traffic={small_share: 1, snr_db: -2, downlink_load: 0.02}"});
  EXPECT_GT(report.json["downlink"]["slots_with_data"], 20);
  EXPECT_EQ(report.json["downlink"]["blank"], 0);
}

/// One server of four is cut off for a tenth of the time, in moments too short to be taken for its death.
Report with_a_lossy_server() {
  std::string events;
  for (double at = 0.02; at < 0.2; at += 0.00073)
    events += fmt::format("{{at_s: {:.5f}, do: partition, nodes: [server-3], for_s: 0.00007}},", at);
  return play({"seed=4102", "duration_s=0.2", "sites=24", "pool={servers: 4, uppers: 2}", "fronthaul.gbps=20",
               "events=[" + events + "]"});
}

TEST(LossyServer, ExcusesNoLateness) {
  const Report report = with_a_lossy_server();
  EXPECT_TRUE(report.safe);
  EXPECT_EQ(report.json["lateness_excused"], report.exit_status == 0 && !report.on_time);
  EXPECT_EQ(report.exit_status, real(report, "uplink", "on_time_share") < 0.995 ? 1 : 0);
}

TEST(LossyServer, IsLeftByItsSites) {
  const Report report = with_a_lossy_server();
  ASSERT_GT(report.json["uplink"]["slots_admitted"], 10'000);
  EXPECT_EQ(report.exit_status, 0);
  EXPECT_GE(real(report, "uplink", "on_time_share"), 0.995);
}

TEST(Trace, OfThe64QamTableIsPlayedAtItsRateAndTheReportSaysHow) {
  const TempDir folder;
  std::string csv = "slot,site,carrier,rnti,prbs,mcs,mcs_table,new_data,direction\n";
  for (int slot = 0; slot < 200; slot += 2) {
    csv += fmt::format("{0},0,0,0x4a17,100,{1},qam64,1,UL\n{0},0,0,0x4a17,100,9,qam64,1,DL\n", slot,
                       slot % 10 == 0 ? 10 : 28);
  }
  csv += "201,0,0,0x4a17,100,28,qam64,0,UL\n9000,0,0,0x4a17,100,28,qam64,1,UL\n";
  const Report report =
      play({"traffic.trace=" + folder.write("load.csv", csv).string(), "traffic.snr_db=40"});
  // By TS 38.214 5.1.3.2, 80 blocks of 79,896 bits and 20 of 18,960.
  EXPECT_NEAR(real(report, "uplink", "delivered_mbps"), (80 * 79'896 + 20 * 18'960) / 0.3e6, 0.2);
  for (const char* words : {"100 downlink rows", "1 retransmissions", "1 rows from duration_s on"})
    EXPECT_THAT(report.summary(), HasSubstr(words));
}

}  // namespace
}  // namespace ranpool::rig
