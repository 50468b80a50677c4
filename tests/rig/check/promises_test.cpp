#include "base/error.h"
#include "rig/check/story.h"

namespace ranpool::rig {
namespace {

using history::End;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Block 0 of user 9 is as it should be. Each test adds one flaw.
class Promises : public testing::Test, public Story {
 protected:
  Promises() { good_block(10, 9, 0); }
  std::vector<std::string> found() { return violations(check()); }
};

TEST_F(Promises, HoldThroughRetriesAndRepairs) {
  end(11, 9, 1, End::kRefused);
  save(12, 9, 2);
  ack(12, 9, 2);
  end(14, 9, 1, End::kMissed);
  good_block(20, 9, 1);
  hold(2, 9, 2, at(22, 0));
  deliver(9, 2, at(20, 1300));
  air(1, 5, submit(1, 5));
  submit(1, 6);
  const Report report = check();
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.stuck_users, 0);
  EXPECT_EQ(report.json["uplink"]["delivered"], 3);
  EXPECT_EQ(report.json["downlink"]["slots_with_data"], 2);
  EXPECT_EQ(report.json["downlink"]["blank"], 1);
}

/// Block 1 has failed, and block 2 is acknowledged.
class GivingUp : public Promises {
 protected:
  void fail(bool gives_up) {
    history::Attempt last = attempt(12, 9, 1, End::kFailed);
    last.gives_up = gives_up;
    record(last);
    save(13, 9, 2);
    ack(13, 9, 2);
  }
  void go_on(Nanos t) {
    upper().record(history::Gap{9, 1, 2, t});
    deliver(9, 2, at(20, 0));
  }
};

TEST_F(GivingUp, IsAGapAndNoLoss) {
  fail(true);
  go_on(at(16, 0));
  const Report report = check();
  EXPECT_THAT(violations(report), IsEmpty());
  EXPECT_EQ(report.stuck_users, 0);
  EXPECT_EQ(report.json["uplink"]["lost"], 0);
}

TEST_F(GivingUp, MustComeBeforeItsGap) {
  fail(true);
  go_on(at(12, 899));
  EXPECT_THAT(found(), ElementsAre("in_order: named as a gap while its MAC still sent it"));
}

TEST_F(GivingUp, IsTheMacsToDo) {
  fail(false);
  go_on(at(16, 0));
  EXPECT_THAT(found(), ElementsAre("in_order: named as a gap while its MAC still sent it"));
}

TEST_F(GivingUp, IsFinal) {
  fail(true);
  end(14, 9, 1, End::kFailed);
  deliver(9, 1, at(16, 0));
  deliver(9, 2, at(16, 0));
  EXPECT_THAT(found(), ElementsAre("one_outcome: sent after it was given up",
                                   "one_outcome: delivered, but never acknowledged"));
}

TEST_F(GivingUp, MustBeNamed) {
  fail(true);
  EXPECT_EQ(check().stuck_users, 1);
}

class Ends : public Promises {
 protected:
  using Step = history::Ending::Step;
  void step(Step which, Seq seq, Slot slot) {
    (which < Step::kOrphaned ? node(NodeId::site(1)) : upper())
        .record(history::Ending{9, seq, which, at(slot, 0)});
  }
};

TEST_F(Ends, AUserMayGiveUpWhatWasNotAcknowledged) {
  end(12, 9, 1, End::kFailed);
  step(Step::kLeft, 1, 20);
  EXPECT_EQ(check().stuck_users, 1);
  EXPECT_TRUE(check().safe);
  EXPECT_EQ(check().exit_status, 1);
  step(Step::kEnded, 1, 21);
  good_block(30, 9, first_seq(1));
  EXPECT_THAT(found(), IsEmpty());
  EXPECT_EQ(check().stuck_users, 0);
}

TEST_F(Ends, NotWithoutTheSitesWordNorTwice) {
  step(Step::kEnded, 1, 19);
  step(Step::kLeft, 1, 20);
  step(Step::kEnded, 1, 21);
  EXPECT_THAT(found(), ElementsAre("in_order: its user ended without its site's word",
                                   "in_order: its user ended twice, or out of turn"));
}

TEST_F(Ends, ARebootDoesNotBringBackAUserThatEndedInItsPlace) {
  step(Step::kLeft, 1, 20);
  step(Step::kEnded, 1, 21);
  facts.history_gaps.push_back({NodeId::upper(0), 1, at(100, 0), at(110, 0)});
  step(Step::kSetAside, 1, 120);
  step(Step::kEnded, 1, 121);
  EXPECT_THAT(found(), testing::Contains("in_order: set aside after it had ended"));
}

TEST_F(Ends, NothingComesAfterwardsOrEarly) {
  good_block(11, 9, first_seq(1));
  step(Step::kLeft, 1, 20);
  step(Step::kEnded, 1, 21);
  good_block(30, 9, 1);
  EXPECT_THAT(found(), ElementsAre("one_outcome: sent after its user had left",
                                   "in_order: delivered before its place's last user had ended",
                                   "in_order: delivered after its user had ended"));
}

TEST_F(Ends, AnOrphanMayHaveMoreDeliveredThanWasAcknowledgedButNotLess) {
  end(11, 9, 1, End::kMissed);
  save(12, 9, 2);
  ack(12, 9, 2);
  step(Step::kOrphaned, 1, 300);
  deliver(9, 1, at(301, 0), true);
  step(Step::kEnded, 2, 302);
  EXPECT_THAT(found(), ElementsAre("one_outcome: acknowledged, but never delivered",
                                   "two_copies: acknowledged, but never delivered"));
  EXPECT_EQ(check().json["users"]["delivered_in_doubt"], 1);
}

TEST_F(Ends, NothingIsInDoubtOnceTheSiteHasDismissedTheUser) {
  end(11, 9, 1, End::kMissed);
  step(Step::kDismissed, 1, 20);
  step(Step::kOrphaned, 1, 300);
  deliver(9, 1, at(301, 0));
  step(Step::kEnded, 2, 302);
  EXPECT_THAT(found(), ElementsAre("one_outcome: delivered, but never acknowledged"));
}

TEST_F(Promises, TwoOutcomes) {
  end(10, 9, 0, End::kMissed);
  EXPECT_THAT(found(), ElementsAre("one_outcome: an attempt has two outcomes"));
}

TEST_F(Promises, VerdictOutsideItsWindow) {
  for (const auto& [user, t] : {std::pair{1, at(20, -1)}, {2, at(20, 2000)}, {3, at(20, 2000) + 1}}) {
    history::Attempt event = attempt(20, user, 0, End::kFailed);
    event.t = t;
    record(event);
  }
  EXPECT_THAT(found(), ElementsAre("one_outcome: a verdict came before its slot had ended",
                                   "one_outcome: an attempt ended after its deadline"));
}

TEST_F(Promises, AckedTwice) {
  ack(20, 9, 0);
  EXPECT_THAT(found(), ElementsAre("one_outcome: acknowledged twice"));
}

TEST_F(Promises, BytesChangeBetweenAttempts) {
  history::Attempt event = attempt(20, 9, 0, End::kFailed);
  ++event.digest;
  record(event);
  EXPECT_THAT(found(), ElementsAre("one_outcome: the block's bytes changed between attempts"));
}

TEST_F(Promises, DeliveredTwice) {
  deliver(9, 0, at(20, 0));
  EXPECT_THAT(found(), ElementsAre("one_outcome: delivered twice", "in_order: delivered after its turn"));
}

TEST_F(Promises, DeliveredCorrupt) {
  save(20, 9, 1);
  ack(20, 9, 1);
  upper().record(history::Deliver{9, 1, 123, at(20, 1300)});
  EXPECT_THAT(found(), ElementsAre("one_outcome: delivered with other bytes than the device sent"));
}

TEST_F(Promises, DeliveredThoughNacked) {
  save(20, 9, 1);
  end(20, 9, 1, End::kMissed);
  deliver(9, 1, at(20, 1300));
  EXPECT_THAT(found(), ElementsAre("one_outcome: delivered, but never acknowledged"));
}

TEST_F(Promises, DeliveredBeforeTheAck) {
  save(20, 9, 1);
  ack(20, 9, 1);
  deliver(9, 1, at(20, 899));
  EXPECT_THAT(found(), ElementsAre("one_outcome: delivered before it was acknowledged"));
}

TEST_F(Promises, BlockFromNowhere) {
  hold(0, 9, 1, at(20, 0));
  deliver(9, 1, at(20, 10));
  EXPECT_THAT(found(), ElementsAre("one_outcome: delivered, but no device sent it",
                                   "two_copies: a server held a block that no device sent"));
}

TEST_F(Promises, AckedAndLost) {
  save(20, 9, 1);
  ack(20, 9, 1);
  EXPECT_THAT(found(), ElementsAre("one_outcome: acknowledged, but never delivered",
                                   "two_copies: acknowledged, but never delivered"));
}

TEST_F(Promises, SecondCopyAfterTheAck) {
  hold(2, 9, 1, at(20, 600));
  hold(1, 9, 1, at(20, 901));
  ack(20, 9, 1);
  deliver(9, 1, at(20, 1300));
  EXPECT_THAT(found(), ElementsAre("two_copies: acknowledged before two servers held it"));
}

TEST_F(Promises, TwoLivesOfOneServerAreOneCopy) {
  hold(0, 9, 1, at(20, 600));
  server(0).begin_life(2);
  hold(0, 9, 1, at(20, 700));
  ack(20, 9, 1);
  deliver(9, 1, at(20, 1300));
  EXPECT_THAT(found(), ElementsAre("two_copies: acknowledged before two servers held it"));
}

TEST_F(Promises, TwoServersOfOneRackAreOneCopy) {
  scenario = parse_scenario(to_yaml(scenario), {"pool.domains=2"});
  for (const int server : {0, 2}) hold(server, 9, 1, at(20, 600));
  ack(20, 9, 1);
  deliver(9, 1, at(20, 1300));
  EXPECT_THAT(found(), ElementsAre("two_copies: acknowledged before two servers held it"));
}

TEST_F(Promises, ACopyOnALongDeadLifeDoesNotCount) {
  for (const UserId user : {1, 2, 3}) save(20, user, 0);
  kill(0, at(20, 800));
  facts.faults.back().end = at(300, 0);
  server(0).begin_life(2);
  hold(0, 2, 0, at(350, 0));
  for (const auto& [user, slot] : {std::pair{1, 20}, {2, 400}, {3, 400}}) {
    ack(slot, user, 0);
    deliver(user, 0, at(slot, 1300));
  }
  EXPECT_THAT(found(), ElementsAre("two_copies: acknowledged before two servers held it"));
  EXPECT_THAT(check().summary(), HasSubstr("user 3 block 0"));
}

TEST_F(Promises, WrongCopyEvenAsAThird) {
  server(2).record(history::Hold{9, 0, 123, at(10, 650)});
  EXPECT_THAT(found(), ElementsAre("two_copies: a server held other bytes than the device sent"));
}

TEST_F(Promises, OutOfOrder) {
  good_block(20, 9, 2);
  good_block(21, 9, 1);
  EXPECT_THAT(found(), ElementsAre("in_order: delivered while an earlier block was missing",
                                   "in_order: delivered after its turn"));
}

TEST_F(Promises, StaleForeignRepeatedAndUnaskedSlots) {
  const std::uint64_t earlier = submit(0, 5);
  submit(0, 6);
  air(0, 6, earlier);
  submit(0, 7);
  air(0, 7, submit(1, 7));
  const std::uint64_t right = submit(0, 8);
  air(0, 8, right);
  air(0, 8, right);
  air(0, 9, right);
  node(NodeId::site(1)).record(history::Air{10, 0, submit(0, 10)});
  EXPECT_THAT(
      found(),
      ElementsAre("downlink: aired with other bits than were submitted",
                  "downlink: aired with other bits than were submitted", "downlink: aired twice",
                  "downlink: aired, but nothing was submitted for it", "downlink: aired by another site"));
}

TEST_F(Promises, AStuckUsersAcknowledgedBlocksAreNotDelivered) {
  end(20, 9, 1, End::kRefused);
  save(21, 9, 2);
  ack(21, 9, 2);
  const Report report = check();
  EXPECT_THAT(violations(report),
              ElementsAre("two_copies: acknowledged, but waits behind a block that never was"));
  EXPECT_EQ(report.stuck_users, 1);
  EXPECT_EQ(report.json["stuck_users"]["acked_blocks_waiting"], 1);
  EXPECT_FALSE(report.held);
  EXPECT_THAT(report.summary(), HasSubstr("user 9 block 1: never acknowledged"));
}

// V1355.
TEST_F(Promises, AStuckUsersBlocksAreCalledLostOnlyOnceTheirHoldersAreGone) {
  end(20, 9, 1, End::kRefused);
  save(21, 9, 2);
  ack(21, 9, 2);
  EXPECT_THAT(check().summary(), testing::StartsWith("NOT DELIVERED: 1 acknowledged"));
  EXPECT_EQ(check().exit_status, 1);
  for (const int holder : {0, 1}) kill(holder, millis(40));
  EXPECT_THAT(check().summary(), testing::StartsWith("DATA LOST"));
}

TEST_F(Promises, ClockOffsetsAreTakenOut) {
  constexpr Nanos kOffset = micros(700);
  server(1).set_clock_offset(kOffset);
  hold(0, 9, 1, at(20, 600));
  hold(1, 9, 1, at(20, 700) + kOffset);
  node(NodeId::site(1)).set_clock_offset(-kOffset);
  history::Attempt by_slow_clock = attempt(20, 9, 1, End::kAcked);
  by_slow_clock.t = at(20, 1900);
  record(by_slow_clock);
  deliver(9, 1, at(20, 2700));
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Promises, TheEarliestViolationsAreShownWithTheirEventsOnAnyThreadCount) {
  for (UserId user = 0; user < 8; ++user) {
    ack(40 - user, user, 0);
    hold(2, user, 0, at(30, 0));
    deliver(user, 0, at(50, 0));
  }
  const Report report = check();
  const auto& two_copies = report.json["violations"]["two_copies"];
  EXPECT_EQ(two_copies["count"], 8);
  ASSERT_EQ(two_copies["first"].size(), 5);
  EXPECT_EQ(two_copies["first"][0]["subject"], "user 7 block 0");
  std::vector<std::string> nodes;
  for (const auto& event : two_copies["first"][0]["events"]) nodes.push_back(event["node"]);
  EXPECT_THAT(nodes, ElementsAre("site-0", "server-2", "upper-0"));
  EXPECT_EQ(check(3).json, report.json);
}

TEST_F(Promises, LostEventsNeverPass) {
  std::vector<history::Stream> all = streams();
  all.back() = history::Stream({.node = all.back().node(), .lost = 3}, {});
  const Report report = check_run(scenario, facts, all);
  EXPECT_EQ(report.exit_status, 3);
  EXPECT_FALSE(report.safe || report.on_time || report.held);
  EXPECT_THAT(report.summary(), HasSubstr("lost 3 events"));
}

TEST_F(Promises, LostEventsAccuseNobody) {
  std::vector<history::Stream> all = streams();
  // The delivery is among the events that were lost.
  *std::ranges::find(all, NodeId::upper(0), &history::Stream::node) =
      history::Stream({.node = NodeId::upper(0), .lost = 3}, {});
  const Report report = check_run(scenario, facts, all);
  for (const auto& promise : report.json["promises"]) EXPECT_EQ(promise, nullptr);
  for (const char* key : {"held", "loss", "violations", "stuck_users", "uplink", "downlink"})
    EXPECT_EQ(report.json.at(key), nullptr) << key;
  EXPECT_THAT(report.summary(), HasSubstr("lost 3 events (upper-0 3)"));
  for (const char* claim : {"violations", "two_copies, 1 of", "Not held", "blocks delivered"})
    EXPECT_THAT(report.summary(), testing::Not(HasSubstr(claim)));
  EXPECT_THAT(report.held_figures(), HasSubstr("lost 3 events"));
}

TEST_F(Promises, AMissingNodeOrAnotherRunsHistoryIsBadInput) {
  std::vector<history::Stream> all = streams();
  all.erase(all.begin() + 2);
  EXPECT_THROW(check_run(scenario, facts, all), InputError);
  all = streams();
  all.emplace_back(history::FileHeader{.node = NodeId::server(3)}, Bytes{});
  EXPECT_THROW(check_run(scenario, facts, all), InputError);
  hold(0, 16, 0, 0);
  EXPECT_THROW(check(2), InputError);
}

}  // namespace
}  // namespace ranpool::rig
