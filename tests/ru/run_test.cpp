#include <gmock/gmock.h>

#include "ru/played_pool.h"

namespace ranpool::ru {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): the tests are made of its messages
using history::End;
using node::Counter;
using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::Not;
using Phase = PairNotice::Phase;

constexpr UserId kUser = 1;

/// The test plays the upper node too.
class Runs : public PlayedPool {
 protected:
  Runs() {
    stage.admits = false;
    stage.run_until(0);
  }

  void say(const auto& message) { stage.say({kUpper}, kSite, stage.run(), message); }
  void give_roll(std::uint32_t number = 1, std::uint8_t members = 0b111) {
    stage.play({kUpper}, kSite, [&](Outbox& out) {
      out.add(RunContext{stage.run()});
      out.add_with(Roll{number}, fake::Block{members});
    });
  }
  void echo_marks(UserId first = 0) {
    for (UserId user = first; std::cmp_less(user, stage.settings.users_per_site()); ++user)
      say(Mark{{user, cell.mark(user)}});
  }
  void admit(Generation first = 0) {
    say(Recorded{first});
    give_roll();
    echo_marks();
  }
  void restart() {
    stage.start(kSite);
    stage.run_for(millis(3));
  }
  void order_to_leave(bool leaving = true) { stage.host(kSite).duty(kSite).set_leaving(leaving); }
  /// What the site sends in the next span.
  template <typename Message>
  std::vector<Message> next(Nanos span = millis(3)) {
    stage.log.clear();
    stage.run_for(span);
    return stage.sent<Message>(kSite);
  }
  PairNotice notice() { return next<PairNotice>().back(); }
  /// One attempt, which the pool grants and passes or fails.
  End attempt(Seq seq, bool passes = true, NodeId other_holder = kStandby) {
    const Slot slot = slot_at(stage.now()) + 4;
    cell.add(slot, kUser, seq);
    stage.run_until(slot_start(slot - 1));
    stage.play({kOwner}, kSite, [&](Outbox& out) { out.add_control({slot}, {0, 0, 4, 0, 9}); });
    stage.run_until(stage.settings.deadline_of(slot) - micros(500));
    stage.say({kOwner}, kSite, Verdict{{slot, 0, 0}, {stage.run(), kUser, seq}, passes, other_holder});
    stage.run_for(millis(1));
    return cell.ended.back().outcome.end;
  }
  std::int64_t counter(Counter which) { return stage.counter(kSite, which); }
};

TEST_F(Runs, AFreshOneSaysOnlyThatItHasStartedUntilItIsRecorded) {
  stage.say({kUpper, 4}, kSite, Hello{});
  EXPECT_THAT(next<RunStart>(), AllOf(Not(IsEmpty()), Each(FieldsAre(4, stage.host(kSite).folder, 0, false,
                                                                     false, false, false, Each(0)))));
  EXPECT_THAT(stage.sent<Mark>(), IsEmpty());
  EXPECT_EQ(notice().phase, Phase::kFresh);
  EXPECT_EQ(attempt(0), End::kRefused);
  stage.say({kUpper, 4}, kSite, kRun + 1, Recorded{3});
  EXPECT_THAT(next<RunStart>(), Not(IsEmpty()));
  stage.say({kUpper, 4}, kSite, kRun, Recorded{3});
  EXPECT_THAT(next<RunStart>(), IsEmpty());
  EXPECT_THAT(stage.sent<Mark>(), Contains(Field(&Mark::block, BlockId{7, first_seq(3)})));
}

TEST_F(Runs, ARollCountsOnlyWithAllOfItsLives) {
  const auto give = [&](std::uint32_t number, const auto& entry, const fake::Block& bytes) {
    stage.play({kUpper}, kSite, [&](Outbox& out) {
      out.add(RunContext{stage.run()});
      out.add_with(entry, bytes);
    });
    return notice().roll.held == number;
  };
  admit();
  EXPECT_FALSE(give(2, Roll{2, 1}, {0b111}));
  EXPECT_FALSE(give(2, RolledLives{2}, fake::Block(3 * sizeof(Life))));
  EXPECT_FALSE(give(2, Roll{2, 2}, {0b111}));
  EXPECT_TRUE(give(2, Roll{2, 1}, {0b111}));
  EXPECT_FALSE(give(3, Roll{3, 1}, {0b111}));
}

TEST_F(Runs, OneServesOnlyWithARecordedARollAndAnAnswerForEachPlace) {
  say(Recorded{});
  EXPECT_EQ(notice().phase, Phase::kFresh);
  restart();
  say(Recorded{});
  echo_marks(1);
  give_roll();
  EXPECT_EQ(notice().phase, Phase::kWaiting);
  EXPECT_TRUE(cell.is_barred);
  say(Vacancy{{0, first_seq(1)}});
  EXPECT_EQ(notice().phase, Phase::kServing);
  EXPECT_FALSE(cell.is_barred);
  EXPECT_EQ(counter(Counter::joining), 0);
  EXPECT_EQ(attempt(0), End::kAcked);
}

TEST_F(Runs, AFreshOneTakesNoGenerationThatItsMacHasHad) {
  cell.marks[kUser] = first_seq(4) + 2;
  EXPECT_EQ(next<RunStart>().back().least, 5);
  say(Recorded{4});
  EXPECT_EQ(cell.mark(0), 0);
  EXPECT_EQ(next<RunStart>().back().least, 5);
  EXPECT_NE(stage.run(), kRun);
  say(Recorded{5});
  say(Recorded{6});
  EXPECT_EQ(cell.mark(0), first_seq(5));
  EXPECT_EQ(cell.mark(kUser), first_seq(5));
}

class Serving : public Runs {
 protected:
  Serving() { admit(); }
};

TEST_F(Serving, OneSafePassesAllTheGapsBelowTheFirstOpenBlock) {
  for (Seq seq = 0; seq < 7; ++seq) attempt(seq, seq == 1 || seq == 3 || seq == 6);
  cell.given_up = {{kUser, 0}, {kUser, 2}, {kUser, 4}};
  cell.givers = {kUser};
  const GivenUp said = next<GivenUp>().back();
  EXPECT_THAT(said, testing::FieldsAre(testing::_, 1, 0b0101, 0b1010));
  say(Safe{{kUser, 7}});
  EXPECT_EQ(cell.mark(kUser), 5);
  EXPECT_EQ(counter(Counter::mac_gave_up), 3);
  EXPECT_EQ(next<Splice>().back().passed, 5);
}

TEST_F(Serving, AfterACrashItServesAtOnceOnItsRollAndSplicesItsUsers) {
  give_roll(2, 0b011);
  attempt(0);
  attempt(1, false);
  restart();
  ASSERT_NE(stage.run(), kRun);
  EXPECT_EQ(notice().phase, Phase::kServing);
  stage.log.clear();
  EXPECT_EQ(attempt(1, true, kSpare), End::kMissed);
  EXPECT_EQ(attempt(1), End::kAcked);
  EXPECT_EQ(attempt(2), End::kAcked);
  EXPECT_THAT(stage.sent<Origin>(), ElementsAre(Origin{kRun, true}, Origin{kRun, true}, Origin{kRun, false}));
  EXPECT_THAT(stage.sent<Mark>(), IsEmpty());
  EXPECT_THAT(next<Splice>(), Contains(FieldsAre(BlockId{kUser, 3}, kRun, 2, 0)));
}

TEST_F(Serving, AUserKeepsItsOriginThroughAChainOfCrashes) {
  restart();
  const RunId second = stage.run();
  say(Vacancy{{kUser, first_seq(1)}});
  EXPECT_THAT(next<Mark>(), Contains(Field(&Mark::block, BlockId{kUser, first_seq(1)})));
  restart();
  restart();
  EXPECT_THAT(next<Splice>(),
              AllOf(Contains(FieldsAre(BlockId{0, 0}, kRun, 0, 0)),
                    Contains(FieldsAre(BlockId{kUser, first_seq(1)}, second, first_seq(1), 0))));
}

TEST_F(Serving, WantedBlocksAreVouchedForAndRecalledUnderTheRunThatSentThemLast) {
  for (const Seq seq : {0, 1, 2}) attempt(seq);
  attempt(3, false);
  say(Safe{{kUser, 1}});
  restart();
  attempt(3);
  attempt(4, false);
  stage.log.clear();
  say(Want{{kUser, 0}, 0b11111});
  stage.run_for(millis(1));
  EXPECT_THAT(stage.sent<Gone>(), ElementsAre(FieldsAre(BlockId{kUser, 0}, 1)));
  EXPECT_THAT(stage.sent<OldMark>(), ElementsAre(FieldsAre(CopyId{kRun, kUser, 1}, 3)));
  EXPECT_THAT(stage.sent<Recall>(), ElementsAre(Field(&Recall::block, CopyId{kRun, kUser, 1}),
                                                Field(&Recall::block, CopyId{kRun, kUser, 2}),
                                                Field(&Recall::block, CopyId{stage.run(), kUser, 3})));
}

TEST_F(Serving, ASafeOfAnotherUserOrBeyondTheMarkFreesNothingMore) {
  attempt(0);
  attempt(2);
  const std::int64_t of_two = counter(Counter::kept_bytes);
  say(Safe{{kUser, first_seq(1) + 5}});
  EXPECT_EQ(counter(Counter::kept_bytes), of_two);
  say(Safe{{kUser, 5}});
  EXPECT_EQ(counter(Counter::kept_bytes), of_two / 2);
}

TEST_F(Serving, AcknowledgedBlocksThatAVacancyOvertakesAreStraysUntilTheyAreConfirmed) {
  attempt(0);
  attempt(1);
  attempt(2, false);
  attempt(3);
  say(Vacancy{{kUser, first_seq(1)}, 1});
  restart();
  const CopyId first{kRun, kUser, 1};
  const CopyId second{kRun, kUser, 3};
  EXPECT_THAT(next<Stray>(millis(16)),
              ElementsAre(Field(&Stray::block, first), Field(&Stray::block, second)));
  attempt(first_seq(1));
  say(Safe{{kUser, first_seq(1) + 1}});
  say(Confirm{{stage.run(), kUser, 1}});
  EXPECT_EQ(counter(Counter::stray_blocks), 2);
  say(Lacking{second});
  EXPECT_THAT(next<Recall>(), ElementsAre(Field(&Recall::block, second)));
  say(Confirm{first});
  say(Confirm{second});
  EXPECT_EQ(counter(Counter::stray_blocks), 0);
  EXPECT_EQ(counter(Counter::kept_bytes), 0);
}

TEST_F(Serving, ARollClosesOnceAllThatWasAcknowledgedBeforeItIsSafe) {
  EXPECT_THAT(notice().roll, FieldsAre(1, 1, 1));
  attempt(0);
  give_roll(2);
  EXPECT_THAT(notice().roll, FieldsAre(1, 2, 1));
  attempt(1);
  say(Safe{{kUser, 1}});
  EXPECT_THAT(notice().roll, FieldsAre(1, 2, 2));
}

TEST_F(Serving, ItSealsOnceItsMarksAreEchoedAndHasLeftOnceThatIsRecorded) {
  attempt(0);
  order_to_leave();
  EXPECT_THAT(next<Seal>(), IsEmpty());
  echo_marks();
  say(Safe{{kUser, 1}});
  EXPECT_THAT(next<Seal>(), Contains(FieldsAre(1)));
  EXPECT_EQ(attempt(1), End::kRefused);
  EXPECT_EQ(counter(Counter::out_of_service), 0);
  say(Recorded{0, true});
  EXPECT_THAT(next<Seal>(), IsEmpty());
  EXPECT_TRUE(stage.host(kSite).duty(kSite).has_left());
}

TEST_F(Serving, AStopSealsInTheEndThoughBlocksAreOpenUnlessAnAckWaitsForThem) {
  cell.has_open = true;
  const auto seals_within = [&](int ms) {
    stage.log.clear();
    for (; ms > 0; ms -= 5) {
      echo_marks();
      stage.run_for(millis(5));
    }
    return std::ranges::any_of(stage.sent<Seal>(), [](const Seal& seal) { return seal.upper != 0; });
  };
  order_to_leave();
  EXPECT_FALSE(seals_within(300));
  order_to_leave(false);
  attempt(1);
  stage.host(kSite).duty(kSite).leave_to_stop();
  EXPECT_FALSE(seals_within(300));
  EXPECT_THAT(stage.sent<Seal>(), Not(IsEmpty())) << "it says that it is stopping";
  cell.marks[kUser] = 2;
  EXPECT_TRUE(seals_within(10));
}

TEST_F(Serving, AStopWithAnAckBehindAnOpenBlockShowsThatItIsUnsafe) {
  cell.has_open = true;
  attempt(1);
  stage.host(kSite).duty(kSite).leave_to_stop();
  stage.run_for(millis(3));
  EXPECT_EQ(counter(Counter::unsafe_users), 1);
  cell.marks[kUser] = 2;
  say(Safe{{kUser, 2}});
  stage.run_for(millis(3));
  EXPECT_EQ(counter(Counter::unsafe_users), 0);
}

TEST_F(Serving, ItDoesNotSealWhileTheUpperNodeIsSilent) {
  stage.run_for(millis(30));
  order_to_leave();
  EXPECT_THAT(next<Seal>(millis(30)), IsEmpty());
  restart();
  EXPECT_EQ(notice().phase, Phase::kServing);
}

TEST_F(Serving, AfterASealANewRunWaitsForTheLedger) {
  for (const bool restarts : {false, true}) {
    const RunId sealed = stage.run();
    order_to_leave();
    ASSERT_THAT(next<Seal>(), Not(IsEmpty()));
    order_to_leave(false);
    if (restarts) restart();
    EXPECT_EQ(notice().phase, Phase::kWaiting);
    EXPECT_NE(stage.run(), sealed);
    EXPECT_THAT(stage.sent<RunStart>(), Not(IsEmpty()));
    EXPECT_EQ(attempt(cell.mark(kUser)), End::kRefused);
    admit();
    EXPECT_EQ(attempt(cell.mark(kUser)), End::kAcked);
    echo_marks();
  }
}

}  // namespace
}  // namespace ranpool::ru
