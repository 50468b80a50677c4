#include "rig/search/search.h"

#include <gmock/gmock.h>

#include <set>

#include "rig/search/draw.h"

namespace ranpool::rig::search {
namespace {

Options only(Family family) {
  Options options;
  options.families = {family};
  return options;
}

Result search(Family family, std::uint64_t first_seed, std::uint64_t schedules,
              std::vector<std::string> overrides = {}) {
  Options options = only(family);
  options.first_seed = first_seed;
  options.schedules = schedules;
  options.max_failures = 1;
  options.overrides = std::move(overrides);
  return run(options);
}

void expect_no_failure(const Result& result) {
  for (const Failure& failure : result.failures)
    ADD_FAILURE() << "seed " << failure.scenario.seed << ": " << failure.headline << "\n" << failure.details;
}

TEST(Draw, UsesEveryKindOfEventAndKeepsServerCrashesApart) {
  std::set<Event::Action> actions;
  int second_crashes = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Nanos last_crash = kLongAgo;
    for (const Event& event : schedule(seed, only(Family::kFaults)).events) {
      actions.insert(event.action);
      if (event.action != Event::Action::kKill || (event.node && event.node.kind() != NodeKind::kServer))
        continue;
      EXPECT_GE(event.start - last_crash, kRepairTime) << seed;
      second_crashes += last_crash == kLongAgo ? 0 : 1;
      last_crash = event.start;
    }
  }
  EXPECT_EQ(actions.size(), 9U);
  EXPECT_GT(second_crashes, 50);
}

TEST(Draw, RebootsEveryKindOfNodeWithEitherStateAndFillsDisks) {
  std::set<std::pair<NodeKind, Event::State>> reboots;
  std::set<NodeKind> full_disks;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    for (const Event& event : schedule(seed, only(Family::kDisasters)).events) {
      if (event.action == Event::Action::kReboot) reboots.emplace(event.node.kind(), event.state);
      if (event.action == Event::Action::kFullDisk) full_disks.insert(event.node.kind());
    }
  }
  EXPECT_EQ(reboots.size(), 6U);
  EXPECT_EQ(full_disks.size(), 2U);
}

TEST(Draw, SplitsThePoolIntoSidesThatCanEachServeWhileASiteReboots) {
  const auto has_a_pair = [](const std::vector<NodeId>& side) {
    return std::ranges::count(side, NodeKind::kServer, &NodeId::kind) >= 2;
  };
  int splits = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    const std::vector<Event> events = schedule(seed, only(Family::kDisasters)).events;
    for (const Event& split : events) {
      if (!has_a_pair(split.nodes) || !has_a_pair(split.from)) continue;
      splits += std::ranges::any_of(events,
                                    [&](const Event& event) {
                                      return is_site_reboot(event) && event.start > split.start &&
                                             event.start < split.end;
                                    })
                    ? 1
                    : 0;
    }
  }
  EXPECT_GE(splits, 5);
}

TEST(Draw, SurgesSpanTheDocumentedRange) {
  std::set<int> cores;
  std::set<int> mtus;
  std::set<double> links;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const protocol::Settings settings = schedule(seed, only(Family::kSurges)).settings;
    cores.insert(settings.cores_per_server);
    mtus.insert(settings.mtu);
    links.insert(settings.link_gbps);
  }
  EXPECT_TRUE(*cores.begin() == 1 && *cores.rbegin() > 85);
  EXPECT_TRUE(*mtus.begin() == 1280 && *mtus.rbegin() > 50'000);
  EXPECT_TRUE(*links.begin() < 1.2 && *links.rbegin() > 350);
}

class RandomSchedules : public testing::TestWithParam<int> {};

TEST_P(RandomSchedules, KeepThePromisesAndMakeProgress) {
  constexpr std::uint64_t kEach = 50;
  const Result result = search(Family::kFaults, 1 + GetParam() * kEach, kEach);
  expect_no_failure(result);
  EXPECT_GT(result.coverage.blocks_delivered, 1000U);
  EXPECT_GT(result.coverage.blocks_hedged, 0U);
}

TEST_P(RandomSchedules, LoseNothingInDisastersThatCouldHaveBeenSaved) {
  constexpr std::uint64_t kEach = 25;
  const Result result = search(Family::kDisasters, 1 + GetParam() * kEach, kEach);
  expect_no_failure(result);
  EXPECT_GT(result.coverage.reboots, kEach);
  EXPECT_GT(result.coverage.power_cuts, 0U);
}

TEST_P(RandomSchedules, AreOnTimeWithinEachSurge) {
  constexpr std::uint64_t kEach = 5;
  const Result result = search(Family::kSurges, 1 + GetParam() * kEach, kEach);
  expect_no_failure(result);
  EXPECT_GE(result.coverage.surges_judged, kEach);
}

INSTANTIATE_TEST_SUITE_P(Search, RandomSchedules, testing::Range(0, 6));

Scenario small_pool(const std::string& events) {
  return parse_scenario(
      "{duration_s: 0.2, sites: 2, carriers_per_site: 1, carrier: {prbs: 51}, traffic: {uplink_load: 0.2},"
      "pool: {servers: 3, cores_per_server: 2}, spool: {mb: off}, events: [" +
      events + "]}");
}

TEST(Verdict, PassesALossThatIsNamedOnceEveryCopyHasGone) {
  Coverage coverage;
  const Scenario scenario = small_pool(
      "{at_s: 0.02, do: kill, node: upper-0, for_s: 0.05}, {at_s: 0.05, do: reboot, node: site-0, for_s: "
      "0.01},"
      "{at_s: 0.05, do: reboot, node: servers, for_s: 0.01}");
  EXPECT_EQ(judge(scenario, coverage).value_or(Failure{}).details, "");
  EXPECT_GT(coverage.blocks_named_lost, 0U);
}

TEST(Verdict, FailsASiteThatIsNotServedLongAfterTheLastFault) {
  Coverage coverage;
  const std::string probe = "{at_s: 0.15, do: surge, uplink_load: 0.5, downlink_load: 0.5}";
  EXPECT_FALSE(judge(small_pool("{at_s: 0.01, do: kill, node: server-0}," + probe), coverage));
  Scenario cut_off = small_pool("{at_s: 0.01, do: kill, node: server-0}," + probe);
  cut_off.tdd.pattern = "U";
  cut_off.traffic.downlink_load = 0;
  EXPECT_EQ(judge(cut_off, coverage).value_or(Failure{}).headline, "left a site without downlink");
}

struct Planted {
  const char* bug;
  const char* symptom;
  Family family = Family::kFaults;
};

void PrintTo(const Planted& planted, std::ostream* out) { *out << planted.bug; }

class PlantedBugs : public testing::TestWithParam<Planted> {};

// skip_block_check needs a fault that no event makes, so it is among the simulator's named schedules.
TEST_P(PlantedBugs, AreFoundAndReplayFromAFile) {
  constexpr std::uint64_t kSchedules = 2000;
  // A bug may show in other ways first.
  for (std::uint64_t played = 0;;) {
    const Result result = search(GetParam().family, 1 + played, kSchedules - played,
                                 {std::string("planted_bug=") + GetParam().bug});
    ASSERT_EQ(result.failures.size(), 1U);
    played = result.failures[0].scenario.seed;
    const bool found = result.failures[0].headline.find(GetParam().symptom) != std::string::npos;
    const Failure failure = found ? shrink(result.failures[0]) : result.failures[0];

    Coverage coverage;
    const std::string file = to_yaml(failure.scenario);
    EXPECT_EQ(judge(parse_scenario(file), coverage).value_or(Failure{}).details, failure.details);
    EXPECT_FALSE(judge(parse_scenario(file, {"planted_bug=none"}), coverage));
    if (found) return;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Search, PlantedBugs,
    testing::Values(Planted{"ack_before_copy", "two_copies"}, Planted{"trust_dead_life", "two_copies"},
                    Planted{"no_repair", "two_copies"}, Planted{"deliver_past_mark", "one_outcome"},
                    Planted{"skip_gaps", "in_order"}, Planted{"marks_once", "one_outcome"},
                    Planted{"wrapped_slot", "downlink"}, Planted{"admit_everything", "on_time"},
                    Planted{"no_room_at_the_mark", "stuck"}, Planted{"leave_at_once", "two_copies"},
                    Planted{"end_at_once", "two_copies"}, Planted{"trust_old_leave", "in_order"},
                    Planted{"no_third_copy", "two_copies", Family::kDisasters},
                    Planted{"confirm_unsynced", "two_copies (named as lost, though its site had it)",
                            Family::kDisasters},
                    Planted{"reuse_numbers", "one_outcome", Family::kDisasters}));

// Each file is a shrunken schedule that the search once found to fail.
TEST(Search, OldFailuresStayFixed) {
  Coverage coverage;
  for (const auto& file : std::filesystem::directory_iterator(RANPOOL_SOURCE_DIR "/tests/search/fixed")) {
    // A spool can hide the loss of a block's last copy.
    for (const std::vector<std::string>& overrides : {std::vector<std::string>{}, {"spool.mb=off"}}) {
      const auto failure = judge(load_scenario(file.path(), overrides), coverage);
      EXPECT_FALSE(failure) << file.path() << "\n" << failure.value_or(Failure{}).details;
    }
  }
  EXPECT_GE(coverage.schedules, 3U);
}

}  // namespace
}  // namespace ranpool::rig::search
