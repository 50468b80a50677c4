#include <gtest/gtest.h>

#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

constexpr const char* kOfficeLosesAll =
    "{at_s: 0.01, do: reboot, node: upper-0, for_s: 0.06}, {at_s: 0.06, do: reboot, node: servers, for_s: "
    "0.005}";

void expect_all_delivered(const Report& report) {
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
  EXPECT_EQ(report.json["drained"], true);
}

TEST(ThirdCopy, TheRealDecoderPassesAgainWhatTookSeveralTransmissionsAndLostAcks) {
  const std::string events =
      std::string(kOfficeLosesAll) +
      ", {at_s: 0, do: fade, sites: 0, db: 5}, {at_s: 0, do: impair, loss: 0.05, for_s: 0.06}";
  const Report report = Simulator(one_site(events, {"simulation.phy=real", "spool.mb=off"})).check();
  expect_all_delivered(report);
  EXPECT_GT(report.json["uplink"]["first_try_bler"], 0.8);
  EXPECT_GT(report.json["counters"]["redecoded_blocks"], 20);
}

TEST(ThirdCopy, RecordsGetThroughALossyLinkAtTheSmallestMtu) {
  const std::string events =
      std::string(kOfficeLosesAll) + ", {at_s: 0.06, do: impair, loss: 0.1, jitter_us: 300, for_s: 0.2}";
  expect_all_delivered(Simulator(one_site(events, {"fronthaul.mtu=1280", "spool.mb=off"})).check());
}

TEST(ThirdCopy, AFullMemoryRefusesAndLosesNothing) {
  Simulator simulator(
      one_site(kOfficeLosesAll, {"radio.kept_mb=1", "traffic.uplink_load=0.9", "carrier.prbs=273"}));
  const Report report = simulator.check();
  expect_all_delivered(report);
  EXPECT_GT(report.json["counters"]["refused_kept"], 0);
  EXPECT_EQ(report.json["counters"]["attempts_not_kept"], 0);
}

TEST(Repair, EndsHoweverImpatientTheServersAre) {
  Simulator simulator(
      one_site("{at_s: 0, do: kill, node: upper-0, for_s: 0.7}, {at_s: 0.3, do: kill, node: server-0}, "
               "{at_s: 0.6, do: kill, node: server-1}",
               {"duration_s=0.75", "pool.servers=4", "pool.silence_us=10", "spool.mb=off",
                "planted_bug=no_third_copy"}));
  simulator.run_until(millis(299));
  ASSERT_GT(simulator.counter(kStandby, Counter::held_blocks), 500);
  expect_all_delivered(simulator.check());
}

}  // namespace
}  // namespace ranpool::rig::sim
