#include <fmt/format.h>
#include <gmock/gmock.h>

#include "rig/search/search.h"
#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

constexpr const char* kOutage = "{at_s: 0.01, do: kill, node: upper-0, for_s: 0.15}";
constexpr const char* kCut = "{at_s: 0.12, do: kill, node: servers, for_s: 0.02}";

// By default with no third copy, which would hide what the spool loses.
Report simulate(const std::vector<std::string>& events, const std::string& setting,
                const std::string& bug = "no_third_copy") {
  return Simulator(one_site(fmt::format("{}", fmt::join(events, ", ")),
                            {"duration_s=0.17", setting, "planted_bug=" + bug}))
      .check();
}

TEST(PowerCut, AllThatWasAcknowledgedBeforeTheBoundIsDelivered) {
  const std::vector<std::string> events = {kOutage, "{at_s: 0.07, do: pause, node: site-0, for_s: 0.07}",
                                           kCut};
  const Report report = simulate(events, "seed=1");
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.json["power_cuts"]["count"], 1);
  EXPECT_GT(report.json["counters"]["spool_restored_blocks"], 200);
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
  EXPECT_EQ(report.json["drained"], true);
  EXPECT_FALSE(simulate(events, "spool.mb=off").safe);
}

TEST(PowerCut, UnderTrafficTakesTheNewestAndTheVerdictSaysSo) {
  const Report report = simulate({kOutage, kCut}, "seed=1");
  EXPECT_EQ(report.json["promises"]["two_copies"], false);
  EXPECT_EQ(report.exit_status, 1);
  EXPECT_EQ(report.json["counters"]["spool_overdue_ns"], 0);
}

TEST(PowerCut, TheSpoolAloneKeepsAllButTheLast27Ms) {
  for (int seed = 1; seed <= 20; ++seed) {
    Simulator simulator(
        one_site(kOutage, {"duration_s=0.17", fmt::format("seed={}", seed), "planted_bug=no_third_copy"}));
    const Nanos cut = millis(60) + seed * micros(3137);
    simulator.at(cut, [&] {
      for (int index = 0; index < 3; ++index) simulator.kill(NodeId::server(index), cut + millis(10));
    });
    simulator.finish();
    std::map<UserId, Seq> cursors;
    for (const auto& block : recorded<history::Deliver>(simulator)) cursors[block.user] = block.seq + 1;
    int lost = 0;
    for (const auto& attempt : recorded<history::Attempt>(simulator)) {
      // Each user stops at its first lost block.
      if (attempt.end != history::End::kAcked || attempt.seq != cursors[attempt.user]) continue;
      EXPECT_LT(cut - attempt.t, millis(27)) << seed;
      ++lost;
    }
    EXPECT_GT(lost, 0) << seed;
  }
}

TEST(PowerCut, LosesNothingWithTheThirdCopyWhateverTheDisks) {
  for (const char* setting : {"seed=1", "spool.mb=off", "disk.delay_ms=200", "disk.errors=1"}) {
    const Report report = simulate({kOutage, kCut}, setting, "none");
    EXPECT_TRUE(report.safe) << setting << report.summary();
    EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]) << setting;
    EXPECT_GT(report.json["counters"]["redecoded_blocks"], 20) << setting;
  }
}

TEST(PowerCut, ABadDiskCostsTheBoundAndSaysSoButNoSlot) {
  for (const char* setting : {"disk.delay_ms=200", "disk.errors=1"}) {
    const Report outage = simulate({kOutage}, setting);
    EXPECT_TRUE(outage.safe) << setting;
    EXPECT_EQ(outage.json["uplink"]["missed"], 0) << setting;
    EXPECT_GT(outage.json["counters"]["spool_overdue_ns"], millis(100)) << setting;
    const Report cut = simulate({kOutage, kCut}, setting);
    EXPECT_EQ(cut.json["promises"]["two_copies"], false) << setting;
    EXPECT_EQ(cut.json["promises"]["in_order"], true) << setting;
  }
}

TEST(PowerCut, RestoredBlocksGetASecondCopy) {
  // Only the owner comes back, and later it goes for good.
  Simulator simulator(
      one_site("{at_s: 0, do: kill, node: upper-0, for_s: 0.2}", {"planted_bug=no_third_copy"}));
  simulator.run_until(millis(120));
  simulator.kill(kOwner, millis(125));
  simulator.kill(kStandby);
  simulator.kill(NodeId::server(2), millis(130));
  simulator.run_until(millis(180));
  EXPECT_GT(simulator.counter(kOwner, node::Counter::spool_restored_blocks), 100);
  EXPECT_EQ(simulator.counter(kOwner, node::Counter::single_copy_blocks), 0);
  simulator.kill(kOwner);
  const Report report = simulator.check();
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]) << report.summary();
}

TEST(PowerCut, RandomSchedulesLoseNothing) {
  search::Options options{.schedules = 20, .families = {search::Family::kFaults}, .power_cuts = true};
  const search::Result result = search::run(options);
  for (const search::Failure& failure : result.failures) ADD_FAILURE() << failure.details;
  EXPECT_GT(result.coverage.blocks_restored, 1000U);
}

}  // namespace
}  // namespace ranpool::rig::sim
