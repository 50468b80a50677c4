#include "server/small_pool.h"

namespace ranpool::server {
namespace {

using history::End;
using node::Counter;
using protocol::Copy;

class TwoCopies : public SmallPool {
 protected:
  TwoCopies() { cell.add(kSlot, kUser, 0); }
  std::int64_t held(NodeId server) { return stage.counter(server, Counter::held_blocks); }
};

TEST_F(TwoCopies, AnAckLeavesOnlyWhenTwoServersHoldTheBlock) {
  stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
    if (packet.has(protocol::Verdict::kType)) {
      EXPECT_EQ(holders(), 2);
    }
    return true;
  };
  EXPECT_EQ(end_of(kSlot), End::kAcked);
}

TEST_F(TwoCopies, NothingIsAcknowledgedWhileEveryCopyIsLost) {
  lose<Copy>();
  EXPECT_EQ(end_of(kSlot), End::kMissed);
  EXPECT_GE(holders(), 1);
  EXPECT_EQ(acks_sent(), 0);
}

TEST_F(TwoCopies, ALostCopyIsSentAgainInTime) {
  int copies = 0;
  stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(Copy::kType) || ++copies > 1;
  };
  EXPECT_EQ(end_of(kSlot), End::kAcked);
  EXPECT_GE(holders(), 2);
}

TEST_F(TwoCopies, TheLastServerAcknowledgesNothingAndThenAdmitsNothing) {
  cell.add(kSlot + 20, kUser, 0);
  stage.run_until(slot_end(kSlot));
  stage.kill(kStandby);
  stage.kill(kSpare);
  EXPECT_EQ(end_of(kSlot), End::kMissed);
  EXPECT_EQ(held(kOwner), 1);
  EXPECT_EQ(end_of(kSlot + 20), End::kRefused);
  EXPECT_EQ(stage.counter(kSite, node::Counter::refused_for_no_answer), 0);
  EXPECT_EQ(acks_sent(), 0);
}

TEST_F(TwoCopies, ASuspectGetsTheCopyIfNoOtherServerCan) {
  stage.kill(kSpare);
  stage.run_until(slot_start(kSlot));
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return packet.envelope.from != kStandby || to != kOwner;
  };
  EXPECT_EQ(end_of(kSlot), End::kAcked);
  EXPECT_GT(stage.counter(kOwner, Counter::suspicions), 0);
}

TEST_F(TwoCopies, ACrashAtAnyMomentLeavesTheAttemptAcknowledgedOnTwoServers) {
  for (const NodeId victim : {kOwner, kStandby}) {
    for (Nanos at = slot_start(kSlot - 1); at < slot_end(kSlot + 3); at += micros(23)) {
      fake::Stage pool;
      pool.start_servers();
      pool.start(kSite);
      pool.cell().add(kSlot, kUser, 0, 100);
      pool.run_until(at);
      pool.kill(victim);
      pool.run_until(millis(12));
      SCOPED_TRACE(victim.name() + " killed at " + std::to_string(at));
      ASSERT_EQ(pool.cell().ended.at(0).outcome.end, End::kAcked);
      ASSERT_EQ(pool.counter(victim == kOwner ? kStandby : kOwner, Counter::held_blocks), 1);
      ASSERT_EQ(pool.counter(kSpare, Counter::held_blocks), 1);
    }
  }
}

TEST_F(TwoCopies, AStallOfEitherServerAtAnyMomentCostsNothing) {
  for (const NodeId victim : {kOwner, kStandby}) {
    for (const Nanos span : {micros(120), micros(210), micros(260), micros(900), micros(5000)}) {
      for (Nanos at = slot_start(kSlot - 1); at < slot_end(kSlot + 3); at += micros(47)) {
        fake::Stage pool;
        pool.start_all();
        pool.cell().add(kSlot, kUser, 0, 100);
        pool.run_until(at);
        pool.stall(victim, at + span);
        pool.run_until(millis(12));
        SCOPED_TRACE(victim.name() + " stalled at " + std::to_string(at) + " for " + std::to_string(span));
        ASSERT_EQ(pool.cell().ended.at(0).outcome.end, End::kAcked);
        ASSERT_EQ(pool.application.delivered.size(), 1);
      }
    }
  }
}

TEST_F(TwoCopies, ABlockOutlivesEveryServerThatCrashesInTurn) {
  ASSERT_EQ(end_of(kSlot), End::kAcked);
  for (const NodeId server : {kOwner, kStandby, kSpare, kOwner, kStandby}) {
    stage.start(server);
    stage.run_for(millis(3));
    EXPECT_GE(held(kOwner) + held(kStandby) + held(kSpare), 2) << "after " << server.name();
  }
  stage.start(kUpper);
  stage.run_for(millis(100));
  EXPECT_EQ(stage.application.delivered.size(), 1);
  EXPECT_EQ(held(kOwner) + held(kStandby) + held(kSpare), 0);
}

TEST_F(TwoCopies, BlocksAreHeldUntilAConfirmationGetsThrough) {
  stage.start(kUpper);
  lose<protocol::Confirm>();
  stage.run_for(millis(100));
  EXPECT_EQ(held(kOwner) + held(kStandby), 2);
  stage.passes = nullptr;
  stage.run_for(millis(100));
  EXPECT_EQ(held(kOwner) + held(kStandby), 0);
  EXPECT_EQ(stage.application.delivered.size(), 1);
}

TEST_F(TwoCopies, ARetryAfterALostAckIsAcknowledgedAndDeliveredOnce) {
  stage.start(kUpper);
  lose<protocol::Verdict>();
  ASSERT_EQ(end_of(kSlot), End::kMissed);
  EXPECT_TRUE(stage.application.delivered.empty());
  stage.passes = nullptr;
  cell.add(kSlot + 8, kUser, 0).waited = 1;
  EXPECT_EQ(end_of(kSlot + 8), End::kAcked);
  stage.run_for(millis(100));
  EXPECT_EQ(stage.application.delivered.size(), 1);
}

class LongSilence : public SmallPool {
 protected:
  LongSilence() : SmallPool(patient()) {}
  static protocol::Settings patient() {
    protocol::Settings settings = a_site_each();
    settings.silence = millis(20);
    return settings;
  }
};

TEST_F(LongSilence, ARetransmissionIsNotAcknowledgedOnTheCopyOfAPartnerThatHasDiedSince) {
  cell.add(kSlot, kUser, 0);
  lose<protocol::Verdict>();
  ASSERT_EQ(end_of(kSlot), End::kMissed);
  ASSERT_EQ(holders(), 2);
  stage.run_for(millis(10));
  stage.passes = nullptr;
  stage.kill(kStandby);
  stage.kill(kSpare);
  cell.add(kSlot + 40, kUser, 0).waited = 1;
  EXPECT_NE(end_of(kSlot + 40), End::kAcked);
}

/// The standby alone is real, and the test plays its partner.
class PlayedPartner : public testing::Test {
 protected:
  PlayedPartner() { stage.start(kStandby); }
  void hello(Life life) {
    stage.run_for(micros(10));
    stage.say({kOwner, life}, kStandby, protocol::Hello{true});
  }
  /// Whether an ACK follows.
  bool copy(Life life, const fake::Block& bytes = fake::block_of(kUser, 0)) {
    stage.run_for(micros(10));
    const Copy copy{{1, kUser, 0}, {slot_at(stage.now()) - 2, 0, 0}};
    stage.play({kOwner, life}, kStandby, [&](auto& outbox) { outbox.add_with(copy, bytes); });
    stage.run_for(micros(150));
    return !stage.sent<protocol::Verdict>().empty();
  }
  fake::Stage stage;
};

TEST_F(PlayedPartner, ACopyFromALifeKnownToBeDeadDoesNotCount) {
  hello(1);
  hello(2);
  EXPECT_FALSE(copy(1));
  EXPECT_TRUE(copy(2));
}

TEST_F(PlayedPartner, ADamagedCopyIsNeitherHeldNorReceipted) {
  hello(1);
  EXPECT_FALSE(copy(1, fake::block_of(kUser, 1)));
  EXPECT_TRUE(stage.host(kStandby).holds.empty());
  EXPECT_TRUE(stage.sent<protocol::Receipt>().empty());
}

TEST_F(PlayedPartner, AConfirmationFromAnEarlierLifeFreesNothing) {
  ASSERT_TRUE(copy(1));
  stage.say({kUpper, 2}, kStandby, protocol::Hello{true});
  stage.say({kUpper, 1}, kStandby, protocol::Confirm{{1, kUser, 0}});
  stage.say({kSite}, kStandby, protocol::Confirm{{1, kUser, 0}});
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 1);
  stage.say({kUpper, 2}, kStandby, protocol::Confirm{{1, kUser, 0}});
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 0);
}

}  // namespace
}  // namespace ranpool::server
