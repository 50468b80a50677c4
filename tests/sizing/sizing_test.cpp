#include <gmock/gmock.h>

#include <set>

#include "base/error.h"
#include "base/random.h"
#include "rig/sizing/summary.h"

namespace ranpool::rig::sizing {
namespace {

using testing::HasSubstr;

/// A network whose needs are known. Each run needs up to `spread` more of both.
struct Network {
  double cores = 100;
  double gbps = 37;
  double site_gbps = 5;
  double spread = 0;
  double office_gbps = 0;  ///< over the ports of the servers that are left
  Options options{.carriers = 400, .site_gbps = 25};

  Trial play(const Size& size, int run) const {
    Random random(mix(run, 1));
    const double more = 1 + spread * std::pow(random.uniform(), 8);
    if (options.shapes.surviving_cores(size) < cores * more) return {false, "few cores"};
    if (size.gbps < gbps * more * size.uplink_copies) return {false, "slow link"};
    if (size.port_gbps * options.shapes.surviving_servers(size.servers) < office_gbps)
      return {false, "slow port"};
    return {size.site_gbps >= site_gbps * size.uplink_copies, "slow site", cores / 2, gbps / 2};
  }
  Answer answer(int jobs = 1) const {
    Runs runs([this](const Size& size, int run) { return play(size, run); }, jobs);
    return find_size(runs, options);
  }
};

TEST(Sizing, FindsTheLeastAndAddsTheMargin) {
  for (const double margin : {0.0, 0.2, 1.0}) {
    for (const double scale : {0.2, 1.0, 7.0}) {
      Network network{.cores = 100 * scale, .gbps = 37 * scale};
      network.options.margin = margin;
      const Answer answer = network.answer();
      const Size size = answer.size.value();
      EXPECT_NEAR(network.options.shapes.surviving_cores(size) / network.cores / (1 + margin), 1.07, 0.07);
      EXPECT_NEAR(size.gbps / network.gbps / (1 + margin), 1.02, 0.025);
      EXPECT_LE(size.cores_per_server, 16);
      EXPECT_EQ(answer.cores.too_small.value().note, "few cores");
      EXPECT_EQ(answer.link.too_small.value().note, "slow link");
      EXPECT_FALSE(answer.site_link);
    }
  }
}

TEST(Sizing, KeepsToTheServerTypeTheServersOrTheRacks) {
  const auto pool = [](const Shapes& shapes, double cores) {
    Network network{.cores = cores};
    network.options.shapes = shapes;
    const Size size = network.answer().size.value();
    return std::pair(size.servers, size.cores_per_server);
  };
  EXPECT_EQ(pool({.most_cores = 32, .whole_only = true}, 100), std::pair(5, 32));
  EXPECT_EQ(pool({.most_cores = 32, .whole_only = true}, 40), std::pair(3, 32));
  EXPECT_EQ(pool({.fixed_servers = 5}, 100), std::pair(5, 30));
  EXPECT_EQ(pool({.most_cores = 16, .whole_only = true, .racks = 3}, 100), std::pair(12, 16));
  EXPECT_EQ(pool({}, 1), std::pair(3, 1));
}

TEST(Sizing, GrowsUntilRareRunsHoldWithAnyNumberOfJobs) {
  const Network network{.spread = 0.6};
  const Answer answer = network.answer();
  EXPECT_EQ(answer.check.failures, 0);
  EXPECT_GT(answer.assured_share(), 0.95);
  int failed = 0;
  for (int run = 10'000; run < 11'000; ++run)
    failed += network.play(answer.size.value(), run).strain() <= 1 ? 0 : 1;
  EXPECT_LT(failed, 50);
  EXPECT_EQ(network.answer(5).size, answer.size);
}

TEST(Sizing, NamesOneSitesLinkWhenThatIsTheLimit) {
  const Scenario scenario = parse_scenario("sites: 100");
  for (const double needed : {23.0, 40.0}) {
    const Network network{.site_gbps = needed};
    const Answer answer = network.answer();
    const auto summary = summarise(scenario, network.options, answer, {1, 2});
    EXPECT_EQ(summary["limits"]["site_gbps"]["by"], "one site's link");
    EXPECT_NEAR(summary["site_gbps"].get<double>(), needed < 25 ? 25 : 49, 1.1);
  }
}

TEST(Sizing, NamesThePortAndBuysNoServersForTheirPorts) {
  Network network{.cores = 20, .office_gbps = 600};
  network.options.shapes = {.most_cores = 16, .whole_only = true};
  const auto summary = summarise(parse_scenario("{}"), network.options, network.answer(), {1, 2});
  EXPECT_EQ(summary["servers"], 3);
  EXPECT_EQ(summary["port_gbps"], 400);
  EXPECT_EQ(summary["limits"]["port_gbps"]["by"], "a server's port");
  EXPECT_NEAR(summary["limits"]["port_gbps"]["least"].get<double>(), 306, 7);
}

TEST(Sizing, GivesTheLinksForTwoCopiesOfTheUplinkToo) {
  for (const auto& [needed, bought] : {std::pair{5.0, 25}, {15.0, 50}}) {
    const Network network{.site_gbps = needed};
    const auto summary = summarise(parse_scenario("{}"), network.options, network.answer(), {1, 2});
    const auto& twice = summary["without_multicast"];
    EXPECT_EQ(twice["held"], true);
    EXPECT_NEAR(twice["fronthaul_gbps"].get<double>() / (2 * network.gbps * 1.2), 1.02, 0.025);
    EXPECT_EQ(summary["site_gbps"], 25);
    EXPECT_EQ(twice["site_gbps"], bought);
    EXPECT_THAT(page(summary, {}), HasSubstr("<b>" + twice["fronthaul_gbps"].dump()));
  }
}

TEST(Sizing, JudgesRefusalsOverAllOfAStepsRunsTogether) {
  const Network network;
  const auto with_refusals = [&](int one_run_in, double share) {
    Runs runs(
        [&](const Size& size, int run) {
          Trial trial = network.play(size, run);
          // More servers would mend it.
          if (run % one_run_in == 0 && size.cores() < 200) trial.refused = share;
          return trial;
        },
        2);
    return find_size(runs, network.options);
  };
  EXPECT_GE(with_refusals(10, 1.1 * kMostRefused).size.value().cores(), 200) << "19 runs of 20 must hold";
  const Answer one_block = with_refusals(20, 1.1 * kMostRefused);
  EXPECT_EQ(one_block.size, network.answer().size);
  EXPECT_TRUE(one_block.check.held);
  EXPECT_EQ(one_block.check.failures, 3) << "and says so";
  EXPECT_THAT(describe(one_block.check), HasSubstr("only 57 of 60 runs"));
  EXPECT_GE(with_refusals(2, 1.1 * kMostRefused).size.value().cores(), 200);
}

TEST(Sizing, AddsCoresThatHelpThoughTwiceAsManyPairTheServersBadly) {
  const auto with_refusals = [](double when_doubled) {
    const Network network;
    Runs runs(
        [&](const Size& size, int run) {
          Trial trial = network.play(size, run);
          const int cores = network.options.shapes.surviving_cores(size);
          if (run < network.options.search_runs || (cores >= 150 && cores < 200)) return trial;
          trial.refused = cores < 150 ? 0.15 : when_doubled;
          trial.refused_for = {{"cores", 1}};
          return trial;
        },
        2);
    return find_size(runs, network.options).check;
  };
  EXPECT_TRUE(with_refusals(3 * kMostRefused).held);
  EXPECT_FALSE(with_refusals(0.1).held) << "nothing shows that more cores help";
}

TEST(Sizing, SaysWhatNoSizeMends) {
  Runs never([](const Size&, int) -> Trial { throw InputError("impossible"); }, 2);
  const Answer none = find_size(never, {});
  EXPECT_FALSE(none.size);
  EXPECT_EQ(none.check.note, "impossible");

  const Network network;
  Runs flawed(
      [&](const Size& size, int run) {
        return run % 10 == 9 ? Trial{false, "<flaw>"} : network.play(size, run);
      },
      2);
  const Answer answer = find_size(flawed, network.options);
  EXPECT_FALSE(answer.check.held);
  EXPECT_EQ(answer.check.failures, 4);  // three of the 60 may fail
  EXPECT_EQ(answer.size, network.answer().size);
  EXPECT_THAT(
      page(summarise(parse_scenario("{}"), network.options, answer, {100, 200}), {}),
      testing::AllOf(HasSubstr("30 of 34"), HasSubstr("&lt;flaw>"), testing::Not(HasSubstr("fewer cores")),
                     HasSubstr("<h1>No size held"), HasSubstr("carrier.tdd is not set")));
}

TEST(Sizing, EachSiteGetsABoxForItsOwnLoad) {
  Runs runs(Runs::Player(), 2);
  EXPECT_THAT(size_boxes(runs, 4, 8,
                         [](int site, int cores, int) { return Trial{cores > site * site * site * site}; }),
              testing::ElementsAre(1, 2, testing::AllOf(testing::Ge(17), testing::Le(19)), 0));
}

TEST(Trials, LoseEveryServerOrRackInTurnOnSeedsOfTheirOwn) {
  const Size size{7, 2, 10, 25};
  std::set<NodeId> lost;
  std::set<std::uint64_t> seeds;
  for (int run = 16; run < 28; ++run) {
    const Scenario scenario = with_a_loss(parse_scenario("sites: 4"), size, run);
    ASSERT_EQ(scenario.events.size(), 1);
    EXPECT_EQ(scenario.events[0].end, kNever);
    EXPECT_EQ(with_a_loss(scenario, size, run).events.size(), 1);
    lost.insert(scenario.events[0].node);
    seeds.insert(scenario.seed);
  }
  EXPECT_EQ(lost.size(), 7 + 1) << "each by name, and the busiest";
  EXPECT_EQ(seeds.size(), 12);

  std::vector<int> rack;
  for (const Event& event : with_a_loss(parse_scenario("pool: {domains: 3}"), size, 3).events)
    rack.push_back(event.node.index());
  EXPECT_THAT(rack, testing::ElementsAre(0, 3, 6));
  const Scenario own = parse_scenario("{pool: {domains: 3}, events: [{at_s: 1, do: kill, node: busiest}]}");
  EXPECT_EQ(with_a_loss(own, size, 3).events.size(), 3) << "a kill of its own is no rack";
}

TEST(Trials, CrashBeforeEverySurgeAndWithinEach) {
  const Scenario surges = parse_scenario(
      "events: [{at_s: 1, do: surge, uplink_load: 1, for_s: 0.1}, {at_s: 3, do: surge, uplink_load: 1, "
      "for_s: 0.1}]");
  std::array<int, 3> crashes{};
  for (int run = 0; run < 56; ++run) {
    const Nanos moment = with_a_loss(surges, {5, 4, 100, 25}, run).events.back().start;
    crashes[0] += moment < surges.events[0].start ? 1 : 0;
    for (const int surge : {0, 1}) crashes[1 + surge] += surges.events[surge].active_at(moment) ? 1 : 0;
  }
  EXPECT_THAT(crashes, testing::ElementsAre(32, testing::Ge(6), testing::Ge(6)));
}

TEST(Trials, TellEnoughFromTooLittleInTheSimulator) {
  const Scenario scenario = parse_scenario("{sites: 3, duration_s: 0.4}");
  const Trial ample = play(with_a_loss(scenario, {3, 8, 100, 25}, 0));
  EXPECT_LE(ample.strain(), 1) << ample.note;
  EXPECT_GT(play(with_a_loss(scenario, {3, 8, 0.5, 25}, 0)).refused, kMostRefused);
}

TEST(Trials, ChargeTheLinkTwiceWhereNothingCopies) {
  // One width, or the sites would compress more for the fuller link.
  const Scenario scenario = parse_scenario("{sites: 3, duration_s: 0.2, fronthaul: {compression: 9}}");
  const auto gbps = [&](int copies) {
    return play(with_a_loss(scenario, {4, 8, 100, 25, 100, copies}, 1)).gbps;
  };
  EXPECT_NEAR(gbps(2) / gbps(1), 2, 0.1);
}

TEST(Trials, ChargeALargeServersCoresMoreAndOnlyOnce) {
  const Scenario scenario = parse_scenario("{sites: 3, duration_s: 0.05, simulation: {slowdown: 2}}");
  EXPECT_EQ(with_a_loss(scenario, {3, 4, 100, 25}, 0).simulation.slowdown, 2);
  EXPECT_NEAR(with_a_loss(scenario, {3, 24, 100, 25}, 0).simulation.slowdown, 2 * 1.37, 0.05);
  const Scenario answer = at_size(scenario, {3, 24, 100, 25});
  EXPECT_NEAR(answer.simulation.slowdown, 2 * 1.37, 0.05);
  EXPECT_DOUBLE_EQ(to_be_sized(answer, 3, 24).simulation.slowdown, 2);
}

TEST(Trials, RefuseWhatWouldDecideTheSizeByItself) {
  for (const char* yaml : {"simulation: {slowdown: 16}", "events: [{at_s: 1, do: kill, node: servers}]",
                           "events: [{at_s: 1, do: partition, nodes: [site-0], from: [server-3]}]"})
    EXPECT_THROW(to_be_sized(parse_scenario(yaml), 3, 16), InputError) << yaml;
  EXPECT_THROW(to_be_sized(parse_scenario("decoder: {max_iterations: 3}"), 3, 16), InputError);
  const Scenario own = to_be_sized(parse_scenario("events: [{at_s: 9, do: kill, node: server-19}]"), 3, 16);
  EXPECT_NO_THROW(at_size(own, {3, 4, 100, 25}));
  EXPECT_LT(with_a_loss(own, {3, 4, 100, 25}, 1).events.at(0).start, millis(1001));
}

TEST(Sizing, BlamesNoLinkThatIsFasterThanAllTheTraffic) {
  const Network network{.gbps = 3};
  Runs runs(
      [&](const Size& size, int run) {
        Trial trial = network.play(size, run);
        // As if other rates happened to shuffle it away.
        if (run == 20 && size.port_gbps == 100 && size.site_gbps == 25) trial.sound = false;
        return trial;
      },
      2);
  const Size size = find_size(runs, network.options).size.value();
  EXPECT_EQ(size.port_gbps, 100);
  EXPECT_EQ(size.site_gbps, 25);
}

TEST(Sizing, AsksAsMuchOfASizeThatHasGrown) {
  const Network network;
  const double first = network.answer().size.value().gbps;
  Runs runs(
      [&](const Size& size, int run) {
        Trial trial = network.play(size, run);
        if (size.gbps < 1.2 * first) trial.refused = 0.3 * kMostRefused;
        return trial;
      },
      2);
  EXPECT_GE(find_size(runs, network.options).size.value().gbps, 1.2 * first);
}

TEST(Sizing, StopsPlayingASizeOnceItCannotHold) {
  const Network network;
  std::map<Size, int> played;
  Runs runs(
      [&](const Size& size, int run) {
        if (run < network.options.search_runs) return network.play(size, run);
        ++played[size];
        return Trial{false, "no size helps"};
      },
      1);
  const Answer answer = find_size(runs, network.options);
  EXPECT_FALSE(answer.check.held);
  // One more than may fail.
  EXPECT_EQ(played.at(answer.check.size), network.options.final_runs / 20 + 1);
}

TEST(Trials, NameTheMtuAndTheOneSiteThatNoSizeHelps) {
  const auto limits = [](const Size& size, const std::vector<std::string>& overrides) {
    const Scenario scenario =
        parse_scenario("{duration_s: 0.1, carrier: {antennas: 4, tdd: DDDSU}}", overrides);
    const Trial trial = play(with_a_loss(scenario, size, 1));
    EXPECT_GT(trial.strain(), 1);
    return hidden_limits(scenario, size, 1, trial);
  };
  std::string sheet = R"(cells="site,ul_prb_util\nQuiet,1%\n)";
  for (int carrier = 0; carrier < 9; ++carrier) sheet += R"(Mall,30%\n)";
  sheet += '"';
  EXPECT_THAT(limits({3, 16, 1000, 400, 400}, {sheet, "fronthaul={mtu: 1500, compression: 9}"}),
              testing::ElementsAre(HasSubstr("The MTU is a limit"), HasSubstr("One site is a limit: Mall")));
  EXPECT_THAT(limits({3, 1, 1000, 400, 400}, {"sites=60", "carrier.prbs=51", "traffic.site_skew=0"}),
              testing::IsEmpty());
}

TEST(Trials, BlameNoSizeForTheChannel) {
  const Scenario faded =
      parse_scenario("{sites: 1, duration_s: 0.2, events: [{at_s: 0, do: fade, sites: 0, db: 2}]}");
  const Trial trial = play(site_alone(faded, 0, 4, 0));
  EXPECT_LE(trial.strain(), 1) << trial.note;
}

TEST(Trials, ASiteAloneHasItsOwnLoadAndItsOwnSurges) {
  const Scenario scenario = parse_scenario(
      "{sites: 8, duration_s: 0.1, events: [{at_s: 0, do: surge, sites: 2-3, uplink_load: 1}]}");
  double load = 0;
  for (int site = 0; site < 8; ++site) {
    const Scenario alone = site_alone(scenario, site, 1, 0);
    load += alone.traffic.uplink_load;
    EXPECT_EQ(alone.events.size(), site == 2 || site == 3 ? 1 : 0);
  }
  EXPECT_NEAR(load / 8, scenario.traffic.uplink_load, 1e-6);
  EXPECT_GT(play(site_alone(scenario, 2, 1, 0)).strain(), 1);
}

}  // namespace
}  // namespace ranpool::rig::sizing
