#include "rig/check/story.h"

namespace ranpool::rig {
namespace {

using history::End;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

constexpr const char* kSilent = "two_copies: acknowledged, but never delivered";

/// Blocks 0 to 2 of user 9, at site 1, are held by servers 0 and 1 and acknowledged. Block 0 is delivered.
class Loss : public testing::Test, public Story {
 protected:
  Loss() {
    for (const Slot count : {0, 1, 2}) {
      save(10 + count, 9, count);
      ack(10 + count, 9, count);
    }
    deliver(9, 0, millis(10));
  }
  std::vector<std::string> found() { return violations(check()); }
  void forget() { node(NodeId::site(1)).record(history::Forgot{millis(50)}); }
  void kill_holders() {
    for (const int index : {0, 1}) kill(index, millis(20));
  }
  void gap(Seq seq, Seq next) { upper().record(history::Gap{9, seq, next, millis(60)}); }
  void rewind(Seq seq) { upper().record(history::Rewind{9, seq, millis(60)}); }
  void hand_over(std::initializer_list<Seq> seqs, bool in_doubt = false) {
    for (const Seq seq : seqs) deliver(9, seq, millis(60), in_doubt);
  }
  void end_user(Seq seq) {
    upper().record(history::Ending{9, seq, history::Ending::Step::kEnded, millis(60)});
  }
};

TEST_F(Loss, APowerCutExcusesNoneAndTheReportBeginsWithIt) {
  for (const int index : {0, 1, 2}) {
    kill(index, millis(8));
    facts.faults.back().end = millis(30);
  }
  const Report report = check();
  EXPECT_THAT(violations(report), Contains(kSilent).Times(2));
  EXPECT_THAT(report.summary(), StartsWith("DATA LOST: 2 acknowledged blocks"));
  EXPECT_THAT(report.json.dump(), StartsWith(R"({"loss":{"blocks":2,"named":0,)"));
  EXPECT_EQ(report.json["power_cuts"]["blocks_lost"], 2);
  EXPECT_EQ(report.json["uplink"]["lost"], 0);
}

TEST_F(Loss, NorDoesAnUpperNodeThatWasStoppedFirstThoughTheReportSaysWhatToDo) {
  facts.live = true;
  facts.faults.push_back({Event::Action::kKill, NodeId::upper(0), 1, millis(10), kNever});
  EXPECT_THAT(found(), Contains(kSilent).Times(2));
  EXPECT_THAT(check().summary(), StartsWith("NOT DELIVERED: 2 acknowledged blocks"));
  kill_holders();
  EXPECT_THAT(check().summary(), StartsWith("DATA LOST"));
}

TEST_F(Loss, NorDoesARemovalByForce) {
  upper().record(history::Ending{9, 1, history::Ending::Step::kOrphaned, at(10, 0)});
  end_user(1);
  EXPECT_THAT(found(), Contains(kSilent).Times(2));
}

TEST_F(Loss, ANamedOneBreaksOnlyPromise2AndTheStreamGoesOn) {
  gap(1, 2);
  hand_over({2});
  const Report report = check();
  EXPECT_THAT(violations(report), ElementsAre("two_copies: named as lost, though its site had it"));
  EXPECT_EQ(report.json["uplink"]["lost"], 1);
  EXPECT_EQ(report.json["uplink"]["delivered"], 2);
  EXPECT_EQ(report.json["loss"]["named_with_every_copy_gone"], 0);
}

TEST_F(Loss, WithEveryCopyGoneIsToldApart) {
  forget();
  gap(1, first_seq(1) - 1);
  end_user(first_seq(1) - 1);
  EXPECT_THAT(found(), Contains("two_copies: named as lost, though a server had it").Times(2));
  kill_holders();
  const Report report = check();
  EXPECT_EQ(violations(report).size(), 2);
  EXPECT_EQ(report.json["loss"]["named_with_every_copy_gone"], 2);
  EXPECT_EQ(report.stuck_users, 0);
}

TEST_F(Loss, AnEndAloneNamesNothing) {
  forget();
  kill_holders();
  end_user(1);
  EXPECT_THAT(found(), Contains(kSilent).Times(2));
}

TEST_F(Loss, AGapKeepsOrder) {
  gap(2, 3);
  hand_over({1});
  gap(3, 3);
  EXPECT_THAT(found(), testing::IsSupersetOf({"in_order: named as lost while an earlier block was missing",
                                              "in_order: delivered after its turn",
                                              "in_order: a gap that is empty, or runs into the next user"}));
}

TEST_F(Loss, ARebootedSitesUsersEndAndNewOnesBegin) {
  end(13, 9, 3, End::kFailed);
  end(14, 9, 4, End::kMissed);
  hold(0, 9, 5, at(15, 600));  // its attempt had not ended
  forget();
  hand_over({1});
  hand_over({2}, true);
  gap(3, 4);
  hand_over({4, 5}, true);
  EXPECT_EQ(check().stuck_users, 1);
  end_user(6);
  good_block(200, 9, first_seq(3));
  const Report report = check();
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.stuck_users, 0);
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
  EXPECT_EQ(report.json["uplink"]["in_doubt"], 3);
  EXPECT_EQ(report.json["uplink"]["lost"], 0);
}

TEST_F(Loss, ABlockWithoutAnAckNeedsTheMark) {
  end(13, 9, 3, End::kMissed);
  forget();
  hand_over({1, 2, 3});
  EXPECT_THAT(found(), ElementsAre("one_outcome: delivered, but never acknowledged"));
}

TEST_F(Loss, TheMarkNeedsASiteThatCannotVouch) {
  hand_over({1});
  hand_over({2}, true);
  EXPECT_THAT(found(), ElementsAre(StartsWith("one_outcome: delivered in doubt, though")));
}

TEST_F(Loss, ARebootedSiteMayNotUseAnOldUsersNumbers) {
  hand_over({1, 2});
  forget();
  good_block(200, 9, 3);
  EXPECT_THAT(found(), ElementsAre("one_outcome: sent as a user that its site had forgotten"));
}

TEST_F(Loss, WhatTheApplicationLostInARebootIsOwedAgainAndCountsOnce) {
  hand_over({1, 2});
  node(NodeId::site(1)).record(history::Ending{9, 3, history::Ending::Step::kLeft, millis(20)});
  end_user(3);
  rewind(1);
  hand_over({1});
  EXPECT_THAT(found(), Contains(kSilent).Times(1));
  hand_over({2});
  end_user(3);
  const Report report = check();
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.json["uplink"]["delivered"], 3);
  EXPECT_EQ(report.json["users"]["ended"], 1);
}

TEST_F(Loss, ARewindSkipsNothing) {
  rewind(2);
  hand_over({1, 2});
  EXPECT_THAT(found(), ElementsAre("in_order: a reboot moved its cursor on"));
}

/// The same as this release records it. Each call leads to a ledger with a new digest.
class LateBlocks : public Loss {
 protected:
  void take(Seq seq, UserId user = 9) {
    upper().record(history::Deliver{user, seq, digest(user, seq), millis(60), false, ++ledger});
  }
  void recover(Seq seq, bool in_doubt = false, bool may_repeat = false) {
    upper().record(history::Recovered{9, seq, digest(9, seq), millis(70), in_doubt, may_repeat, ++ledger});
  }
  void pass(Seq seq, Seq next, bool is_given_up = false) {
    upper().record(history::Gap{9, seq, next, millis(60), is_given_up, ++ledger});
  }
  void finish(bool is_settled) {
    upper().record(history::Ending{9, 0, history::Ending::Step::kEnded, millis(60), !is_settled, ++ledger});
  }
  void restart_with(history::LedgerDigest found) {
    upper().record(history::Noted{1, millis(60), true, found});
  }

  history::LedgerDigest ledger = 100;
};

TEST_F(LateBlocks, HaveArrivedButNotInOrder) {
  forget();
  pass(1, 2);
  finish(false);
  recover(2);
  recover(1);
  const Report report = check();
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.json["uplink"]["delivered"], 1);
  EXPECT_EQ(report.json["uplink"]["recovered"], 2);
  EXPECT_EQ(report.json["uplink"]["lost"], 0);
}

TEST_F(LateBlocks, AreNotBlamedOnTheirHoldersIfTheApplicationHadThem) {
  take(1);
  const history::LedgerDigest backup = ledger;
  take(2);
  restart_with(backup);
  pass(2, 3);
  EXPECT_THAT(found(),
              ElementsAre("two_copies: delivered, lost by the application, and not delivered again"));
}

TEST_F(LateBlocks, BreakTheOrderWhileTheirSiteStands) {
  pass(1, 2);
  take(2);
  recover(1);
  EXPECT_THAT(found(), ElementsAre("in_order: came out of order, though its site had it"));
}

TEST_F(LateBlocks, MayComeTwiceOnlyWithTheFlagAndNeverByDeliver) {
  forget();
  take(1);
  recover(1, false, true);
  recover(2);
  EXPECT_THAT(found(), IsEmpty());
  recover(1);
  take(2);
  EXPECT_THAT(found(), testing::UnorderedElementsAre(StartsWith("one_outcome: came twice"),
                                                     "one_outcome: delivered twice"));
}

TEST_F(LateBlocks, NeedAnAckOrTheFlagAndTheDevicesBytes) {
  end(13, 9, 3, End::kMissed);
  end(14, 9, 4, End::kMissed);
  forget();
  take(1);
  recover(3, true);
  recover(4);
  upper().record(history::Recovered{9, 2, 1, millis(70), false, false, ++ledger});
  EXPECT_THAT(found(),
              testing::UnorderedElementsAre("one_outcome: delivered, but never acknowledged",
                                            "one_outcome: delivered with other bytes than the device sent"));
}

TEST_F(LateBlocks, AnUnsettledEndNamesALoss) {
  forget();
  kill_holders();
  finish(false);
  EXPECT_EQ(check().json["loss"]["named_with_every_copy_gone"], 2);
}

TEST_F(LateBlocks, ASettledEndOrAGiveUpNamesNoneButAPageDoes) {
  forget();
  kill_holders();
  pass(1, 2, true);
  finish(true);
  EXPECT_THAT(found(), Contains(kSilent).Times(2));
  facts.counters["runs_in_doubt"] = 1;
  EXPECT_EQ(check().json["loss"]["named_with_every_copy_gone"], 2);
}

TEST_F(LateBlocks, WhatAStartDoesNotFindIsOwedAgainAndWhatItFindsIsNot) {
  for (const Slot count : {0, 1}) {
    save(20 + count, 12, count);
    ack(20 + count, 12, count);
  }
  forget();
  take(1);
  take(0, 12);
  const history::LedgerDigest synced = ledger;
  take(1, 12);
  finish(false);
  recover(2);
  restart_with(synced);
  EXPECT_THAT(found(), Contains(kSilent).Times(2));
  take(1, 12);
  take(2);
  finish(true);
  EXPECT_THAT(found(), IsEmpty());
  restart_with(ledger);
  take(1, 12);
  EXPECT_THAT(found(), Contains("one_outcome: delivered twice"));
}

TEST_F(LateBlocks, AStartOnTheWrongStorageThatMadeNoCallTakesNothingBack) {
  restart_with(1);
  take(1);
  restart_with(1);
  EXPECT_THAT(found(), Contains(kSilent).Times(2));
  upper().record(history::Noted{1, millis(60), false, 2});
  restart_with(ledger);
  take(2);
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(LateBlocks, TheStartAfterOneThatIsPassedOverStillTakesBackWhatWasNotSynced) {
  restart_with(1);
  take(1);
  const history::LedgerDigest synced = ledger;
  take(2);
  upper().begin_life(2);
  restart_with(777);
  upper().begin_life(3);
  restart_with(synced);
  take(2);
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(LateBlocks, ALedgerThatTheHistoryLacksSkipsNothing) {
  restart_with(7);
  take(2);
  EXPECT_THAT(found(), Contains("in_order: delivered while an earlier block was missing"));
}

}  // namespace
}  // namespace ranpool::rig
