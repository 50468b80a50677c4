#include "rig/search/search.h"

#include <gmock/gmock.h>

#include <set>

#include "rig/search/draw.h"
#include "rig/search/harm.h"
#include "rig/sim/simulator.h"
#include "support/open_bug.h"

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
  EXPECT_EQ(actions.size(), 12U);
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

TEST(Draw, ChangesTheMapInEveryWayAndReplaysToRebootedNodesWithWrongClocks) {
  using Action = Event::Action;
  std::set<std::tuple<Event::Change, bool, NodeKind>> changes;
  std::set<std::pair<Action, NodeKind>> blinded;
  std::set<NodeKind> replayed_to;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const std::vector<Event> events = schedule(seed, only(Family::kStale)).events;
    const auto is_on = [&](Action action, NodeId node, Nanos time) {
      return std::ranges::any_of(events, [&](const Event& event) {
        return event.action == action && event.node == node && event.active_at(time);
      });
    };
    for (const Event& event : events) {
      for (const NodeId node : event.nodes) {
        if (event.action == Action::kPool) changes.emplace(event.change, event.force, node.kind());
        if (event.action == Action::kCutMap || event.action == Action::kLagMap)
          blinded.emplace(event.action, node.kind());
      }
      if (event.action == Action::kReboot && is_on(Action::kClock, event.node, event.end) &&
          is_on(Action::kReplay, {}, event.end))
        replayed_to.insert(event.node.kind());
    }
  }
  EXPECT_EQ(changes.size(), 14U);
  EXPECT_EQ(blinded.size(), 6U);
  EXPECT_EQ(replayed_to.size(), 3U);
}

TEST(Draw, RestoresAndReplacesEveryKindOfNodeInEveryWay) {
  std::set<NodeKind> restored;
  std::set<std::tuple<NodeKind, Event::State, Event::Then>> replaced;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    for (const Event& event : schedule(seed, only(Family::kLedger)).events) {
      if (event.action == Event::Action::kRestore) restored.insert(event.node.kind());
      if (event.action == Event::Action::kReplace)
        replaced.emplace(event.node.kind(), event.state, event.then);
    }
  }
  EXPECT_EQ(restored.size(), 3U);
  EXPECT_EQ(replaced.size(), 18U);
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

TEST(Draw, MixesEveryKindOfCarrierInEveryFamily) {
  for (const Family family : Options{}.families) {
    Options options = only(family);
    options.mixed_share = 1;
    std::set<std::tuple<int, protocol::Duplex, protocol::BlockCheck>> kinds;
    std::set<std::pair<int, int>> layers;
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
      for (const protocol::Carrier& its : schedule(seed, options).settings.each_carrier) {
        kinds.emplace(its.scs_khz, its.duplex, its.block_check);
        layers.emplace(its.ul_layers, its.dl_layers);
      }
    }
    EXPECT_EQ(kinds.size(), 8U);
    EXPECT_EQ(layers.size(), 12U);
    options.overrides = {"carrier.prbs=24"};
    EXPECT_EQ(schedule(1, options).settings.prbs_of(0), 24);
  }
}

constexpr int kParts = 6;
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

TEST_P(RandomSchedules, LoseNothingToAStaleMapAReplayOrAWrongClock) {
  constexpr std::uint64_t kEach = 25;
  const Result result = search(Family::kStale, 1 + GetParam() * kEach, kEach);
  expect_no_failure(result);
  EXPECT_GT(result.coverage.map_changes, kEach);
}

TEST_P(RandomSchedules, DropNothingWhenNodesAreRestoredClonedOrReplaced) {
  constexpr std::uint64_t kEach = 50;
  const Result result = search(Family::kLedger, 1 + GetParam() * kEach, kEach);
  expect_no_failure(result);
  EXPECT_GT(result.coverage.blocks_late, 0U);
  EXPECT_GT(result.coverage.blocks_paged_for, 0U);
  // One seed in eight tells a story in which nothing is restored, cloned or replaced. These make up for them.
  constexpr std::uint64_t kMore = 10;
  expect_no_failure(search(Family::kLedger, 1 + kParts * kEach + GetParam() * kMore, kMore));
}

TEST_P(RandomSchedules, AreOnTimeWithinEachSurge) {
  constexpr std::uint64_t kEach = 5;
  const Result result = search(Family::kSurges, 1 + GetParam() * kEach, kEach);
  expect_no_failure(result);
  EXPECT_GE(result.coverage.surges_judged, kEach);
}

// With their crashes, a few in a hundred are late: see T2.
TEST_P(RandomSchedules, AreOnTimeInALateSurgeOnAFullPool) {
  Scenario scenario = schedule(1 + GetParam(), only(Family::kFull));
  std::erase_if(scenario.events, [](const Event& event) { return event.action != Event::Action::kSurge; });
  Coverage coverage;
  const std::optional<Failure> failure = judge(scenario, coverage);
  EXPECT_FALSE(failure) << failure.value_or(Failure{}).headline;
  EXPECT_EQ(coverage.surges_judged, 1U);
}

INSTANTIATE_TEST_SUITE_P(Search, RandomSchedules, testing::Range(0, kParts));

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

TEST(Verdict, ExcusesAGapOnlyIfTwoDomainsStoppedSinceTheLastPeace) {
  const auto is_sure = [](const std::string& events) {
    sim::Simulator simulator(small_pool(events + "{at_s: 0.15, do: reboot, node: site-0, for_s: 0.01}"));
    const RunFacts facts = simulator.finish();
    return is_sure_of_its_copies({simulator.scenario(), facts.faults, simulator.map_history()});
  };
  const std::string late = "{at_s: 0.14, do: kill, node: server-0, for_s: 0.02},";
  EXPECT_TRUE(is_sure(late));
  EXPECT_FALSE(is_sure(late + "{at_s: 0.12, do: kill, node: server-1, for_s: 0.001},"));
  EXPECT_TRUE(is_sure(late + "{at_s: 0.03, do: kill, node: server-1, for_s: 0.001},"));
  EXPECT_FALSE(is_sure(late + "{at_s: 0.03, do: kill, node: server-1},"));
  EXPECT_TRUE(is_sure(late + "{at_s: 0.03, do: pool, change: remove, force: true, nodes: [server-1]},"));
  EXPECT_FALSE(is_sure("{at_s: 0, do: pause, node: upper-0, for_s: 0.14},"));
}

TEST(Verdict, CountsAnAddedServerAsHarmedOnlyIfTheSiteMayHaveUsedIt) {
  const auto is_sure = [](double added, const std::string& more = "") {
    sim::Simulator simulator(small_pool(
        "{at_s: 0.01, do: pool, change: remove, force: true, nodes: [server-1]},"
        "{at_s: 0.1, do: kill, node: server-0, for_s: 0.002}," +
        more + "{at_s: 0.11, do: reboot, node: site-0, for_s: 0.03}, {at_s: " + std::to_string(added) +
        ", do: pool, change: add, nodes: [server-1]}"));
    const RunFacts facts = simulator.finish();
    return is_sure_of_its_copies({simulator.scenario(), facts.faults, simulator.map_history()});
  };
  EXPECT_TRUE(is_sure(0.105));
  EXPECT_FALSE(is_sure(0.105, "{at_s: 0.104, do: pause, node: upper-0, for_s: 0.002},"));
  EXPECT_TRUE(is_sure(0.12));
  EXPECT_FALSE(is_sure(0.12, "{at_s: 0.13, do: kill, node: upper-0, for_s: 0.002},"));
}

TEST(Verdict, FailsASiteThatIsNotServedLongAfterTheLastFault) {
  Coverage coverage;
  const std::string probe = "{at_s: 0.15, do: surge, uplink_load: 0.5, downlink_load: 0.5}";
  EXPECT_FALSE(judge(small_pool("{at_s: 0.01, do: kill, node: server-0}," + probe), coverage));
  Scenario cut_off = small_pool("{at_s: 0.01, do: kill, node: server-0}," + probe);
  cut_off.settings.tdd_pattern = "U";
  cut_off.traffic.downlink_load = 0;
  EXPECT_EQ(judge(cut_off, coverage).value_or(Failure{}).headline, "left a site without downlink");
}

struct Planted {
  const char* bug;
  const char* symptom;  ///< the whole headline
  Family family;
  std::uint64_t first_seed;  ///< one that shows it, so that the test is quick
};

void PrintTo(const Planted& planted, std::ostream* out) { *out << planted.bug; }

class PlantedBugs : public testing::TestWithParam<Planted> {};

// skip_block_check needs a fault that no event makes, so it is among the simulator's named schedules.
TEST_P(PlantedBugs, AreFoundByTheirOwnSymptomAndReplayFromAFile) {
  const Planted& planted = GetParam();
  const std::vector<std::string> overrides = {std::string("planted_bug=") + planted.bug};
  const std::uint64_t end = 2001;
  Result result = search(planted.family, planted.first_seed, end - planted.first_seed, overrides);
  // A bug has several symptoms, and any change of timing changes which comes first. Only its own counts, and
  // those that are passed over must be its doing too.
  for (int others = 0;
       others < 20 && !result.failures.empty() && result.failures[0].headline != planted.symptom; ++others) {
    const std::uint64_t seed = result.failures[0].scenario.seed;
    expect_no_failure(search(planted.family, seed, 1, {"planted_bug=none"}));
    Coverage unused;
    EXPECT_EQ(judge(parse_scenario(to_yaml(result.failures[0].scenario)), unused).value_or(Failure{}).details,
              result.failures[0].details);
    result = search(planted.family, seed + 1, end - seed - 1, overrides);
  }
  ASSERT_EQ(result.failures.size(), 1U);
  ASSERT_EQ(result.failures[0].headline, planted.symptom) << "at seed " << result.failures[0].scenario.seed;
  const Failure failure = shrink(result.failures[0]);

  Coverage coverage;
  const std::string file = to_yaml(failure.scenario);
  EXPECT_EQ(judge(parse_scenario(file), coverage).value_or(Failure{}).details, failure.details);
  EXPECT_FALSE(judge(parse_scenario(file, {"planted_bug=none"}), coverage));
}

constexpr const char* kSilentLoss =
    "broke one_outcome (acknowledged, but never delivered) and two_copies (acknowledged, but never "
    "delivered)";

constexpr const char* kFreed = "freed an acknowledged block that no application had";
constexpr const char* kFalseBackup = "said that a sound ledger had gone back";

std::vector<Planted> planted_bugs() {
  using enum Family;
  return {
      {"ack_before_copy", "broke two_copies (acknowledged before two servers held it)", kFaults, 2},
      {"trust_dead_life", kSilentLoss, kFaults, 624},
      {"no_repair", kSilentLoss, kFaults, 4},
      {"deliver_past_mark", "broke one_outcome (delivered before it was acknowledged)", kFaults, 2},
      {"skip_gaps", "broke in_order (delivered while an earlier block was missing)", kFaults, 112},
      {"marks_once", kSilentLoss, kFaults, 56},
      {"wrapped_slot", "broke downlink (aired, but nothing was submitted for it)", kFaults, 160},
      {"admit_everything", "broke on_time", kFaults, 97},
      {"no_room_at_the_mark", "left a user stuck (never acknowledged)", kFaults, 701},
      {"leave_at_once", kSilentLoss, kFaults, 4},
      {"end_at_once", kSilentLoss, kFaults, 3},
      {"trust_old_leave", "broke in_order (its user ended without its site's word)", kFaults, 124},
      {"no_third_copy", kSilentLoss, kDisasters, 13},
      {"confirm_unsynced", "broke two_copies (delivered, lost by the application, and not delivered again)",
       kDisasters, 492},
      {"reuse_numbers",
       "broke one_outcome (sent as a user that its site had forgotten) and two_copies (a server held "
       "other bytes than the device sent)",
       kDisasters, 4},
      {"ignore_site_boot", "broke downlink (aired twice)", kStale, 5},
      {"same_run", kFreed, kLedger, 2},
      {"any_digest", kFreed, kLedger, 10},
      {"drop_below_cursor", kFreed, kLedger, 5},
      {"late_in_order", "delivered a number again or out of order", kLedger, 7},
      {"no_open_digests", "repeated a block though no site went back", kLedger, 39},
      {"trust_successor", "lost a block in silence", kLedger, 16},
      {"forget_confirmed", kFalseBackup, kLedger, 20},
      {"guess_term", kFalseBackup, kLedger, 210},
  };
}

INSTANTIATE_TEST_SUITE_P(Search, PlantedBugs, testing::ValuesIn(planted_bugs()));

// Each file is a shrunken schedule that the search once found to fail.
TEST(Search, OldFailuresStayFixed) {
  Coverage coverage;
  for (const auto& file : std::filesystem::directory_iterator(RANPOOL_SOURCE_DIR "/tests/search/fixed")) {
    // A spool can hide the loss of a block's last copy.
    for (const std::vector<std::string>& overrides : {std::vector<std::string>{}, {"spool.mb=off"}}) {
      const auto failure = judge(load_scenario(file.path(), overrides), coverage);
      EXPECT_FALSE(failure) << file.path() << "\n"
                            << failure.value_or(Failure{}).headline << "\n"
                            << failure.value_or(Failure{}).details;
    }
  }
  EXPECT_GE(coverage.schedules, 3U);
}

TEST(Search, SwampedServersServeEverySite) {
  Coverage coverage;
  Scenario scenario = load_scenario(RANPOOL_SOURCE_DIR "/tests/search/open/swamped-servers-end-no-block.yaml",
                                    {"spool.mb=off"});
  // Any change of timing changes which seeds show it.
  std::optional<Failure> failure;
  for (int left = 48; left > 0 && !failure; --left, ++scenario.seed) failure = judge(scenario, coverage);
  // The mark covers this symptom alone.
  if (failure) {
    EXPECT_EQ(failure->headline, "left a site without uplink");
  }
  const test::OpenBug open_bug("H54");
  EXPECT_FALSE(failure) << failure.value_or(Failure{}).headline;
}

/// The first failure of that schedule, from its own seed plus `first` on.
std::optional<Failure> first_failure(const std::string& file, int first, int seeds) {
  Coverage coverage;
  Scenario scenario = load_scenario(RANPOOL_SOURCE_DIR "/tests/search/" + file, {});
  scenario.seed += first;
  std::optional<Failure> failure;
  for (int left = seeds; left > 0 && !failure; --left, ++scenario.seed) failure = judge(scenario, coverage);
  return failure;
}

void expect_none_fails(const std::string& file, int first, int seeds) {
  const std::optional<Failure> failure = first_failure(file, first, seeds);
  EXPECT_FALSE(failure) << failure.value_or(Failure{}).headline;
}

constexpr int kSeedsOfATest = 20;
class ReplacedNodesServeEachOther : public testing::TestWithParam<int> {};

TEST_P(ReplacedNodesServeEachOther, AndASettledEndIsFinal) {
  expect_none_fails("replaced-side-serves-on.yaml", GetParam(), kSeedsOfATest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplacedNodesServeEachOther, testing::Range(0, 200, kSeedsOfATest));

TEST(Search, ASettledEndIsFinalThoughEachServerHasTwoHosts) {
  expect_none_fails("two-hosts-of-each-server.yaml", 0, 48);
}

TEST(Search, AnAcceptCoversNoLaterAckOfAReplacedPool) {
  expect_none_fails("replaced-pool-serves-on.yaml", 0, 1);
}

TEST(Search, AReplacedUpperNodeBesideTwoOfFiveServersGetsNoAckAfterAnAccept) {
  expect_none_fails("replaced-minority-serves-on.yaml", 0, 1);
}

/// Only that symptom counts as the bug, so that its mark hides no other failure. Any change of timing changes
/// which seeds show it.
void expect_open(const char* bug, const std::string& file, const std::string& symptom, int first = 0) {
  const std::optional<Failure> failure = first_failure("open/" + file, first, 24);
  if (failure) {
    EXPECT_EQ(failure->headline, symptom);
  }
  const test::OpenBug open_bug(bug);
  EXPECT_FALSE(failure);
}

TEST(Search, AUserThatHasLeftIsEndedAfterCutsRebootsAndRemovals) {
  expect_none_fails("user-leaves-and-never-ends.yaml", 0, 1);
}

TEST(Search, AReplacedUpperNodeHandsOverNoBlockOfAUserThatItHasEnded) {
  expect_none_fails("replaced-node-has-ended-a-clones-user.yaml", 0, 1);
}

constexpr int kWideSurges = 4;
class ACrashInAWideSurge : public testing::TestWithParam<int> {};

TEST_P(ACrashInAWideSurge, MakesNoSlotLate) {
  expect_none_fails("crash-in-a-wide-surge.yaml", GetParam(), kWideSurges);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ACrashInAWideSurge, testing::Range(0, 24, kWideSurges));

TEST(Search, ACrashInASurgeBothWaysMakesNoSlotLate) {
  expect_open("T2", "crash-in-a-surge-both-ways.yaml", "broke on_time, with a crash");
}

TEST(Search, ACrashInASurgeOfSlowBlocksMakesNoSlotLate) {
  expect_open("T2", "crash-in-a-surge-of-slow-blocks.yaml", "broke on_time in a surge, with a crash", 6);
}

TEST(Search, ASiteThatIsReplacedForAMomentLeavesItsLedgerSound) {
  expect_open("W8111", "site-is-replaced-for-a-moment.yaml", kFalseBackup);
}

TEST(Search, AnAddedSiteThatOnlyCrashesRaisesNoPage) {
  Scenario scenario =
      load_scenario(RANPOOL_SOURCE_DIR "/tests/search/added-site-crashes-with-two-servers.yaml", {});
  // The search's own verdict allows a page once two domains have restarted.
  for (int left = 8; left > 0; --left, ++scenario.seed) {
    const RunFacts facts = sim::Simulator(scenario).finish();
    EXPECT_EQ(facts.counter(node::Counter::runs_in_doubt), 0);
    EXPECT_EQ(facts.counter(node::Counter::users_cut_short), 0);
  }
}

class ACrashAmongSlowBlocks : public testing::TestWithParam<int> {};

// The marked test's schedule, on seeds that do not show its bug. Each takes about 7 s.
TEST_P(ACrashAmongSlowBlocks, MakesNoSlotLate) {
  expect_none_fails("open/crash-in-a-surge-of-slow-blocks.yaml", GetParam(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ACrashAmongSlowBlocks, testing::Values(0, 1, 2, 3, 4, 5, 7, 8, 9, 10));

TEST(Search, AnOrphanWithManyGapsLeavesTheServersInTime) {
  expect_open("H4100", "orphan-with-a-hundred-gaps.yaml", "left blocks on a server");
}

TEST(Search, ALossPagesThoughAServersOtherHostHeldTheBlocks) {
  expect_none_fails("old-host-holds-the-last-blocks.yaml", 0, 48);
}

TEST(Search, ARepairThatIsStuckIsStillReported) {
  Coverage coverage;
  const std::optional<Failure> failure =
      judge(load_scenario(RANPOOL_SOURCE_DIR "/tests/search/three-crashes-without-the-third-copy.yaml",
                          {"planted_bug=no_repair"}),
            coverage);
  ASSERT_TRUE(failure);
  EXPECT_TRUE(failure->headline.ends_with("two_copies (acknowledged, but never delivered)"))
      << failure->headline;
}

class CrashesThatOutrunARepair : public testing::TestWithParam<int> {};

TEST_P(CrashesThatOutrunARepair, AreJudgedWithTheThirdCopy) {
  Coverage coverage;
  Scenario scenario =
      load_scenario(RANPOOL_SOURCE_DIR "/tests/search/three-crashes-without-the-third-copy.yaml",
                    {"traffic.uplink_load=0.7"});
  scenario.seed += GetParam();
  const std::optional<Failure> failure = judge(scenario, coverage);
  EXPECT_FALSE(failure) << failure.value_or(Failure{}).headline;
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashesThatOutrunARepair, testing::Range(0, 48));

}  // namespace
}  // namespace ranpool::rig::search
