#include "base/error.h"
#include "upper/import.h"
#include "upper/played_pool.h"

namespace ranpool::upper {
namespace {

using protocol::Vacancy;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr RunId kSecondRun = 200;
// The entries beyond which 0.7.1 forgot blocks.
constexpr Seq kFormerBound = 65'536;
constexpr Flags kInDoubt{.in_doubt = true};

using Runs = PlayedPool;

auto is_late(Seq seq, const fake::Block& bytes, Flags flags) {
  return FieldsAre(FieldsAre(kUser, seq, bytes), flags, testing::_);
}

TEST_F(Runs, NothingIsFreedOrCalledSafeBeforeItsSync) {
  stage.application.syncs = false;
  release(0);
  mark(1);
  pass(millis(20));
  release({run, kUser, 0}, {});
  EXPECT_EQ(delivered(), Seqs{0});
  EXPECT_THAT(confirmed_to(0), IsEmpty());
  EXPECT_THAT(stage.sent<protocol::Safe>(), IsEmpty());
  stage.application.syncs = true;
  pass(millis(4));
  EXPECT_EQ(confirmed_to(0), Seqs{0});
  EXPECT_EQ(stage.sent<protocol::Safe>().at(0).block.seq, 1);
}

TEST_F(Runs, TheApplicationKnowsAFreshRunsUsersBeforeTheRunHearsOfThemFromALaterLife) {
  begin(kSecondRun, Phase::kFresh);
  reports = false;
  pass(millis(4));
  const Generation generation = stage.application.present.at(kUser);
  restart_upper();
  stage.application.present.clear();
  stage.log.clear();
  begin(kSecondRun, Phase::kFresh);
  EXPECT_THAT(stage.sent<protocol::Recorded>(), ElementsAre(FieldsAre(generation, false, 2)));
  EXPECT_THAT(stage.application.present, testing::Contains(testing::Pair(kUser, generation)));
}

TEST_F(Runs, ABlockThatIsSentAgainAfterACrashComesOnceHoweverLateItsFirstCopyIs) {
  begin(kSecondRun);
  origin.is_resent = true;
  release(0);
  say(kept(1, 1));
  restart_upper();
  origin.is_resent = false;
  release_of(kFirstRun, 0, 2, 1);
  EXPECT_EQ(confirmed_to(2), Seqs{0});
  EXPECT_EQ(delivered(), Seqs{0});
  EXPECT_THAT(stage.application.late, IsEmpty());
  EXPECT_THAT(stage.application.in_doubt, IsEmpty());
}

TEST_F(Runs, ARunWithoutTheLastWordStillSpeaksForItsOwnCopiesOfAUserThatLeaves) {
  begin(kSecondRun);
  release(0);
  say(kept(1));
  release_of(kFirstRun, 1);
  release(2);
  say(protocol::Leave{kept(1)});
  pass(millis(20));
  EXPECT_EQ(stage.application.in_doubt.size(), 1) << "only the first run's";
  EXPECT_THAT(confirmed_to(0, kSecondRun), testing::Contains(2));
}

TEST_F(Runs, AnUnacknowledgedCopyOfAUserThatLeftMakesNoGapHoweverLateItIs) {
  begin(kSecondRun);
  release(0);
  say(kept(1));
  release_of(kFirstRun, 1);
  servers[2].census = {{{kSecondRun, kUser, 3}}};
  say(protocol::Leave{kept(1)});
  pass(millis(20));
  restart_upper();
  begin(kSecondRun);
  release(3, 2, 1);
  pass(millis(4));
  EXPECT_EQ(confirmed_to(2), Seqs{3});
  servers[2].census = {};
  say(protocol::Mark{{kUser, first_seq(1)}});
  pass(millis(300));
  release(2);
  pass(millis(4));
  EXPECT_EQ(ends().size(), 1);
  EXPECT_THAT(stage.application.gaps, IsEmpty());
  EXPECT_EQ(stage.application.in_doubt.size(), 1) << "only the first run's";
  EXPECT_THAT(stage.application.late, IsEmpty());
}

TEST_F(Runs, AMarkVouchesOnlyForItsOwnRunsCopies) {
  release(0);
  begin(kSecondRun);
  say(kept(1, 1));
  pass(millis(10));
  EXPECT_THAT(delivered(), IsEmpty());
  EXPECT_THAT(stage.sent<protocol::Want>().at(0), FieldsAre(FieldsAre(kUser, 0), 1));
  say(protocol::OldMark{{kFirstRun, kUser, 0}, 1});
  EXPECT_EQ(delivered(), Seqs{0});
  EXPECT_THAT(stage.application.in_doubt, IsEmpty());
}

/// The first run has sent block 0, and the second gives it up.
class GiveUp : public PlayedPool {
 protected:
  /// The first run's warrant is 0, and memory that is not the latest makes it odd.
  void succeed(protocol::Warrant::Number kept_warrant, bool has_age, Phase phase = Phase::kWaiting) {
    release(0);
    stage.play({kSite}, kUpper, [&](auto& outbox) {
      outbox.add(protocol::RunContext{kSecondRun});
      outbox.add(protocol::RunStart{.upper = upper_boot, .has_age = has_age});
      outbox.add(protocol::PairNotice{slot_at(millis(1000)), pair, phase, {}, 0, kept_warrant});
    });
    run = kSecondRun;
    reports = false;
  }
  void give_up() { say(protocol::GivenUp{kept(0, 1), 1}); }
  void expect_in_doubt() {
    EXPECT_THAT(stage.application.late, ElementsAre(is_late(0, fake::block_of(kUser, 0), kInDoubt)));
  }
};

TEST_F(GiveUp, OfARunWithTheLatestMemoryFreesItsForebearsCopiesForGood) {
  succeed(0, true);
  give_up();
  pass(millis(4));
  EXPECT_EQ(confirmed_to(0, kFirstRun), Seqs{0});
  restart_upper();
  release_of(kFirstRun, 0, 2, 1);
  EXPECT_EQ(confirmed_to(2, kFirstRun), Seqs{0});
  EXPECT_THAT(stage.application.late, IsEmpty());
}

// W8104
TEST_F(GiveUp, ByALeaveFreesThemToo) {
  succeed(0, true);
  say(protocol::Leave{kept(0, 1)});
  pass(millis(4));
  EXPECT_EQ(confirmed_to(0, kFirstRun), Seqs{0});
  EXPECT_THAT(ends(), ElementsAre(FieldsAre(kUser, 0, true)));
  EXPECT_THAT(stage.application.late, IsEmpty());
}

TEST_F(GiveUp, ByALeaveFreesThemThoughTheWarrantWasWithdrawnWhileTheSiteWasDown) {
  release(0);
  reports = false;
  say(2, protocol::HandedOn{});
  servers[2].is_up = false;
  stage.host(kUpper).known_map().learn({1, {{NodeId::server(2), {.is_drained = true}}}});
  pass(millis(100));
  ASSERT_EQ(stage.turns[kSite.index()].warrant, 1);
  succeed(0, true, Phase::kServing);
  say(protocol::Leave{kept(0, 1)});
  pass(millis(20));
  EXPECT_THAT(ends(), ElementsAre(FieldsAre(kUser, 0, true)));
  EXPECT_THAT(stage.application.in_doubt, IsEmpty());
  EXPECT_THAT(stage.application.late, IsEmpty());
}

TEST_F(GiveUp, ByALeaveOfARunThatCannotTellItsMemorysAgeFreesOnlyItsOwnCopies) {
  succeed(0, false);
  say(protocol::Leave{kept(0, 1)});
  expect_in_doubt();
}

// W8105
TEST_F(GiveUp, FreesTheCopiesOfAForebearThatTheLedgerNeverKnew) {
  succeed(0, true);
  give_up();
  release_of(kSecondRun + 1, 0);
  EXPECT_EQ(confirmed_to(0, kSecondRun + 1), Seqs{0});
  EXPECT_THAT(stage.application.late, IsEmpty());
}

TEST_F(GiveUp, OfARunWithOlderMemoryFreesOnlyItsOwnCopies) {
  succeed(1, true);
  give_up();
  expect_in_doubt();
}

TEST_F(GiveUp, OfARunThatCannotTellItsMemorysAgeFreesOnlyItsOwnCopies) {
  succeed(0, false);
  give_up();
  expect_in_doubt();
}

TEST_F(GiveUp, OfARunThatServedBeforeItWasRecordedFreesOnlyItsOwnCopies) {
  release(0);
  begin(kSecondRun);
  give_up();
  expect_in_doubt();
}

TEST_F(Runs, AfterARollbackTheRivalOfEachBlockComesLateAndItsUserEnds) {
  for (const Seq seq : {0, 1}) release(seq);
  mark(2);
  pass(millis(4));
  stage.log.clear();
  begin(kSecondRun);
  release({run, kUser, 1}, rival_of(kUser, 1));
  say(kept(2, 1));
  pass(millis(20));
  EXPECT_EQ(delivered(), (Seqs{0, 1}));
  EXPECT_THAT(stage.application.late, ElementsAre(is_late(1, rival_of(kUser, 1), {true, true})));
  EXPECT_THAT(stage.sent<protocol::Safe>(), IsEmpty());
  EXPECT_THAT(stage.sent<Vacancy>().at(0), FieldsAre(FieldsAre(kUser, first_seq(1)), 0));
  EXPECT_EQ(ends().size(), 1);
  EXPECT_EQ(stage.application.present.at(kUser), 1);

  // The site's third copy is freed only by name.
  for (const Seq seq : {1, 2}) say(protocol::Stray{{run, kUser, seq}});
  pass(millis(4));
  EXPECT_THAT(stage.sent<protocol::Confirm>(kUpper, kSite),
              ElementsAre(FieldsAre(FieldsAre(run, kUser, 1), 0, 0)));
  EXPECT_THAT(stage.sent<protocol::Lacking>(kUpper, kSite), ElementsAre(FieldsAre(FieldsAre(run, kUser, 2))));
}

TEST_F(Runs, ABlockThatARolledBackSiteKnowsNothingOfDoesNotWaitForEver) {
  begin(kSecondRun);
  say(kept(0, 0));
  release_of(kFirstRun, 0);
  pass(millis(40));
  EXPECT_EQ(delivered(), Seqs{0});
  EXPECT_EQ(stage.application.in_doubt.size(), 1);
  EXPECT_EQ(counter(Counter::users_disowned), 1);
}

TEST_F(Runs, AnotherUsersEqualBytesAreAnotherBlock) {
  origin.is_resent = true;
  release(0);
  mark(1);
  origin = {kSecondRun};
  release_of(kSecondRun, 0);
  EXPECT_THAT(stage.application.late, ElementsAre(is_late(0, fake::block_of(kUser, 0), kInDoubt)));
}

TEST_F(Runs, ARebootedSitesNewUsersDoNotWaitForItsOldOnes) {
  release(1);
  servers[1].is_up = servers[2].is_up = false;
  begin(kSecondRun, Phase::kFresh);
  pass(millis(500));
  begin(run, Phase::kFresh);
  EXPECT_EQ(stage.sent<protocol::Recorded>().back().first, 1);
  EXPECT_EQ(stage.application.present.at(kUser), 1);
  origin = {run};
  release(first_seq(1));
  mark(first_seq(1) + 1);
  EXPECT_EQ(delivered(), Seqs{first_seq(1)});
  EXPECT_THAT(ends(), IsEmpty());

  restart_upper();
  pass(millis(10));
  origin = {kFirstRun};
  servers[1].is_up = servers[2].is_up = true;
  for (const Seq seq : {1, 0}) release_of(kFirstRun, seq, 1, 2);
  pass(millis(50));
  EXPECT_EQ(delivered(), (Seqs{first_seq(1), 0, 1}));
  EXPECT_THAT(ends(), ElementsAre(FieldsAre(kUser, 0, true)));
  EXPECT_EQ(stage.application.ends.size(), stage.settings.users_per_site());
}

TEST_F(Runs, AnOrphanWaitsForWhatAServerHolds) {
  release(1);
  servers[2].census = {{{kFirstRun, kUser, 0}}};
  begin(kSecondRun, Phase::kFresh);
  pass(millis(300));
  EXPECT_THAT(delivered(), IsEmpty());
  release_of(kFirstRun, 0, 2, 1);
  servers[2].census = {};
  pass(millis(20));
  EXPECT_EQ(delivered(), (Seqs{0, 1}));
  EXPECT_THAT(stage.application.gaps, IsEmpty());
  EXPECT_EQ(ends().size(), 1);
}

TEST_F(Runs, ASealCountsOnlyOnceAllThatTheRunMarkedHasComeAndFreesNothing) {
  const auto is_sealed = [&] {
    pass(millis(4));
    return std::ranges::any_of(stage.sent<protocol::Recorded>(), &protocol::Recorded::is_sealed);
  };
  release(1);
  mark(1);
  say(protocol::Seal{upper_boot});
  EXPECT_FALSE(is_sealed());
  release(0);
  say(protocol::Seal{upper_boot + 1});
  EXPECT_FALSE(is_sealed());
  EXPECT_EQ(stage.counter(kUpper, Counter::sites_serving), 1);
  say(protocol::Seal{upper_boot});
  EXPECT_TRUE(is_sealed());
  EXPECT_EQ(stage.counter(kUpper, Counter::sites_serving), 0);
  EXPECT_EQ(confirmed_to(0), Seqs{0});
}

TEST_F(Runs, AReplayBeginsNoRun) {
  --upper_boot;
  begin(kSecondRun, Phase::kFresh);
  ++upper_boot;
  run = kFirstRun;
  pass(millis(50));
  EXPECT_THAT(stage.application.ends, IsEmpty());
}

TEST_F(Runs, AnIdleNodeWritesNothingToTheStore) {
  pass(millis(100));
  const auto before = stage.turns;
  ASSERT_FALSE(before.empty());
  pass(millis(65'000));
  EXPECT_TRUE(stage.turns == before);
}

TEST_F(Runs, AnImportedCursorThatIsTooHighDropsNothing) {
  decltype(fake::Application::ledgers) imported;
  for (const Entry& entry : imported_ledger(0, 1, std::array{StoredCursor{kUser, 2}}))
    imported[1][entry.key] = entry;
  stage.turns.clear();
  stage.application.ledgers = imported;
  restart_upper();
  origin = {};
  for (const Seq seq : {1, 2}) release_of(0, seq);
  begin(kSecondRun);
  say(protocol::Splice{{kUser, 3}, 0, 3});
  say(protocol::OldMark{{0, kUser, 2}, 3});
  EXPECT_THAT(stage.application.late, ElementsAre(is_late(1, fake::block_of(kUser, 1), {true, true})));
  EXPECT_EQ(delivered(), Seqs{2});
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
}

TEST_F(Runs, NoCopyBelowADrainedSitesImportedCursorsComesAgain) {
  stage.turns.clear();
  stage.application.ledgers.clear();
  const Seq cursor = first_seq(1) + 2;
  for (const Entry& entry : imported_ledger(0, 1, std::array{StoredCursor{kUser, cursor}}))
    stage.application.ledgers[1][entry.key] = entry;
  reports = false;
  stage.start(kUpper);
  ++upper_boot;
  stage.host(kUpper).known_map().learn({1, {{kSite, {.is_drained = true}}}});
  pass(millis(5));
  origin = {};
  release_of(0, cursor - 1);
  // Another server starts only after the site has been added again, and has an earlier user's block too.
  restart_upper();
  stage.host(kUpper).known_map().learn({2, {}});
  for (const Seq seq : {cursor - 2, Seq{7}}) release_of(0, seq);
  pass(millis(5));
  EXPECT_THAT(stage.application.late, IsEmpty());
}

TEST_F(Runs, ABlankLedgerGivesNoNewUserTheGenerationOfAHeldBlock) {
  stage.turns.clear();
  stage.application.ledgers.clear();
  servers[2].census = {{{0, kUser, 0}}};
  reports = false;
  restart_upper();
  pass(millis(5));
  begin(kSecondRun, Phase::kFresh);
  pass(millis(20));
  EXPECT_EQ(stage.application.present.at(kUser), 1);
  origin = {};
  for (const Seq seq : {0, 1}) release_of(0, seq, 2, 1);
  EXPECT_EQ(delivered(), (Seqs{0, 1}));
}

TEST_F(Runs, UsersThatComeAndGoDoNotGrowTheLedger) {
  const auto serve = [&](Generation generation) {
    release(first_seq(generation));
    say(protocol::Leave{kept(first_seq(generation) + 1)});
    pass(millis(3));
  };
  serve(0);
  const std::size_t entries = stage.application.ledgers[1].size();
  for (Generation generation = 1; generation < 50; ++generation) serve(generation);
  EXPECT_EQ(stage.application.ledgers[1].size(), entries);
  restart_upper();
  for (Generation generation = 0; generation < 50; ++generation) release(first_seq(generation), 2, 1);
  EXPECT_EQ(confirmed_to(2).size(), 50);
  EXPECT_EQ(delivered().size(), 50);
  EXPECT_THAT(stage.application.late, IsEmpty());
}

TEST_F(Runs, ABacklogInDoubtComesOnceHoweverLongItIs) {
  stage.logging = false;
  begin(kSecondRun, Phase::kFresh);
  for (Seq seq = 0; seq < kFormerBound + 1000; ++seq) {
    if (seq == 400) pass(millis(4));
    stage.application.syncs = seq < 400;
    release_of(kFirstRun, seq);
  }
  stage.logging = true;
  for (const Seq seq : {Seq{1}, Seq{600}}) release_of(kFirstRun, seq, 2, 1);
  EXPECT_EQ(confirmed_to(2), Seqs{1}) << "the other is not synced";
  stage.application.syncs = true;
  pass(millis(100));
  restart_upper();
  for (const Seq seq : {Seq{0}, Seq{600}, kFormerBound + 9}) release_of(kFirstRun, seq);
  EXPECT_THAT(stage.application.late, IsEmpty());
  EXPECT_EQ(delivered().size(), kFormerBound + 1000);
}

// No two of its blocks in a row are of one run, so none can share an entry.
TEST_F(Runs, ALongLedgerRepeatsNoBlock) {
  stage.logging = false;
  begin(kSecondRun, Phase::kFresh);
  const auto release_all = [&] {
    for (Seq seq = 0; seq < kFormerBound + 10; ++seq) release_of(kFirstRun + seq % 2, seq);
  };
  release_all();
  release_all();
  restart_upper();
  release_all();
  EXPECT_THAT(stage.application.late, IsEmpty());
  EXPECT_EQ(delivered().size(), kFormerBound + 10);
}

TEST_F(Runs, AStopLeavesBlocksUnsyncedIfTheyWaitAndTheirSiteStopsToo) {
  release(1);
  pass(millis(4));
  stage.tell_to_stop(kUpper);
  EXPECT_EQ(stage.counter(kUpper, Counter::stops_unsynced), 0);
  say(protocol::Seal{});
  stage.tell_to_stop(kUpper);
  EXPECT_EQ(stage.counter(kUpper, Counter::stops_unsynced), 1);
}

TEST_F(Runs, AnEditedEntryIsRefused) {
  release(0);
  mark(1);
  const auto ledgers = stage.application.ledgers;
  for (const auto& [key, entry] : ledgers.at(1)) {
    stage.application.ledgers = ledgers;
    stage.application.ledgers[1][key].value[20] ^= 1;
    EXPECT_THAT([&] { stage.start(kUpper); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("site-1's ledger")));
  }
}

}  // namespace
}  // namespace ranpool::upper
