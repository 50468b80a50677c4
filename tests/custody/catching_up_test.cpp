// A whole small pool, in which the ends lose what they knew.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

using CatchingUp = WholePool;

TEST_F(CatchingUp, NothingIsFreedBeforeTheApplicationHasSynced) {
  application.syncs = false;
  send(3);
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2));
  EXPECT_EQ(held(), 6);
  EXPECT_GT(stage.counter(kSite, Counter::kept_bytes), 0);
  application.syncs = true;
  stage.run_for(millis(5));
  EXPECT_EQ(held(), 0);
  EXPECT_EQ(stage.counter(kSite, Counter::kept_bytes), 0);
}

TEST_F(CatchingUp, WhatWasNotSyncedComesAgainFromARestartedSiteAlone) {
  send(1);
  const auto synced = application.ledgers;
  application.syncs = false;
  send(2);
  application.ledgers = synced;
  application.syncs = true;
  stage.start_all();
  stage.run_for(millis(50));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 1, 2));
  EXPECT_THAT(application.gaps, IsEmpty());
  EXPECT_THAT(application.ends, IsEmpty());
}

TEST_F(CatchingUp, AnApplicationThatLostWhatItHadSyncedIsToldAndGoesOn) {
  const auto backup = application.ledgers;
  send(3);
  application.ledgers = backup;
  stage.start(kUpper, nullptr, 1);
  stage.run_for(millis(10));
  EXPECT_EQ(at_upper(Counter::ledgers_stale), 1);
  stage.turns[0].adopt(kUpper.index(), 1);
  stage.start(kUpper, nullptr, 1);
  send(1);
  stage.run_for(millis(20));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 0, 3}));
  EXPECT_EQ(at_upper(Counter::earlier_blocks), 3);
}

TEST_F(CatchingUp, ARestoreDoesNotCountBlocksThatWereGivenUp) {
  const auto backup = application.ledgers;
  send(1);
  cell.given_up = {{kUser, 1}, {kUser, 2}};
  cell.givers = {kUser};
  stage.run_for(millis(20));
  ASSERT_EQ(cell.mark(kUser), 3);
  cell.givers.clear();
  application.ledgers = backup;
  stage.turns[0].adopt(kUpper.index(), 1);
  stage.start(kUpper, nullptr, 1);
  stage.run_for(millis(50));
  EXPECT_EQ(application.gaps.back(), (Gap{kUser, 0, 3}));
  EXPECT_EQ(at_upper(Counter::ledgers_behind), 1);
  EXPECT_EQ(at_upper(Counter::earlier_blocks), 3);
  EXPECT_EQ(at_upper(Counter::lost_blocks), 0);
}

class AcceptedEarly : public WholePool {
 protected:
  /// A restore takes away a block and two give-ups. Its page is accepted while the site is cut off.
  void SetUp() override {
    stage.logging = false;
    const auto backup = application.ledgers;
    send(1);
    cell.given_up = {{kUser, 1}, {kUser, 2}};
    cell.givers = {kUser};
    stage.run_for(millis(20));
    ASSERT_EQ(cell.mark(kUser), 3);
    cell.givers.clear();
    cell.given_up.clear();
    application.gaps.clear();
    cut_off({kSite});
    application.ledgers = backup;
    stage.turns[0].adopt(kUpper.index(), 1);
    stage.start(kUpper, nullptr, 1);
    stage.run_for(millis(50));
    ASSERT_EQ(at_upper(Counter::ledgers_behind), 1);
    accept();
    ASSERT_EQ(at_upper(Counter::ledgers_behind), 0);
    ASSERT_THAT(application.gaps, IsEmpty());
  }
  void accept() {
    stage.turns[0].accept();
    stage.run_for(millis(20));
  }
  void expect_only_earlier_blocks() {
    EXPECT_FALSE(pages());
    EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 0, 3}));
    EXPECT_EQ(at_upper(Counter::earlier_blocks), 3);
    EXPECT_EQ(at_upper(Counter::lost_blocks), 0);
    EXPECT_EQ(cell.mark(kUser), first_seq(1));
  }
  /// The upper node hears only a block's mark. Then the site stops, and both holders restart.
  void lose_a_block() {
    stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
      return !packet.has(protocol::Relay::kType);
    };
    send(1);
    stage.kill(kSite);
    stage.start_servers();
    stage.run_for(millis(5));
    cut_off({});
  }
};

TEST_F(AcceptedEarly, GapsThatTheSiteShowsLaterAreNoLoss) {
  cut_off({});
  expect_only_earlier_blocks();
}

TEST_F(AcceptedEarly, NorAreTheyIfTheSiteHasCrashedMeanwhile) {
  stage.start(kSite);
  cut_off({});
  expect_only_earlier_blocks();
}

TEST_F(AcceptedEarly, NorIfTheUpperNodeHasRestarted) {
  stage.start(kUpper);
  cut_off({});
  expect_only_earlier_blocks();
}

TEST_F(AcceptedEarly, NorIfTheServersAnswerOnlyOnceTheSiteHasNewUsers) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Census::kType);
  };
  stage.run_for(millis(700));
  ASSERT_EQ(cell.mark(kUser), first_seq(1));
  ASSERT_THAT(application.gaps, IsEmpty());
  cut_off({});
  expect_only_earlier_blocks();
}

TEST_F(AcceptedEarly, TheVeryNextUsersLossStillPages) {
  cut_off({});
  expect_only_earlier_blocks();
  lose_a_block();
  stage.say({kSite}, kUpper, stage.run(), protocol::Gone{{kUser, first_seq(1)}, first_seq(1) + 1});
  EXPECT_TRUE(pages());
  EXPECT_EQ(at_upper(Counter::lost_blocks), 1);
  EXPECT_EQ(at_upper(Counter::earlier_blocks), 3);
}

TEST_F(AcceptedEarly, LaterUsersLossesCountAlsoAfterLaterAccepts) {
  cut_off({});
  expect_only_earlier_blocks();
  for (int lost = 1; lost <= 2; ++lost) {
    lose_a_block();
    EXPECT_TRUE(pages());
    accept();
    stage.run_for(millis(1000));
    reboot_site();
    stage.run_for(millis(200));
    EXPECT_EQ(at_upper(Counter::lost_blocks), lost);
    EXPECT_EQ(at_upper(Counter::earlier_blocks), 3);
  }
}

// The gap counts among the earlier blocks, since no node can date its ACK.
TEST_F(CatchingUp, ALossOfABlockThatWasAcknowledgedAfterAnAdoptionPagesAfterItsAccept) {
  const auto backup = application.ledgers;
  stage.start(kUpper);
  stage.run_for(millis(20));
  cut_off({kUpper});
  application.ledgers = backup;
  stage.turns[0].adopt(kUpper.index(), 1);
  stage.start(kUpper);
  stage.run_for(millis(50));
  ASSERT_EQ(at_upper(Counter::ledgers_behind), 1);
  stage.turns[0].accept();
  stage.run_for(millis(20));
  ASSERT_EQ(at_upper(Counter::ledgers_behind) + at_upper(Counter::runs_in_doubt), 0);
  send(1);
  stage.start_servers();
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Relay::kType);
  };
  stage.run_for(millis(10));
  stage.kill(kSite);
  stage.start_servers();
  reboot_site();
  cut_off({});
  EXPECT_TRUE(pages());
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 0, 1}));
}

// W8106
TEST_F(CatchingUp, GapsThatAreNamedAfterTheAcceptOfALedgerThatBeganEmptyAreNoLoss) {
  send(3);
  application.ledgers.clear();
  stage.turns.clear();
  stage.start_servers();
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Census::kType);
  };
  stage.start(kUpper);
  stage.run_for(millis(50));
  ASSERT_EQ(at_upper(Counter::ledgers_behind), 1);
  stage.turns[0].accept();
  stage.run_for(millis(20));
  ASSERT_THAT(application.gaps, IsEmpty());
  cut_off({});
  stage.run_for(millis(300));
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 0, 3}));
  EXPECT_EQ(at_upper(Counter::earlier_blocks), 3);
  EXPECT_EQ(at_upper(Counter::lost_blocks), 0);
}

TEST_F(CatchingUp, NothingPagesIfASiteRebootsWhileTwoServersAreOnlyCutOff) {
  send(3);
  cut_off({NodeId::server(0), NodeId::server(1)});
  stage.run_for(millis(50));
  reboot_site();
  stage.run_for(millis(250));
  cut_off({});
  EXPECT_FALSE(pages());
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2));
  EXPECT_EQ(at_upper(Counter::lost_blocks), 0);
}

TEST_F(CatchingUp, WhatTheApplicationHadSyncedIsALossEvenIfItsSiteHasGoneAndLaterBlocksAreHeld) {
  const auto backup = application.ledgers;
  send(3);
  stage.kill(kUpper);
  send(1);
  application.ledgers = backup;
  reboot_site();
  // No mark is on its way any more.
  stage.run_for(millis(5));
  stage.turns[0].adopt(kUpper.index(), 1);
  stage.start(kUpper);
  stage.run_for(millis(30));
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 0, 3}));
  EXPECT_EQ(at_upper(Counter::earlier_blocks), 3);
}

TEST_F(CatchingUp, ALedgerFromBeforeTheSitesRunServesOnlyOnceItIsAdoptedAndThenPages) {
  const auto backup = application.ledgers;
  reboot_site();
  stage.run_for(millis(20));
  send(1);
  application.ledgers = backup;
  stage.start(kUpper);
  send(1);
  const Seq first = first_seq(1);
  EXPECT_EQ(at_upper(Counter::ledgers_stale), 1);
  EXPECT_THAT(delivered(), ElementsAre(first));
  stage.turns[0].adopt(kUpper.index(), 1);
  stage.start(kUpper);
  stage.run_for(millis(50));
  EXPECT_THAT(delivered(), ElementsAre(first, first + 1));
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, first, first + 1}));
  EXPECT_EQ(at_upper(Counter::ledgers_behind), 1);
}

TEST_F(CatchingUp, ARebootedSitesLastBlocksComeInDoubtAndItsNumbersAreNew) {
  send(1);
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return packet.envelope.from != kSite || to != kUpper;
  };
  send(2);
  stage.passes = {};
  reboot_site();
  stage.run_for(millis(20));
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, first_seq(1)));
  EXPECT_THAT(application.in_doubt, ElementsAre(protocol::BlockId{kUser, 1}, protocol::BlockId{kUser, 2}));
  EXPECT_THAT(application.gaps, IsEmpty());
  EXPECT_THAT(application.ends, UnorderedElementsAreArray(all_ends()));
}

class RolledBack : public WholePool {
 protected:
  /// The site's disk is copied while it keeps block 1, which the application has yet to get.
  RolledBack() {
    stage.logging = false;
    send(1);
    stage.kill(kUpper);
    send(1);
    old_marks_ = cell.marks;
    old_memory_.assign(cell.kept.begin(), cell.kept.end());
  }
  void roll_back() {
    stage.kill(kSite);
    stage.run_for(millis(5));
    cell.marks = old_marks_;
    cell.begun = old_marks_;
    std::ranges::copy(old_memory_, cell.kept.begin());
    stage.start(kSite);
  }
  /// From now on its devices send other bytes under the same numbers.
  void send_other_bytes() {
    cell.on_air = [](const ru::PlannedBlock& block, fake::Block& bytes, double& /*snr_db*/) {
      bytes.front() ^= 1;
      protocol::write_block_check(block.pusch.user, block.seq, bytes);
    };
  }

 private:
  std::map<UserId, Seq> old_marks_;
  fake::Block old_memory_;
};

TEST_F(RolledBack, AUserWhoseNumbersAnotherRunHasUsedIsEnded) {
  stage.start(kUpper);
  send(2);
  stage.run_for(millis(20));
  roll_back();
  stage.run_for(millis(50));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_EQ(cell.mark(kUser + 1), 0);
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3, first_seq(1)));
  EXPECT_THAT(late(), IsEmpty());
  EXPECT_EQ(stage.counter(kSite, Counter::kept_bytes), 0);
}

TEST_F(RolledBack, TheServersShowItIfItsUpperNodeWasAway) {
  send(2);
  roll_back();
  stage.start(kUpper);
  stage.run_for(millis(200));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_EQ(held(), 0);
}

TEST_F(RolledBack, BothRunsBlocksComeIfItUsesNumbersAgainWhileItsUpperNodeIsAway) {
  send(2);
  roll_back();
  send_other_bytes();
  send(2);
  stage.start(kUpper);
  stage.run_for(millis(200));
  std::set<fake::Block> got;
  for (const auto& block : application.delivered) got.insert(block.bytes);
  for (const auto& one : application.late) got.insert(one.block.bytes);
  EXPECT_EQ(got.size(), 6);
  EXPECT_THAT(application.delivered, testing::SizeIs(4));
  EXPECT_THAT(late(), testing::UnorderedElementsAre(2, 3));
  EXPECT_EQ(held(), 0);
}

TEST_F(RolledBack, ItsStraysComeFromItsSamplesAlone) {
  stage.start(kUpper);
  send(2);
  stage.run_for(millis(20));
  stage.kill(kUpper);
  roll_back();
  send_other_bytes();
  send(1);
  stage.start_servers();
  stage.run_for(millis(5));
  stage.start(kUpper);
  stage.run_for(millis(200));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(late(), ElementsAre(2));
  EXPECT_EQ(stage.counter(kSite, Counter::kept_bytes), 0);
}

TEST_F(RolledBack, ToBeforeARebootItGetsNumbersThatNobodyHasHad) {
  stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(30));
  send(1);
  stage.start_servers();
  roll_back();
  stage.run_for(millis(100));
  EXPECT_EQ(cell.mark(kUser), first_seq(2));
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, 1, first_seq(1), first_seq(2)));
  EXPECT_THAT(late(), IsEmpty());
}

TEST_F(CatchingUp, AChainOfCrashesWhileTheUpperNodeIsAwayCostsNothingThoughTheServersAreLost) {
  stage.kill(kUpper);
  for (int crashes = 0; crashes < 3; ++crashes) {
    send(2);
    stage.start(kSite);
  }
  stage.start_servers();
  stage.run_for(millis(5));
  stage.start(kUpper);
  stage.run_for(millis(200));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_THAT(application.in_doubt, IsEmpty());
  EXPECT_THAT(late(), IsEmpty());
  EXPECT_THAT(application.ends, IsEmpty());
}

TEST_F(CatchingUp, ABlockThatPassedUnheardAndIsSentAgainAfterACrashComesOnce) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Verdict::kType);
  };
  cell.add(slot_at(stage.now()) + 4, kUser, 0);
  stage.run_for(millis(10));
  ASSERT_EQ(held(), 2);
  stage.passes = {};
  stage.start(kSite);
  send(2);
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0, 1));
  EXPECT_THAT(late(), IsEmpty());
  EXPECT_EQ(held(), 0);
}

TEST_F(CatchingUp, GivenUpBlocksAreNoLossToALaterLife) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Confirm::kType);
  };
  send(1);
  stage.say({kSite}, kUpper, stage.run(), protocol::GivenUp{{{kUser, 1}, stage.run()}, 4});
  stage.kill(kUpper);
  reboot_site();
  stage.run_for(millis(5));
  ASSERT_EQ(held(), 2);
  stage.passes = {};
  stage.start(kUpper);
  EXPECT_FALSE(pages());
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 1, 4}));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_EQ(held(), 0);
}

// As after both have read them back from their spools.
TEST_F(CatchingUp, OldCopiesOnRestartedServersAreFreedAndDoNotComeAgain) {
  send(3);
  const std::vector<fake::Packet> old = stage.log;
  stage.start_servers();
  stage.run_for(millis(50));
  stage.kill(kUpper);
  const auto copy = std::ranges::find_if(old, [](const auto& one) { return one.has(protocol::Copy::kType); });
  const fake::Block block = fake::block_of(kUser, 0, application.delivered.front().bytes.size());
  stage.play({NodeId::server(0), 2}, NodeId::server(1), [&](protocol::Outbox& outbox) {
    outbox.add_with(copy->entries<protocol::Copy>().front(), block);
  });
  stage.kill(NodeId::server(0));
  reboot_site();
  stage.run_for(millis(20));
  ASSERT_EQ(stage.counter(NodeId::server(2), Counter::held_blocks), 1);
  stage.start(kUpper);
  EXPECT_FALSE(pages());
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_THAT(late(), IsEmpty());
  EXPECT_EQ(held(), 0);
}

TEST_F(CatchingUp, ANewGenerationWaitsUntilTheLedgerHasIt) {
  application.syncs = false;
  reboot_site();
  cell.add(slot_at(stage.now()) + 30, kUser, 0);
  stage.run_for(millis(50));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
  EXPECT_EQ(cell.ended.at(0).outcome.end, history::End::kRefused);
  application.syncs = true;
  stage.run_for(millis(5));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 0);
}

TEST_F(CatchingUp, AReplayedStartEndsNobody) {
  send(1);
  const std::vector<fake::Packet> old = stage.log;
  stage.start(kUpper);
  for (const fake::Packet& packet : old) {
    if (packet.has(protocol::RunStart::kType)) stage.deliver(packet, kUpper);
  }
  send(1);
  EXPECT_THAT(application.ends, IsEmpty());
}

TEST_F(CatchingUp, InAPoolOfRestartedServersASiteGoesWithItsUpperNodeAndOneServer) {
  stage.start_servers();
  stage.run_for(millis(20));
  send(2);
  stage.run_for(millis(20));
  stage.kill(NodeId::server(2));
  stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(30));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_FALSE(pages());
  EXPECT_THAT(application.ends, UnorderedElementsAreArray(all_ends()));
  EXPECT_THAT(application.gaps, IsEmpty());
}

TEST_F(CatchingUp, AGenerationThatCouldWrapIsRefused) {
  stage.say({kSite}, kUpper, stage.run(), protocol::Leave{{{kUser, first_seq(generation_of(~Seq{0}))}}});
  EXPECT_THAT(application.ends, IsEmpty());
  EXPECT_EQ(stage.counter(kUpper, Counter::bad_messages), 1);
}

TEST(FirstStart, AfterSlot0AndWithAServerMissingRaisesNoAlarm) {
  fake::Stage stage;
  stage.logging = false;
  stage.run_until(millis(100));
  for (const NodeId node : {NodeId::server(0), NodeId::server(1), kSite, kUpper}) stage.start(node);
  stage.run_for(millis(20));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 0);
  stage.run_for(millis(1080));
  EXPECT_EQ(stage.cell().mark(kUser), 0);
  EXPECT_THAT(stage.application.gaps, IsEmpty());
  for (const Counter alarm :
       {Counter::gaps, Counter::lost_blocks, Counter::runs_in_doubt, Counter::ledgers_behind})
    EXPECT_EQ(stage.counter(kUpper, alarm), 0);
}

}  // namespace
}  // namespace ranpool::custody
