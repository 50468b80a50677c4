// A SIGKILL can land between any two instructions. These tests single-step a life, keep every distinct state
// that a kill could leave, and start a new life from each.

#include <gmock/gmock.h>

#include <csignal>
#include <map>
#include <set>

#include "rig/application/application.h"
#include "rig/cell/fakes.h"
#include "ru/kept_memory.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

#if defined(__x86_64__) && !defined(RANPOOL_SANITIZED)

struct Remains {
  std::vector<std::uint8_t> memory;
  std::uint64_t events = 0;
  std::size_t planned = 0;  ///< attempts that the radio unit had been told of
};

/// Everything that a kill during `life` could leave of these.
std::vector<Remains> every_crash(Bytes memory, const FakeRecorder& history,
                                 const std::atomic<std::size_t>& planned, const std::function<void()>& life) {
  static std::function<void()> after_each_instruction;
  std::vector<Remains> all(2000, {{memory.begin(), memory.end()}, history.counted, planned});
  std::size_t last = 0;
  after_each_instruction = [&] {
    if (all[last].events == history.counted && all[last].planned == planned &&
        std::ranges::equal(all[last].memory, memory)) {
      return;
    }
    Remains& next = all.at(++last);
    std::ranges::copy(memory, next.memory.begin());
    next.events = history.counted;
    next.planned = planned;
  };
  const auto before = std::signal(SIGTRAP, [](int) { after_each_instruction(); });
  constexpr std::uint64_t kTrapFlag = 0x100;
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | kTrapFlag);
  life();
  __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() & ~kTrapFlag);
  std::signal(SIGTRAP, before);
  all.resize(last + 1);
  return all;
}

void restore(const Remains& remains, MutableBytes memory, FakeRecorder& history) {
  std::ranges::copy(remains.memory, memory.begin());
  history.counted = remains.events;
}

/// Starts `next` on what a life of `dead` left.
void inherit(FakeSite& next, const FakeSite& dead, const Remains& remains) {
  restore(remains, next.memory.bytes(), next.history);
  next.history.attempts.assign(dead.history.attempts.begin(), dead.history.attempts.begin() + remains.events);
  next.planned.assign(dead.planned.begin(), dead.planned.begin() + remains.planned);
  next.planned_count = remains.planned;
}

void expect_marks_follow_the_history(FakeSite& site) {
  std::set<std::pair<UserId, Seq>> acked;
  for (const history::Attempt& attempt : site.history.attempts) {
    if (attempt.end == history::End::kAcked) {
      ASSERT_TRUE(acked.emplace(attempt.user, attempt.seq).second);
    }
  }
  for (UserId user = 0; user < 3; ++user) {
    Seq mark = 0;
    while (acked.contains({user, mark})) ++mark;
    ASSERT_EQ(site.cell->mark(user), mark);
  }
  ASSERT_EQ(Cell::totals(site.memory.bytes()).acked, acked.size());
}

/// Plays the rest of the run. `blocks` is how many there must be, if that is known.
void expect_one_end_each(FakeSite& site, std::optional<std::uint64_t> blocks) {
  site.restart();
  expect_marks_follow_the_history(site);
  site.slot = 0;  // as with a clock that was set back
  site.run(120);
  ASSERT_TRUE(site.drained());
  expect_marks_follow_the_history(site);
  if (blocks) {
    ASSERT_EQ(Cell::totals(site.memory.bytes()).created, *blocks);
  }

  std::map<std::pair<UserId, Slot>, Seq> ends;
  std::map<std::pair<UserId, Seq>, std::uint64_t> digests;
  for (const history::Attempt& attempt : site.history.attempts) {
    ASSERT_TRUE(ends.try_emplace({attempt.user, attempt.slot}, attempt.seq).second);
    const auto [first, fresh] = digests.try_emplace({attempt.user, attempt.seq}, attempt.digest);
    ASSERT_EQ(first->second, attempt.digest);
    ASSERT_EQ(attempt.first_offer, fresh);
    ASSERT_LE(attempt.t, site.scenario.settings.deadline_of(attempt.slot));
  }
  for (const ru::PlannedBlock& block : site.planned) {
    ASSERT_EQ(ends.at({block.pusch.user, block.pusch.slot}), block.seq);
  }
}

void crash_a_site_everywhere(const std::vector<std::string>& overrides, std::optional<std::uint64_t> blocks) {
  const Scenario scenario = parse_scenario(R"(
{sites: 1, carriers_per_site: 1, duration_s: 0.01, carrier: {users: 3, prbs: 6}, harq: {processes: 4},
 traffic: {uplink_load: 0.7, small_share: 0.8, snr_db: 9}})",
                                           overrides);
  FakeSite first(scenario);
  first.verdict = any_end;
  first.run(1);
  // A trace's ring of rows is last in the memory, and this life uses only its start.
  const Bytes memory = first.memory.bytes().first(std::min<std::size_t>(2048, first.memory.bytes().size()));
  const auto crashes = every_crash(memory, first.history, first.planned_count, [&] { first.run(13); });
  ASSERT_GT(crashes.size(), 200);
  for (const Remains& remains : crashes) {
    FakeSite next(scenario);
    inherit(next, first, remains);
    ASSERT_NO_FATAL_FAILURE(expect_one_end_each(next, blocks));
  }
}

TEST(Crash, EveryAttemptOfASiteEndsExactlyOnce) { crash_a_site_everywhere({}, {}); }

TEST(Crash, ABlockIsGivenUpIfAndOnlyIfThatIsRecorded) {
  const Scenario scenario = parse_scenario(R"(
{sites: 1, carriers_per_site: 1, duration_s: 0.01, carrier: {users: 3, prbs: 6},
 harq: {processes: 4, max_transmissions: 1}, traffic: {uplink_load: 0.7, small_share: 0.8, snr_db: 9}})");
  const auto pass_gaps = [](Cell& cell) {
    Seq passed = 0;
    for (UserId user = 0; user < 3; ++user) passed += cell.on_safe(user, cell.given_up_until(user));
    return passed;
  };
  FakeSite first(scenario);
  first.verdict = any_end;
  first.run(1);
  const Bytes memory = first.memory.bytes().first(std::min<std::size_t>(2048, first.memory.bytes().size()));
  Seq passed = 0;
  const auto crashes = every_crash(memory, first.history, first.planned_count, [&] {
    first.run(13);
    passed = pass_gaps(*first.cell);
  });
  ASSERT_GT(passed, 0);
  for (const Remains& remains : crashes) {
    FakeSite next(scenario);
    inherit(next, first, remains);
    next.restart();
    while (pass_gaps(*next.cell) > 0) {
    }
    std::set<std::pair<UserId, Seq>> settled;
    std::uint64_t acked = 0;
    for (const history::Attempt& attempt : next.history.attempts) {
      if (attempt.end == history::End::kAcked) ++acked;
      if (attempt.end == history::End::kAcked || attempt.gives_up) settled.emplace(attempt.user, attempt.seq);
    }
    for (UserId user = 0; user < 3; ++user) {
      Seq mark = 0;
      while (settled.contains({user, mark})) ++mark;
      ASSERT_EQ(next.cell->mark(user), mark);
    }
    ASSERT_EQ(Cell::totals(next.memory.bytes()).acked, acked);
  }
}

TEST(Crash, EveryTraceRowBecomesExactlyOneBlock) {
  const TempDir folder;
  std::string csv = "slot,site,carrier,user,prbs,mcs\n";
  for (int row = 0; row < 12; ++row)
    csv += std::to_string(row / 2) + ",0,0," + std::to_string(row % 3) + ",4,5\n";
  crash_a_site_everywhere({"traffic.trace=" + folder.write("t.csv", csv).string(), "duration_s=0.02"}, 12);
}

TEST(Crash, AnEntryIsKeptIfAndOnlyIfTheDeliveryIsRecorded) {
  const Scenario scenario = parse_scenario("{sites: 1, carriers_per_site: 1, carrier: {users: 2}}");
  const std::array<std::uint8_t, 16> block{};
  FakeRecorder history;
  SurvivingMemory memory(ReferenceApplication::surviving_bytes(scenario, 0));
  ReferenceApplication first(scenario, 0, history, memory.bytes());
  first.claim(0);
  const auto crashes = every_crash(memory.bytes(), history, 0, [&] {
    for (std::uint32_t key = 0; key < 2; ++key) first.deliver({1, key, block}, {0, key, {1}}, 0);
  });
  ASSERT_GT(crashes.size(), 15);
  for (const Remains& remains : crashes) {
    restore(remains, memory.bytes(), history);
    ReferenceApplication next(scenario, 0, history, memory.bytes());
    next.claim(0);
    ASSERT_THAT(next.ledger(0), testing::Optional(testing::SizeIs(remains.events)));
    ASSERT_EQ(ReferenceApplication::blocks_delivered(memory.bytes()), remains.events);
  }
}

TEST(Crash, APlacesOriginAndTheRollAreNeverHalfWritten) {
  const protocol::Settings settings =
      parse_scenario("{sites: 1, carriers_per_site: 1, carrier: {users: 2}}").settings;
  SurvivingMemory memory(ru::KeptMemory::bytes(settings));
  const MutableBytes head = memory.bytes().first(8192);
  const std::vector<std::uint8_t> old_roll = {1, 2};
  const std::vector<std::uint8_t> new_roll = {3, 4, 5};
  ru::KeptMemory kept(settings, memory.bytes());
  kept.set_has_users();
  kept.set_origin(1, 0, 4, 11);
  kept.save_roll(old_roll);
  FakeRecorder history;
  const auto crashes = every_crash(head, history, 0, [&] {
    kept.set_origin(1, 4, 5, 12);
    kept.save_roll(new_roll);
  });
  ASSERT_GT(crashes.size(), 4);
  for (const Remains& remains : crashes) {
    restore(remains, head, history);
    const ru::KeptMemory next(settings, memory.bytes());
    ASSERT_EQ(next.origin(1, 4), 11);
    ASSERT_TRUE(std::ranges::equal(next.roll(), old_roll) || std::ranges::equal(next.roll(), new_roll));
  }
}

TEST(Crash, RecoveryItselfMayDie) {
  struct Memory {
    UndoLog::State log;
    std::array<std::uint64_t, 2> values;
  } memory{};
  const MutableBytes bytes(reinterpret_cast<std::uint8_t*>(&memory), sizeof memory);
  FakeRecorder history;
  std::optional<UndoLog> log;
  const auto recover = [&] { log.emplace(memory.log, history); };
  recover();
  const auto crashes = every_crash(bytes, history, 0, [&] {
    for (std::uint64_t& value : memory.values) log->edit(value) = 1;
    log->commit(history::Air{});
  });
  for (const Remains& remains : crashes) {
    restore(remains, bytes, history);
    for (const Remains& again : every_crash(bytes, history, 0, recover)) {
      restore(again, bytes, history);
      recover();
      ASSERT_THAT(memory.values, testing::Each(remains.events));
    }
  }
}

#endif

TEST(Crash, OpenAttemptsEndAsMissedAtTheirDeadlinesAndGoAgain) {
  FakeSite site(parse_scenario("{sites: 1, duration_s: 0.05, traffic: {uplink_load: 0.5}}"));
  site.run(50);
  const std::size_t ended = site.history.attempts.size();
  const std::size_t open = site.planned.size() - ended;
  site.restart();
  site.run(51);
  EXPECT_EQ(site.history.attempts.size(), ended);
  site.run(200);
  EXPECT_EQ(site.counters.get(node::Counter::missed), open);
  for (const history::Attempt& attempt : site.history.attempts) {
    if (attempt.end != history::End::kMissed) continue;
    EXPECT_EQ(attempt.t, site.scenario.settings.deadline_of(attempt.slot));
  }
  EXPECT_TRUE(site.drained());
}

TEST(Crash, BlocksThatANarrowedCarrierCannotTakeAreGivenUp) {
  FakeSite site(parse_scenario("{sites: 1, duration_s: 0.025, traffic: {uplink_load: 0.5}}"));
  site.run(50);
  site.scenario.settings.prbs = 11;
  site.restart();
  site.run(200);
  int given_up = 0;
  for (const history::Attempt& attempt : site.history.attempts) {
    given_up += attempt.gives_up ? 1 : 0;
    EXPECT_TRUE(attempt.slot < 50 || attempt.gives_up == (attempt.prbs > 11));
  }
  EXPECT_GT(given_up, 0);
  while (!site.cell->giving_up().empty()) {
    const UserId user = site.cell->giving_up().front();
    ASSERT_GT(site.cell->on_safe(user, site.cell->given_up_until(user)), 0);
  }
  EXPECT_FALSE(site.cell->has_open_blocks());
}

TEST(Crash, BlocksThatBeganUnderAnotherBlockCheckAreGivenUp) {
  using enum protocol::BlockCheck;
  for (const auto& [then, now] : {std::pair{kPool, kCrc}, {kCrc, kPool}, {kCrc, kCrc}}) {
    Scenario scenario = parse_scenario("{sites: 1, duration_s: 0.025, traffic: {uplink_load: 0.5}}");
    scenario.settings.block_check = then;
    FakeSite site(scenario);
    site.run(50);
    site.scenario.settings.block_check = now;
    site.restart();
    site.run(200);
    ASSERT_GE(site.history.attempts.back().slot, 50);
    for (const history::Attempt& attempt : site.history.attempts)
      EXPECT_EQ(attempt.gives_up, attempt.slot >= 50 && then != now);
  }
}

TEST(ReferenceApplication, SyncsNothingWhileItsDiskIsFull) {
  const Scenario scenario =
      parse_scenario("{sites: 1, events: [{at_s: 0, do: full_disk, node: upper-0, for_s: 0.1}]}");
  FakeRecorder history;
  SurvivingMemory memory(ReferenceApplication::surviving_bytes(scenario, 0));
  ReferenceApplication application(scenario, 0, history, memory.bytes());
  application.claim(0);
  application.deliver({1, 0, std::array<std::uint8_t, 9>{}}, {0, 0, {1}}, 0);
  for (Nanos now = 0; now <= millis(100); now += millis(1)) ASSERT_EQ(application.unsynced(now), 1);
  EXPECT_EQ(application.unsynced(millis(100) + ReferenceApplication::kSyncTime), 0);
}

}  // namespace
}  // namespace ranpool::rig
