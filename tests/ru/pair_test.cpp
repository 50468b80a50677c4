#include "ru/played_pool.h"

namespace ranpool::ru {
namespace {

using protocol::Pair;
using protocol::PlanHeader;
using protocol::Presence;

class PairChoice : public PlayedPool {
 protected:
  PairChoice() { stage.run_until(0); }
  PlanHeader plan_after(Nanos span) {
    stage.run_for(span);
    return stage.sent<PlanHeader>().back();
  }
  std::int64_t changes() { return stage.counter(kSite, node::Counter::pair_changes); }
};

TEST_F(PairChoice, AHealthyPairStaysAndNobodyElseIsBothered) {
  EXPECT_EQ(plan_after(millis(50)).pair, (Pair{kOwner, kStandby}));
  EXPECT_EQ(changes(), 0);
  EXPECT_TRUE(stage.sent<protocol::Probe>().empty());
}

TEST_F(PairChoice, AMillisecondOfSilenceChangesNothing) {
  auto owner = answers.extract(kOwner);
  stage.run_for(millis(1));
  answers.insert(std::move(owner));
  stage.run_for(millis(20));
  EXPECT_EQ(changes(), 0);
}

TEST_F(PairChoice, TheUnitsOwnStallAccusesNobody) {
  stage.stall(kSite, millis(100));
  stage.run_for(millis(120));
  EXPECT_EQ(changes(), 0);
}

TEST_F(PairChoice, AnOutageOfTheWholeLinkChangesNothingWhoeverIsHeardLastOrFirst) {
  stage.run_for(millis(5));
  const auto all = answers;
  answers.erase(kOwner);
  stage.run_for(millis(1));
  answers.clear();
  stage.run_for(millis(20));
  answers = {{kSpare, all.at(kSpare)}};
  stage.run_for(millis(2));
  answers = all;
  stage.run_for(millis(20));
  EXPECT_EQ(changes(), 0);
}

TEST_F(PairChoice, ASilentOwnerIsReportedAndThenItsStandbyTakesOver) {
  answers.erase(kOwner);
  const PlanHeader doubting = plan_after(millis(3));
  EXPECT_FALSE(doubting.hears_owner);
  EXPECT_TRUE(doubting.hears_standby);
  EXPECT_EQ(plan_after(millis(5)).pair, (Pair{kStandby, kSpare}));
  EXPECT_EQ(stage.sent<protocol::PairNotice>(kSite, kUpper).back().pair, (Pair{kStandby, kSpare}));
}

TEST_F(PairChoice, ASilentStandbyIsReplaced) {
  answers.erase(kStandby);
  EXPECT_EQ(plan_after(millis(8)).pair, (Pair{kOwner, kSpare}));
}

TEST_F(PairChoice, AnOwnerThatIsCutOffFromThePoolIsReplaced) {
  answers[kOwner].has_partner = false;
  EXPECT_EQ(plan_after(millis(8)).pair, (Pair{kStandby, kSpare}));
}

TEST_F(PairChoice, AReturningOwnerStandsByUntilItHasCaughtUp) {
  answers.erase(kOwner);
  stage.run_for(millis(10));
  answers[kOwner] = {.has_partner = true, .caught_up = false};
  EXPECT_EQ(plan_after(millis(20)).pair, (Pair{kStandby, kOwner}));
  answers[kOwner].caught_up = true;
  EXPECT_EQ(plan_after(millis(3)).pair, (Pair{kOwner, kStandby}));
}

// H607
TEST_F(PairChoice, ADrainingServerIsLeftThoughItsPartnerNeverCatchesUp) {
  answers[kStandby].caught_up = false;
  answers[kOwner].leaving = true;
  EXPECT_EQ(plan_after(millis(20)).pair, (Pair{kOwner, kStandby}));
  EXPECT_EQ(plan_after(millis(40)).pair, (Pair{kStandby, kSpare}));
}

TEST_F(PairChoice, AReplayIsNoSignOfLife) {
  stage.run_for(millis(20));
  answers.erase(kOwner);
  for (Slot old = 0; old < 16; ++old) {
    stage.say({kOwner}, kSite, protocol::Presence{old, true, true});
    stage.run_for(kSlotTime);
  }
  EXPECT_EQ(plan_after(0).pair, (Pair{kStandby, kSpare}));
}

TEST_F(PairChoice, AnyTwoServersThatComeBackAreFound) {
  const auto all = std::exchange(answers, {});
  stage.run_for(millis(20));
  answers = {{kStandby, all.at(kStandby)}, {kSpare, all.at(kSpare)}};
  EXPECT_EQ(plan_after(millis(5)).pair, (Pair{kStandby, kSpare}));
}

TEST_F(PairChoice, APairThatAloneMissesTheUpperNodeIsLeft) {
  answers[kOwner].signs = answers[kStandby].signs = Presence::kUpper;
  answers[kSpare].caught_up = true;
  EXPECT_EQ(plan_after(millis(100)).pair.owner, kSpare);
  answers[kOwner].signs = answers[kStandby].signs = 0;
  EXPECT_EQ(plan_after(millis(20)).pair, (Pair{kOwner, kStandby}));
}

TEST_F(PairChoice, AStandbyThatIsCutOffFromTheOwnerIsReplacedByOneThatIsNot) {
  answers[kStandby].signs = answers[kSpare].signs = Presence::kPartner;
  EXPECT_EQ(plan_after(millis(20)).pair, (Pair{kOwner, kStandby}));
  EXPECT_EQ(stage.sent<protocol::PartnerProbe>().back().partner, kOwner);
  answers[kSpare].signs = 0;
  EXPECT_EQ(plan_after(millis(50)).pair, (Pair{kOwner, kSpare}));
  EXPECT_EQ(changes(), 1);
  answers[kStandby].signs = 0;
  EXPECT_EQ(plan_after(millis(5)).pair, (Pair{kOwner, kStandby}));
}

TEST_F(PairChoice, AnUpperNodeThatIsAwayForAllChangesNothing) {
  for (const bool is_away : {true, false}) {
    for (auto& [server, answer] : answers) {
      answer.signs = is_away ? Presence::kUpper : 0;
      stage.run_for(millis(3));
    }
    stage.run_for(millis(200));
  }
  EXPECT_EQ(changes(), 0);
}

TEST_F(PairChoice, AServerThatAnswersProbesAndGetsNoPlansIsTriedEverMoreSeldom) {
  answers[kOwner].caught_up = false;
  stage.passes = [usual = stage.passes](const fake::Packet& packet, NodeId to) {
    return (to != kOwner || !packet.has(PlanHeader::kType)) && usual(packet, to);
  };
  EXPECT_EQ(plan_after(millis(1000)).pair, (Pair{kStandby, kSpare}));
  EXPECT_LE(changes(), 14);
}

}  // namespace
}  // namespace ranpool::ru
