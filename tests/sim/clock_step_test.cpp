#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/clock_check.h"
#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;
using Names = std::vector<std::string>;

constexpr Nanos kBackWithin = millis(150);
constexpr Nanos kMeasured = millis(100);
constexpr std::int64_t kSecondUs = 1'000'000;
constexpr std::int64_t kHourUs = 3600 * kSecondUs;

/// One site, which its servers must follow, or several, which outvote it.
struct Pool {
  explicit Pool(int its_sites) : sites(its_sites) {
    for (int site = 0; site < sites; ++site) all.push_back(NodeId::site(site).name());
    all.insert(all.end(), office.begin(), office.end());
  }

  void clock(const Names& nodes, double at, std::int64_t offset_us, double lasts = 0) {
    for (const std::string& node : nodes)
      add(fmt::format("clock, node: {}, offset_us: {}", node, offset_us), at, lasts);
  }
  void stop(const std::string& how, const Names& nodes, double at, double lasts) {
    for (const std::string& node : nodes) add(fmt::format("{}, node: {}", how, node), at, lasts);
  }
  void add(const std::string& what, double at, double lasts) {
    events +=
        fmt::format("{{at_s: {}, do: {}{}}},", at, what, lasts > 0 ? fmt::format(", for_s: {}", lasts) : "");
  }
  Scenario scenario(Nanos duration) const {
    return parse_scenario(fmt::format(
        "{{duration_s: {}, sites: {}, carriers_per_site: 1, carrier: {{prbs: 51, users: 8}}, "
        "pool: {{servers: 3, cores_per_server: 2}}, simulation: {{phy: modelled}}, "
        "traffic: {{uplink_load: 0.1, downlink_load: 0.1, small_share: 1, site_skew: 0}}, events: [{}]}}",
        static_cast<double>(duration) / 1e9, sites, events));
  }

  int sites;
  Names office = {"server-0", "server-1", "server-2", "upper-0"};
  Names all;
  std::string events;
  Nanos may_move = 0;  ///< how far from its hosts, which end up right, the pool may settle
};

/// What each site has had acknowledged and has aired, each server has decoded, and the application has got.
std::vector<std::int64_t> work_between(Simulator& simulator, Nanos from, Nanos to) {
  const auto work_by = [&](Nanos time) {
    simulator.run_until(time);
    std::vector<std::int64_t> work = {simulator.counter(NodeId::upper(0), Counter::delivered)};
    for (int site = 0; site < simulator.scenario().settings.sites; ++site) {
      for (const Counter counter : {Counter::acked, Counter::slots_aired})
        work.push_back(simulator.counter(NodeId::site(site), counter));
    }
    for (int server = 0; server < simulator.scenario().settings.servers; ++server)
      work.push_back(simulator.counter(NodeId::server(server), Counter::code_blocks_decoded));
    return work;
  };
  const std::vector<std::int64_t> before = work_by(from);
  std::vector<std::int64_t> work = work_by(to);
  std::ranges::transform(work, before, work.begin(), std::minus{});
  return work;
}

/// From `from` on, every node does nine tenths of what it does with no events, and no promise but 5 breaks.
void expect_usual_rate(const Pool& pool, Nanos from, const std::function<void(Simulator&)>& more = {}) {
  SCOPED_TRACE(pool.events);
  // A single site can lead the pool's time ahead, and traffic ends by that.
  const Nanos duration = from + 2 * kMeasured + pool.may_move;
  Simulator quiet(Pool(pool.sites).scenario(duration));
  Simulator simulator(pool.scenario(duration));
  simulator.run_until(from);
  // The traffic is that of the pool's time.
  const Nanos same = from + std::clamp(simulator.counter(kSite, Counter::clock_correction_ns), -pool.may_move,
                                       pool.may_move);
  const std::vector<std::int64_t> usual = work_between(quiet, same, same + kMeasured);
  const std::vector<std::int64_t> work = work_between(simulator, from, from + kMeasured);
  for (std::size_t index = 0; index < work.size(); ++index)
    EXPECT_GE(work[index], usual[index] * 9 / 10) << index;
  if (more) more(simulator);
  const Report report = simulator.check();
  EXPECT_TRUE(report.safe && report.stuck_users == 0) << report.summary();
}

void expect_to_be_at_true_time(Simulator& simulator, const Names& nodes) {
  for (const std::string& node : nodes)
    EXPECT_EQ(simulator.counter(NodeId::parse(node).value(), Counter::clock_correction_ns), 0) << node;
}

class SteppedHost : public testing::TestWithParam<std::tuple<int, std::int64_t>> {
 protected:
  static void for_each_node(const std::function<void(Pool&, const Names&)>& test) {
    for (const char* node : {"site-0", "server-0", "upper-0"}) {
      Pool pool(std::get<0>(GetParam()));
      test(pool, {node});
    }
  }
  const std::int64_t step = std::get<1>(GetParam());
  const bool is_far = micros(std::abs(step)) > protocol::ClockCheck::kNear;
};

TEST_P(SteppedHost, IsCountedAndCostsLittleOnceItIsRightAgain) {
  for (const double lasts : {0.002, 0.06}) {
    for_each_node([&](Pool& pool, const Names& node) {
      pool.clock(node, 0.02, step, lasts);
      pool.add("replay, age_s: 0.019", 0.02, 0.1);
      expect_usual_rate(pool, millis(20) + std::llround(lasts * 1e9) + kBackWithin,
                        [&](Simulator& simulator) {
                          const NodeId id = NodeId::parse(node[0]).value();
                          EXPECT_EQ(simulator.counter(id, Counter::clock_steps), 2);
                          EXPECT_EQ(simulator.counter(id, Counter::clock_step_ns), -micros(step));
                          expect_to_be_at_true_time(simulator, {"site-0"});
                        });
    });
  }
}

TEST_P(SteppedHost, MayRestartOrRebootWhileItIsWrong) {
  for (const char* how : {"kill", "reboot"}) {
    for_each_node([&](Pool& pool, const Names& node) {
      pool.stop(how, node, 0.03, 0.01);
      pool.clock(node, 0.035, step, is_far ? 0 : 0.045);
      pool.add("replay, age_s: 0.03", 0.03, 0.1);
      expect_usual_rate(pool, is_far ? millis(80) : millis(80) + kBackWithin);
    });
  }
}

TEST_P(SteppedHost, DoesNotDecideTheTimeAfterAPowerCut) {
  for_each_node([&](Pool& pool, const Names& node) {
    // With no ACK in the last moments, the spools have all that is not delivered.
    pool.add("impair, loss: 1", 0.02, 0.06);
    pool.stop("reboot", pool.all, 0.07, 0.02);
    pool.clock(node, 0.08, step, 0.04);
    Simulator simulator(pool.scenario(millis(400)));
    Simulator quiet(Pool(pool.sites).scenario(millis(400)));
    const Nanos from = millis(120) + kBackWithin;
    const auto work = work_between(simulator, from, from + kMeasured);
    const auto usual = work_between(quiet, from, from + kMeasured);
    for (std::size_t index = 0; index < work.size(); ++index)
      EXPECT_GE(work[index], usual[index] * 9 / 10) << node[0] << index;
    expect_to_be_at_true_time(simulator, {"site-0"});
    const Report report = simulator.check();
    EXPECT_EQ(report.json["promises"]["downlink"], true) << report.summary();
    EXPECT_EQ(report.json["uplink"]["lost"], 0) << report.summary();
  });
}

INSTANTIATE_TEST_SUITE_P(Clocks, SteppedHost,
                         testing::Combine(testing::Values(1, 5),
                                          testing::Values(1000, -1000, 19'000, -19'000, 21'000, -21'000,
                                                          37 * kSecondUs + 123, -kSecondUs, 5 * kHourUs,
                                                          -5 * kHourUs)));

class AllHosts : public testing::TestWithParam<int> {
 protected:
  Pool pool{GetParam()};
};

TEST_P(AllHosts, RunThroughALeapSecondAsIfThereWereNone) {
  double at = 0.02;
  for (const std::string& node : pool.all) pool.clock({node}, at += 0.003, -kSecondUs);
  expect_usual_rate(pool, millis(20), [&](Simulator& simulator) {
    for (const std::string& name : pool.all) {
      const NodeId node = NodeId::parse(name).value();
      EXPECT_EQ(simulator.counter(node, Counter::clock_steps), 1);
      EXPECT_EQ(simulator.counter(node, Counter::missed), 0);
      EXPECT_EQ(simulator.counter(node, Counter::refused_for_no_answer), 0);
      EXPECT_EQ(simulator.counter(node, Counter::clock_correction_ns), millis(1000));
      EXPECT_LT(std::abs(simulator.counter(node, Counter::clock_offset_ns)), micros(100));
    }
  });
}

TEST_P(AllHosts, KeepThePoolsTimeThroughRestartsAfterALeapSecond) {
  pool.clock(pool.all, 0.02, -kSecondUs);
  pool.stop("kill", pool.all, 0.03, 0.01);
  pool.stop("reboot", pool.office, 0.08, 0.01);
  pool.stop("reboot", {"site-0"}, 0.2, 0.01);
  expect_usual_rate(pool, millis(210) + kBackWithin);
}

TEST_P(AllHosts, AreNotFollowedIntoASpike) {
  pool.clock(pool.all, 0.02, 8'590'000, 0.3);
  expect_usual_rate(pool, millis(270),
                    [&](Simulator& simulator) { expect_to_be_at_true_time(simulator, pool.all); });
}

TEST_P(AllHosts, AirOnWhileSmallStepsFollowALargeOne) {
  for (const double every : {0.0005, 0.001}) {
    Pool stepped(GetParam());
    stepped.clock(stepped.all, 0.02, 50'000);
    for (int count = 1; count * every < 0.11; ++count) stepped.clock(stepped.all, 0.02 + count * every, 5);
    expect_usual_rate(stepped, millis(30));
  }
}

TEST_P(AllHosts, AreFollowedOnceTheyHaveLongAgreedOnALaterTime) {
  pool.clock(pool.all, 0.02, 100'000);
  const Nanos from = millis(20) + protocol::ClockCheck::kPatience + kBackWithin;
  Simulator simulator(pool.scenario(from + 3 * kMeasured));
  const auto usual = work_between(simulator, millis(100), millis(100) + kMeasured);
  const auto work = work_between(simulator, from, from + kMeasured);
  for (std::size_t index = 0; index < work.size(); ++index)
    EXPECT_GE(work[index], usual[index] * 8 / 10) << index;
  expect_to_be_at_true_time(simulator, pool.all);
  EXPECT_TRUE(simulator.check().safe);
}

TEST_P(AllHosts, OutvoteOneThatWalksAwayInSmallSteps) {
  for (const char* node : {"site-0", "server-0", "upper-0"}) {
    for (const int step : {9000, -9000}) {
      Pool walked(GetParam());
      for (int count = 0; count < 8; ++count)
        walked.clock({node}, 0.02 + 0.01 * count, step, 0.1 - 0.01 * count);
      expect_usual_rate(walked, millis(120) + kBackWithin);
    }
  }
}

/// The others start without it, at a time of their own. With no ACK in the last moments, nothing is lost.
void spare_only(Pool& pool, const std::string& spared, double at) {
  Names others = pool.all;
  std::erase(others, spared);
  pool.add("impair, loss: 1", at - 0.05, 0.06);
  pool.stop("reboot", others, at, 0.01);
  pool.add(fmt::format("partition, nodes: [{}]", spared), at, 0.05);
}

TEST_P(AllHosts, ThatStartBehindJoinTheOneNodeThatKeptTheTime) {
  for (const char* spared : {"site-0", "server-2", "upper-0"}) {
    for (const std::int64_t behind :
         {std::int64_t{30'000}, std::int64_t{59'000}, std::int64_t{61'000}, kHourUs}) {
      Pool cut(GetParam());
      cut.clock(cut.all, 0.1, -behind, 0.05);
      spare_only(cut, spared, 0.1);
      cut.may_move = protocol::ClockCheck::kFar;
      expect_usual_rate(cut, millis(150) + kBackWithin);
    }
  }
}

TEST_P(AllHosts, JoinAGroupThatStartedCutOffAndAhead) {
  for (const int ahead_ms : {30, 59, 61, 500}) {
    Pool split(GetParam());
    const Names group = {"site-0", "server-0", "server-1"};
    split.add("impair, loss: 1", 0.02, 0.06);
    split.stop("reboot", group, 0.07, 0.01);
    split.clock(group, 0.07, std::int64_t{1000} * ahead_ms, 0.05);
    split.add("partition, nodes: [site-0, server-0, server-1]", 0.07, 0.05);
    split.may_move = millis(ahead_ms);
    expect_usual_rate(split, millis(120) + kBackWithin);
  }
}

TEST_P(AllHosts, GetThePoolsTimeFromAnyOneNodeAfterALeapSecond) {
  for (const char* node : {"site-0", "server-2", "upper-0"}) {
    Pool most(GetParam());
    most.clock(most.all, 0.02, -kSecondUs);
    Pool one = most;
    spare_only(most, node, 0.08);
    expect_usual_rate(most, millis(130) + kBackWithin);
    one.stop("reboot", {node}, 0.05, 0.01);
    expect_usual_rate(one, millis(60) + kBackWithin);
  }
}

TEST_P(AllHosts, TakeNoReplayForNewWhenSlotNumbersComeAgain) {
  pool.add("impair, loss: 1", 0.14, 0.06);
  pool.stop("reboot", pool.all, 0.19, 0.01);
  pool.clock(pool.all, 0.19, -190'000, 0.2);
  pool.add("replay, age_s: 0.19", 0.19, 0.2);
  Simulator simulator(pool.scenario(millis(400)));
  EXPECT_GT(work_between(simulator, millis(200), millis(390))[1], 0);
  EXPECT_EQ(simulator.counter(kSite, Counter::clock_correction_ns), 0);
  const Report report = simulator.check();
  EXPECT_TRUE(report.safe && report.stuck_users == 0) << report.summary();
}

TEST_P(AllHosts, ThatStartBeforeSlot0ServeOnceTheyAreRight) {
  pool.add("impair, loss: 1", 0.02, 0.06);
  pool.stop("reboot", pool.all, 0.07, 0.01);
  pool.clock(pool.all, 0.07, -kHourUs, 0.05);
  expect_usual_rate(pool, millis(120) + kBackWithin);
}

INSTANTIATE_TEST_SUITE_P(Clocks, AllHosts, testing::Values(1, 5));

TEST(Clocks, OneSiteThatIsFarAheadOfAllHostsMovesAndStopsNoOther) {
  for (const int sites : {2, 5}) {
    Pool pool(sites);
    pool.clock(pool.all, 0.02, -kSecondUs);
    // For longer than the leap second, so that no slot number comes again.
    pool.add("impair, loss: 1", 0.03, 0.06);
    pool.stop("reboot", {pool.all.begin() + 1, pool.all.end()}, 0.08, 1.09);
    pool.add("partition, nodes: [site-0]", 0.08, 1.13);
    Simulator simulator(pool.scenario(millis(1600)));
    Simulator quiet(Pool(sites).scenario(millis(1600)));
    const Nanos from = millis(1210) + kBackWithin;
    const auto work = work_between(simulator, from, from + kMeasured);
    const auto usual = work_between(quiet, from - millis(1000), from - millis(1000) + kMeasured);
    for (int index = 3; index <= 2 * sites; ++index) EXPECT_GE(work[index], usual[index] * 9 / 10) << index;
    expect_to_be_at_true_time(simulator, {pool.all.begin() + 1, pool.all.end()});
    EXPECT_EQ(simulator.counter(kSite, Counter::clock_unset), 1) << "so it is not ready";
  }
}

TEST(Clocks, AServerThatRebootsBesideOneSiteOfTwoGetsThePoolsTimeFromTheOffice) {
  Pool pool(2);
  pool.clock(pool.all, 0.02, -kSecondUs);
  pool.stop("kill", {"site-1"}, 0.03, 0);
  pool.stop("reboot", {"server-0"}, 0.05, 0.01);
  Simulator simulator(pool.scenario(millis(100)));
  simulator.run_until(millis(70));
  EXPECT_EQ(simulator.counter(kOwner, Counter::clock_unset), 0);
  EXPECT_NEAR(simulator.counter(kOwner, Counter::clock_correction_ns), millis(1000), micros(100));
}

TEST(Clocks, AnOfficeThatRebootsTakesTheTimeOfTheLastSiteThatRuns) {
  Pool pool(2);
  pool.clock(pool.all, 0.02, -37 * kSecondUs);
  pool.stop("kill", {"site-1"}, 0.03, 0);
  pool.stop("reboot", pool.office, 0.05, 0.01);
  Simulator simulator(pool.scenario(millis(1500)));
  EXPECT_GT(work_between(simulator, millis(1300), millis(1400))[0], 0);
}

TEST(Clocks, ANodeWhoseHostDriftsAwayStaysWithTheOneSiteThatItHears) {
  for (const char* node : {"upper-0", "server-0"}) {
    Pool pool(2);
    pool.stop("kill", {"site-1"}, 0.01, 0);
    for (int step = 0; step < 15; ++step) pool.clock({node}, 0.15 + 0.04 * step, -2000);
    Simulator simulator(pool.scenario(millis(1000)));
    simulator.run_until(millis(900));
    EXPECT_NEAR(simulator.counter(NodeId::parse(node).value(), Counter::clock_correction_ns), millis(30),
                micros(100))
        << node;
  }
}

TEST(Clocks, ANodeThatTrustsItsHostAirsReplayedSlotsAgain) {
  const auto plays = [](const std::string& bug) {
    const auto path = RANPOOL_SOURCE_DIR "/tests/cases/sim-loss-downlink-replay-after-reboot.yaml";
    return Simulator(load_scenario(path, std::vector{"planted_bug=" + bug}))
        .check()
        .json["promises"]["downlink"];
  };
  EXPECT_EQ(plays("none"), true);
  EXPECT_EQ(plays("ignore_site_boot"), false);
}

TEST(Clocks, ASiteAndTheLastServerAliveSettleOnATime) {
  Pool pool(1);
  pool.stop("reboot", {"site-0", "server-0", "upper-0"}, 0.02, 0.01);
  pool.stop("kill", {"server-1", "server-2"}, 0.02, 0);
  Simulator simulator(pool.scenario(millis(1200)));
  for (const Nanos time : {millis(900), millis(1100)}) {
    simulator.run_until(time);
    for (const NodeId node : {kSite, NodeId::server(0), NodeId::upper(0)})
      EXPECT_EQ(simulator.counter(node, Counter::clock_unset), time < millis(1000) ? 1 : 0) << node.name();
  }
}

TEST(Replays, AreDroppedBeforeTheNodeSeesThemOnceTheyAreOld) {
  for (const double age : {0.05, 0.15}) {
    Pool pool(1);
    pool.add(fmt::format("replay, age_s: {}", age), 0.16, 0.05);
    Simulator simulator(pool.scenario(millis(220)));
    EXPECT_TRUE(simulator.check().safe);
    EXPECT_EQ(simulator.counter(kSite, Counter::replayed_datagrams) > 0, age > 0.1);
    EXPECT_EQ(simulator.counter(kSite, Counter::rx_late) > 0, age < 0.1);
  }
}

}  // namespace
}  // namespace ranpool::rig::sim
