#include <gmock/gmock.h>

#include "rig/sizing/estimator.h"
#include "rig/sizing/logbook.h"
#include "rig/sizing/summary.h"

namespace ranpool::rig::sizing {
namespace {

Options options_of(const Scenario& scenario) {
  return {.carriers = scenario.settings.real_carriers(), .site_gbps = 25};
}

TEST(Estimate, DrawsTheLoadThatTheSimulatorPlays) {
  const Scenario scenario = parse_scenario("{sites: 6, duration_s: 0.2, carrier: {antennas: 2, tdd: DDDSU}}");
  const Scenario run = with_a_loss(scenario, {3, 8, 100, 25}, 0);
  const Trial estimated = Estimator(scenario, options_of(scenario), 2).play(run);
  EXPECT_NEAR(estimated.gbps / play(run).gbps, 1, 0.1);
}

TEST(Estimate, FindsTheCoresThatTheSimulatorNeeds) {
  const Scenario scenario = parse_scenario(
      "{sites: 8, carriers_per_site: 2, duration_s: 0.05, decoder: {kind: tunable, us_per_block: 100}, "
      "traffic: {uplink_load: 0.3, site_skew: 0, small_share: 0.5}}");
  Estimator estimator(scenario, options_of(scenario), 2);
  Runs dry(estimator.player(), 2);
  const double least = least_cores(dry, estimator.options()).value();
  Runs simulated([&](const Size& size, int run) { return play(with_a_loss(scenario, size, run)); }, 2);
  const auto holds = [&](double share) {
    return simulated.judge(Shapes().keeping(static_cast<int>(share * least), {0, 0, 1000, 400}), {0, 3}).held;
  };
  EXPECT_TRUE(holds(1.8)) << least;
  EXPECT_FALSE(holds(0.5)) << least;
}

TEST(Estimate, NamesWhatRefuses) {
  const Scenario scenario = parse_scenario("{sites: 4, duration_s: 0.02, traffic: {uplink_load: 0.4}}");
  Estimator estimator(scenario, options_of(scenario), 2);
  const auto causes = [&](const Size& size) { return estimator.player()(size, 0).refused_for; };
  using testing::ElementsAre;
  using testing::Key;
  EXPECT_THAT(causes({4, 32, 1000, 400, 400}), testing::IsEmpty());
  EXPECT_THAT(causes({3, 1, 1000, 400, 400}), ElementsAre(Key("cores")));
  EXPECT_THAT(causes({4, 32, 5, 400, 400}), ElementsAre(Key("link")));
  EXPECT_THAT(causes({4, 32, 1000, 2, 400}), ElementsAre(Key("site_link")));
  EXPECT_THAT(causes({4, 32, 1000, 400, 10}), ElementsAre(Key("port")));
}

TEST(Estimate, DrawsTheLargestSurgeOfALongScenario) {
  const Scenario scenario = parse_scenario(
      "{sites: 4, events: [{at_s: 1, do: surge, sites: 0, uplink_load: 1, for_s: 1}, "
      "{at_s: 7, do: surge, uplink_load: 0.8, for_s: 1}]}");
  const Load load = draw_load(scenario, 200);
  EXPECT_TRUE(scenario.events[1].active_at(slot_start(load.first + 100)));
  EXPECT_GT(sum_of(load.of(3, Direction::kUplink).all()).prbs, 0.5 * 200 * 4 * 273);
}

TEST(Estimate, SparesTheSearchStepsButDoesNotDecideIt) {
  std::vector<Size> best;
  const auto search = [&](Start start) {
    int steps = 0;
    Runs runs(
        [](const Size& size, int) {
          return Trial{Shapes().surviving_cores(size) >= 100 && size.gbps >= 37, "", 20, 5};
        },
        1);
    best.clear();
    const Answer answer = find_size(runs, {.carriers = 400,
                                           .site_gbps = 25,
                                           .on_verdict = [&](auto, const auto&) { ++steps; },
                                           .on_best = [&](const Size& size) { best.push_back(size); },
                                           .start = start});
    EXPECT_NEAR(answer.cores.least, 103, 3);
    EXPECT_NEAR(answer.link.least, 37.8, 0.8);
    return steps;
  };
  EXPECT_LT(2 * search({102, 38}), search({}) + 5);
  for (const Start wrong : {Start{30, 10}, Start{300, 100}}) {
    search(wrong);
    EXPECT_NEAR(best.at(best.size() - 1).gbps, 1.2 * 37.8, 1);
  }
}

TEST(Sizing, NamesWhatBinds) {
  const Scenario scenario = parse_scenario("{pool: {servers: 4, cores_per_server: 8}}");
  const auto binds = [&](const Size& size, const std::vector<std::string>& limits = {}) {
    auto summary = summarise(scenario, {},
                             {.size = size, .check = {.size = size, .held = limits.empty(), .runs = 1}}, {1});
    add_limits(summary, scenario, limits);
    return summary["binds"]["what"].get<std::string>();
  };
  EXPECT_EQ(binds({3, 8, 50, 25}), "cores");
  EXPECT_EQ(binds({3, 8, 90, 25}), "the shared link");
  EXPECT_EQ(binds({3, 8, 90, 25, 200}), "a server's port");
  EXPECT_EQ(binds({3, 8, 90, 50}), "one site's link");
  const auto with_more_time = [&](bool holds) {
    return deadline_limit(scenario, {3, 8, 90, 25}, 0, [&](const Scenario& changed) {
      return Trial{holds && changed.settings.deadline > scenario.settings.deadline};
    });
  };
  EXPECT_FALSE(with_more_time(false));
  EXPECT_EQ(binds({3, 8, 90, 25}, {with_more_time(true).value()}), "the deadline");
}

TEST(Logbook, RecallsTheWholeLinesOfItsOwnSubject) {
  const std::filesystem::path file = testing::TempDir() + "logbook-" + std::to_string(getpid());
  const auto never = []() -> Trial { throw std::logic_error("played again"); };
  const Trial first{true, "a note", 1.0 / 3, 2, 1e-4, 0, {{"link", 3}}, 7};
  {
    Logbook logbook(file, 1);
    logbook.recall_or("first", [&] { return Trial(first); });
    logbook.recall_or("cut short", [] { return Trial(); });
  }
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 5);
  EXPECT_TRUE(Logbook(file, 1).recall_or("cut short", [] { return Trial{true}; }).sound);
  EXPECT_TRUE(Logbook(file, 1).recall_or("cut short", never).sound);
  const Trial again = Logbook(file, 1).recall_or("first", never);
  EXPECT_EQ(std::tie(again.note, again.busy_cores, again.refused, again.refused_for, again.worst_site),
            std::tie(first.note, first.busy_cores, first.refused, first.refused_for, first.worst_site));
  EXPECT_EQ(Logbook(file, 2).found(), 0);
  EXPECT_NE(subject_of(parse_scenario("seed: 1")), subject_of(parse_scenario("seed: 2")));
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace ranpool::rig::sizing
