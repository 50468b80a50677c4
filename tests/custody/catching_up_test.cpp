// A whole small pool, in which the ends lose what they knew.
#include "custody/whole_pool.h"
#include "upper/map_record.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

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
  application.syncs = false;
  send(2);
  application.cursors[kUser] = 1;
  application.syncs = true;
  stage.start_all();
  stage.run_for(millis(50));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 1, 2));
  EXPECT_THAT(application.gaps, IsEmpty());
  EXPECT_THAT(application.ends, IsEmpty());
}

TEST_F(CatchingUp, AnApplicationThatLostWhatItHadSyncedIsToldAndGoesOn) {
  send(3);
  application.cursors.clear();
  stage.start(kUpper, nullptr, 1);
  send(1);
  stage.run_for(millis(20));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 0, 3}));
  EXPECT_EQ(stage.counter(kUpper, Counter::lost_blocks), 3);
}

TEST_F(CatchingUp, WhatTheApplicationHadSyncedIsALossEvenIfItsSiteHasGoneAndLaterBlocksAreHeld) {
  send(3);
  stage.kill(kUpper);
  send(1);
  application.cursors.clear();
  reboot_site();
  // No mark is on its way any more.
  stage.run_for(millis(5));
  stage.start(kUpper);
  stage.run_for(millis(30));
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 0, 3}));
  EXPECT_EQ(stage.counter(kUpper, Counter::lost_blocks), 3);
}

TEST_F(CatchingUp, ThatHoldsAcrossGenerationsToo) {
  reboot_site();
  stage.run_for(millis(20));
  send(1);
  application.cursors.clear();
  stage.start(kUpper);
  send(1);
  stage.run_for(millis(20));
  const Seq first = first_seq(1);
  EXPECT_THAT(delivered(), ElementsAre(first, first + 1));
  std::vector<Gap> gaps = {{kUser, first, first + 1}};
  for (UserId user = 0; user < static_cast<UserId>(stage.settings.users_per_site()); ++user)
    gaps.push_back({user, 0, last_seq_of(0)});
  EXPECT_THAT(application.gaps, testing::UnorderedElementsAreArray(gaps));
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
  EXPECT_EQ(application.ends.size(), stage.settings.users_per_site());
}

TEST_F(CatchingUp, ASiteRestoredFromACopyFindsOutBeforeItServes) {
  send(1);
  const auto old_marks = cell.marks;
  send(2);
  cell.marks = old_marks;
  stage.start(kSite);
  stage.run_for(millis(20));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
}

TEST_F(CatchingUp, ItFindsOutFromTheServersIfItsUpperNodeWasAway) {
  send(1);
  stage.kill(kUpper);
  const auto old_marks = cell.marks;
  const fake::Block old_memory(cell.kept.begin(), cell.kept.end());
  send(2);
  stage.kill(kSite);
  cell.marks = old_marks;
  std::ranges::copy(old_memory, cell.kept.begin());
  // The servers' own repeats come too late to tell.
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Release::kType);
  };
  stage.start(kSite);
  stage.start(kUpper);
  stage.run_for(millis(30));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
  stage.passes = {};
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
}

class ApartFromItsCursors : public WholePool {
 protected:
  /// The site keeps block 1, which the application has yet to get.
  ApartFromItsCursors() {
    send(1);
    stage.kill(kUpper);
    send(1);
    old_marks = cell.marks;
    old_memory.assign(cell.kept.begin(), cell.kept.end());
  }
  void go_on_and_roll_back() {
    stage.start(kUpper);
    send(2);
    stage.run_for(millis(20));
    stage.kill(kUpper);
    stage.kill(kSite);
    cell.marks = old_marks;
    std::ranges::copy(old_memory, cell.kept.begin());
  }
  void start_ends() {
    stage.run_for(millis(5));
    stage.start(kSite);
    stage.start(kUpper);
    stage.run_for(millis(100));
  }
  std::int64_t disowned() { return stage.counter(kUpper, Counter::cursors_disowned); }

  std::map<UserId, Seq> old_marks;
  fake::Block old_memory;
};

TEST_F(ApartFromItsCursors, ASiteKeepsItsBlocksAndSoDoTheServersUntilTheCursorIsRight) {
  for (const Seq foreign : {Seq{3}, first_seq(1), first_seq(2) + 7}) {
    application.cursors[kUser] = foreign;
    start_ends();
    EXPECT_EQ(disowned(), 1);
    EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
    EXPECT_EQ(held(), 2);
  }
  application.cursors[kUser] = 1;
  stage.start_servers();
  start_ends();
  EXPECT_THAT(delivered(), ElementsAre(0, 1));
  EXPECT_THAT(application.ends, IsEmpty());
}

TEST_F(ApartFromItsCursors, ARestoredSiteIsServedOnTheServersWord) {
  go_on_and_roll_back();
  start_ends();
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_EQ(disowned(), 0);
}

TEST_F(ApartFromItsCursors, ASiteWhoseUsersBecameOrphansIsServedOnTheRecordsWord) {
  stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(30));
  go_on_and_roll_back();
  stage.start_servers();
  start_ends();
  EXPECT_EQ(cell.mark(kUser), first_seq(2));
  EXPECT_EQ(disowned(), 0);
}

// The fourth release noted no orphaning, at either end.
TEST_F(ApartFromItsCursors, ASiteThatTheFourthReleaseRemovedIsServedOnceItIsAdded) {
  application.cursors[kUser] = first_seq(1);
  const node::Members added{2, {{kSite, {false, 2}}}};
  application.save_map(upper::map_record(added));
  stage.start_servers();
  start_ends();
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_EQ(disowned(), 0);
}

TEST_F(ApartFromItsCursors, ARestoredSiteThatIsInDoubtNeedsNoWitness) {
  go_on_and_roll_back();
  ru::doubt_kept_memory(cell.kept);
  stage.start_servers();
  start_ends();
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  EXPECT_EQ(disowned(), 0);
}

TEST_F(ApartFromItsCursors, ASiteInDoubtHandsOverItsLastCopiesAndThenTakesNewNumbers) {
  stage.kill(kSite);
  ru::doubt_kept_memory(cell.kept);
  stage.start_servers();
  stage.start(kSite);
  start_ends();
  EXPECT_THAT(delivered(), ElementsAre(0, 1));
  EXPECT_THAT(application.gaps, testing::Contains(Gap{kUser, 2, last_seq_of(0)}));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
}

TEST_F(ApartFromItsCursors, ARebootedSitesServersKeepTheirBlocksFromACursorThatIsOneTooHigh) {
  stage.kill(kSite);
  cell.forget();
  application.cursors[kUser] = 3;
  start_ends();
  EXPECT_EQ(disowned(), 1);
  application.cursors[kUser] = 1;
  start_ends();
  EXPECT_THAT(delivered(), ElementsAre(0, 1));
}

TEST_F(CatchingUp, ACursorPassesGivenUpBlocksOnceTheServersKnowAndIsThenBelieved) {
  bool hears_passing = false;
  stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Confirm::kType) && (hears_passing || !packet.has(protocol::Passing::kType));
  };
  send(1);
  for (const bool hears : {false, true}) {
    hears_passing = hears;
    stage.say({kSite}, kUpper, protocol::GivenUp{{kUser, 1}, 4});
    stage.run_for(millis(5));
    EXPECT_EQ(application.cursor(kUser), hears ? 4 : 1);
  }
  stage.kill(kUpper);
  reboot_site();
  stage.run_for(millis(5));
  ASSERT_EQ(held(), 2);
  stage.start(kUpper);
  stage.run_for(millis(30));
  EXPECT_EQ(stage.counter(kUpper, Counter::cursors_disowned), 0);
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
}

TEST_F(CatchingUp, IfNoServerCanBeToldOfGivenUpBlocksTheRecordIsInstead) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Confirm::kType) && !packet.has(protocol::Passing::kType);
  };
  send(1);
  for (int repeat = 0; repeat < 6; ++repeat) {
    stage.say({kSite}, kUpper, protocol::GivenUp{{kUser, 1}, 4});
    stage.run_for(millis(5));
  }
  EXPECT_EQ(application.cursor(kUser), 4);
  stage.kill(kUpper);
  reboot_site();
  stage.run_for(millis(5));
  stage.start(kUpper);
  stage.run_for(millis(30));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  upper::Orphanings record;
  upper::read_map_record(application.synced_map(), &record);
  EXPECT_FALSE(record.at(0).has_untold_gaps);
}

// As after both have read them back from their spools.
TEST_F(CatchingUp, OldCopiesOnRestartedServersDisownNoCursor) {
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
  stage.run_for(millis(30));
  EXPECT_EQ(stage.counter(kUpper, Counter::cursors_disowned), 0);
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
}

TEST_F(CatchingUp, ALaterLifeStillKnowsThatAUserAsideIsFromABackup) {
  send(2);
  reboot_site();
  stage.run_for(millis(40));
  send(1);
  application.aside[kUser][0] = 1;
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return packet.envelope.from == NodeId::server(0) || !packet.has(protocol::Holding::kType);
  };
  stage.start(kUpper);
  stage.run_for(millis(20));
  cell.departed = {kUser + 1};
  stage.run_for(millis(20));
  ASSERT_THAT(application.gaps, IsEmpty());
  stage.passes = {};
  stage.start(kUpper);
  stage.run_for(millis(40));
  EXPECT_THAT(application.gaps, ElementsAre(Gap{kUser, 1, last_seq_of(0)}));
}

TEST_F(CatchingUp, ANewGenerationWaitsForTheSyncOfTheLastOnesEnd) {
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

TEST_F(CatchingUp, AReplayedJoinEndsNobody) {
  send(1);
  const std::vector<fake::Packet> old = stage.log;
  stage.start(kUpper);
  for (const fake::Packet& packet : old) {
    if (packet.has(protocol::Join::kType)) stage.deliver(packet, kUpper);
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
  EXPECT_THAT(application.gaps, IsEmpty());
}

TEST_F(CatchingUp, AGenerationThatCouldWrapIsRefused) {
  stage.say({kSite}, kUpper, protocol::Leave{{kUser, first_seq(generation_of(~Seq{0}))}});
  EXPECT_THAT(application.ends, IsEmpty());
  EXPECT_EQ(stage.counter(kUpper, Counter::bad_messages), 1);
}

class WithDisks : public WholePool {
 protected:
  WithDisks() : WholePool(fake::small_pool(), 1, true) {}
};

// That release told its servers no progress, and its record has only the map.
TEST_F(WithDisks, ASiteServesAfterAnUpgradeFromTheFourthReleaseWithOneServerOff) {
  send(2);
  stage.kill(kUpper);
  application.save_map(upper::map_record({}));
  stage.start_servers();
  stage.kill(NodeId::server(2));
  reboot_site();
  stage.run_for(millis(5));
  stage.start(kUpper);
  stage.run_for(millis(100));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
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
  for (const Counter alarm : {Counter::gaps, Counter::lost_blocks, Counter::users_cut_short})
    EXPECT_EQ(stage.counter(kUpper, alarm), 0);
}

}  // namespace
}  // namespace ranpool::custody
