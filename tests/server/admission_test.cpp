#include <set>

#include "server/small_pool.h"
#include "support/open_bug.h"

namespace ranpool::server {
namespace {

using history::End;
using node::Counter;

using Admission = SmallPool;

TEST_F(Admission, OnlyAWindowAboveTheMarkIsAdmitted) {
  cell.add(kSlot, 0, protocol::Settings::kWindow - 1);
  cell.add(kSlot, kUser, protocol::Settings::kWindow);
  EXPECT_EQ(end_of(kSlot, 0), End::kAcked);
  EXPECT_EQ(end_of(kSlot, kUser), End::kRefused);
  EXPECT_EQ(stage.counter(kSite, node::Counter::refused_for_no_answer), 0);
}

TEST_F(Admission, FullMemoryRefusesLaterBlocksButNotTheOneAtTheMark) {
  for (Slot slot = 0; slot < 60; ++slot) cell.add(slot, kUser, slot + 1, 200, 27);
  EXPECT_EQ(end_of(59), End::kRefused);
  EXPECT_EQ(stage.counter(kSite, node::Counter::refused_for_no_answer), 0);
  EXPECT_GT(stage.counter(kOwner, Counter::refused_memory), 0);
  EXPECT_LE(stage.counter(kOwner, Counter::held_bytes), stage.settings.held_bytes);
  cell.add(70, kUser, 0, 200, 27);
  EXPECT_EQ(end_of(70), End::kAcked);
}

TEST_F(Admission, TheStandbyAdmitsWhenThePlanMissesTheOwner) {
  cell.add(kSlot, kUser, 0);
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kOwner || !packet.has(protocol::PlanEntry::kType);
  };
  EXPECT_EQ(end_of(kSlot), End::kAcked);
  EXPECT_EQ(cell.ended.at(0).outcome.server, kStandby);
}

TEST_F(Admission, AHealthyPairDecodesEachBlockOnceThoughEveryDatagramComesTwice) {
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    stage.deliver(packet, to, micros(90));
    return true;
  };
  for (Slot slot = 0; slot < 40; ++slot) cell.add(slot, kUser, slot);
  for (Slot slot = 0; slot < 40; ++slot) EXPECT_EQ(end_of(slot), End::kAcked);
  EXPECT_EQ(stage.counter(kOwner, Counter::code_blocks_decoded), 40);
  EXPECT_EQ(stage.counter(kStandby, Counter::code_blocks_decoded), 0);
  EXPECT_EQ(stage.counter(kStandby, Counter::suspicions), 0);
}

TEST_F(Admission, AServerLeftAloneRefusesAndSaysWhy) {
  stage.kill(kStandby);
  stage.kill(kSpare);
  cell.add(20, kUser, 0);
  EXPECT_EQ(end_of(20), End::kRefused);
  EXPECT_EQ(stage.counter(kSite, node::Counter::refused_for_no_answer), 0);
  EXPECT_EQ(stage.counter(kOwner, Counter::refused_alone), 1);
  EXPECT_EQ(stage.counter(kOwner, Counter::refused_memory), 0);
}

TEST_F(Admission, AStallOfAnyLengthLeavesNothingInFlight) {
  cell.add(kSlot, kUser, 0);
  while (stage.counter(kOwner, Counter::code_blocks_in_flight) == 0 && stage.now() < millis(10))
    stage.run_for(micros(5));
  ASSERT_EQ(stage.counter(kOwner, Counter::code_blocks_in_flight), 1);
  stage.kill(kSite);
  stage.kill(kStandby);
  stage.stall(kOwner, millis(100));
  stage.run_until(millis(110));
  EXPECT_EQ(stage.counter(kOwner, Counter::code_blocks_in_flight), 0);
}

protocol::Settings slow_cores() {
  protocol::Settings settings = fake::small_pool();
  settings.cores_per_server = 1;
  settings.phy = {.kind = phy::Config::Kind::kTunable, .us_per_block = 500, .modelled = true};
  return settings;
}

struct SlowCores : SmallPool {
  SlowCores() : SmallPool(slow_cores()) {}
};

TEST_F(SlowCores, WhatFitsNeitherServerIsRefusedBeforeItIsSent) {
  for (UserId user = 0; user < 8; ++user) cell.add(kSlot, user, 0, 20);
  end_of(kSlot);
  std::map<NodeId, int> acked;
  int refused = 0;
  for (const auto& [block, outcome] : cell.ended) {
    if (outcome.end == End::kAcked) {
      ++acked[outcome.server];
    } else {
      EXPECT_EQ(std::tuple(outcome.end, outcome.samples_sent), std::tuple(End::kRefused, kNever));
      EXPECT_FALSE(outcome.is_unanswered);
      ++refused;
    }
  }
  EXPECT_GT(acked[kOwner], 0);
  EXPECT_GT(acked[kStandby], 0);
  EXPECT_GT(refused, 0);
}

TEST_F(SlowCores, AGrantByTheStandbyStandsThoughItsAnswerToTheOwnerIsLost) {
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kOwner || !packet.has(protocol::Offer::kType);
  };
  for (UserId user = 0; user < 8; ++user) cell.add(kSlot, user, 0, 20);
  end_of(kSlot);
  ASSERT_EQ(cell.ended.size(), 8);
  int shared = 0;
  for (const auto& [block, outcome] : cell.ended) {
    EXPECT_NE(outcome.end, End::kMissed);
    EXPECT_FALSE(outcome.is_unanswered);
    shared += outcome.end == End::kAcked && outcome.server == kStandby ? 1 : 0;
  }
  EXPECT_GT(shared, 0);
}

TEST_F(SlowCores, ABlockTooLargeForOneServerIsDecodedOverMoreAttemptsThanHarqHas) {
  constexpr int kPrbs = 60;
  constexpr int kMcs = 27;
  ASSERT_GT(phy::make_pusch({}, 0, 0, {0, kPrbs, kMcs}).code_blocks(), phy::kMaxTransmissions);
  int attempts = 0;
  for (End end = End::kFailed; end != End::kAcked; ++attempts) {
    ASSERT_EQ(end, End::kFailed);
    ASSERT_LE(attempts, phy::make_pusch({}, 0, 0, {0, kPrbs, kMcs}).code_blocks());
    const Slot slot = kSlot + 8 * attempts;
    fake::set_transmission(cell.add(slot, kUser, 0, kPrbs, kMcs), attempts % phy::kMaxTransmissions);
    end = end_of(slot);
  }
  EXPECT_GT(attempts, phy::kMaxTransmissions);
}

protocol::Settings two_standbys_each() {
  protocol::Settings settings = slow_cores();
  settings.sites = 2 * settings.servers;
  return settings;
}

struct TwoStandbys : SmallPool {
  TwoStandbys() : SmallPool(two_standbys_each()) {}

  /// Sites 0 to 3 send a block in each slot. A wide one takes over half of a slot of one server, and sites 0
  /// and 3 share an owner.
  void play(const std::set<int>& wide) {
    const protocol::Placement placement(stage.settings);
    ASSERT_EQ(placement.pair(0), (protocol::Pair{kOwner, kStandby}));
    ASSERT_EQ(placement.pair(3), (protocol::Pair{kOwner, kSpare}));
    ASSERT_EQ(placement.pair(2).owner, kSpare);
    constexpr Slot kSlots = 40;
    for (const int site : {0, 1, 2, 3}) {
      for (Slot slot = 0; slot < kSlots; ++slot)
        stage.cell(site).add(slot, 8 * site, slot, wide.contains(site) ? 11 : 1);
    }
    stage.run_until(stage.settings.deadline_of(kSlots));
    for (const int site : {0, 1, 2, 3}) ASSERT_EQ(stage.cell(site).ended.size(), kSlots);
  }
  /// From slot 10 on.
  std::ptrdiff_t ended_as(End end) {
    std::ptrdiff_t count = 0;
    for (const int site : {0, 1, 2, 3}) {
      count += std::ranges::count_if(stage.cell(site).ended, [&](const auto& one) {
        return one.block.pusch.slot >= 10 && one.outcome.end == end && !one.outcome.is_unanswered;
      });
    }
    return count;
  }
  std::int64_t shared_by(NodeId server) { return stage.counter(server, Counter::shared_blocks); }

  static constexpr int kJudged = 4 * 30;
};

TEST_F(TwoStandbys, TakeAllThatTheirOwnerHasNoTimeFor) {
  play({0, 3});
  EXPECT_EQ(ended_as(End::kAcked), kJudged);
  EXPECT_GT(shared_by(kStandby) + shared_by(kSpare), 0);
}

// The standby of site 3 is busy with site 2. The owner would come to site 0 first, and have site 3 left over.
TEST_F(TwoStandbys, ABusyOwnerOffersToTheOneWithCoresToSpare) {
  play({0, 2, 3});
  EXPECT_EQ(ended_as(End::kAcked) + ended_as(End::kRefused), kJudged);
  EXPECT_GT(shared_by(kStandby), shared_by(kSpare));
  const test::OpenBug open_bug("T2400");
  EXPECT_EQ(ended_as(End::kRefused), 0);
}

protocol::Settings one_core() {
  protocol::Settings settings = a_site_each();
  settings.cores_per_server = 1;
  settings.phy = {.kind = phy::Config::Kind::kTunable, .us_per_block = 80, .modelled = true};
  return settings;
}

struct StalledCore : SmallPool {
  StalledCore() : SmallPool(one_core()) {}

  /// Plays until then, while the owner takes its turns but runs no job, and the standby only cheap ones.
  /// Returns the jobs that were not run.
  std::vector<node::Job*> stall_until(Nanos time) {
    std::vector<node::Job*> stuck;
    while (stage.now() < time) {
      stage.run_for(micros(5));
      for (const NodeId server : {kOwner, kStandby}) {
        std::erase_if(stage.host(server).jobs, [&](node::Job* job) {
          if (server == kStandby && job->by_table < micros(10)) return false;
          stuck.push_back(job);
          return true;
        });
      }
    }
    return stuck;
  }
};

TEST_F(StalledCore, ASlotsCheapBlocksGoFirstButNotBeforeAnEarlierSlot) {
  cell.add(kSlot, 0, 0, 60);
  cell.add(kSlot, 1, 0, 1);
  cell.add(kSlot + 1, 2, 0, 1);
  const std::vector<node::Job*> jobs = stall_until(slot_start(kSlot + 3) + micros(200));
  ASSERT_EQ(jobs.size(), 3);
  ASSERT_GT(jobs[0]->by_table, jobs[1]->by_table);
  EXPECT_LT(jobs[1]->deadline, jobs[0]->deadline);
  EXPECT_LT(jobs[0]->deadline, jobs[2]->deadline);
}

TEST_F(StalledCore, AStandbyWithAFullQueueStillSavesTheCheapBlocks) {
  const protocol::Timing timing(stage.settings);
  for (UserId user = 0; user < 7; ++user) cell.add(kSlot, user, 0, 1);
  for (UserId user = 8; user < 11; ++user) stage.cell(1).add(kSlot + 1, user, 0, 40);
  Nanos queued = 0;
  for (const node::Job* job : stall_until(stage.settings.deadline_of(kSlot))) {
    if (job->deadline > slot_start(kSlot + 1) + timing.finish_target && job->by_table > micros(10))
      queued += job->by_table;
  }
  ASSERT_GT(queued, kSlotTime + timing.finish_target - timing.hedge) << "its next slot had time to spare";
  EXPECT_EQ(stage.counter(kStandby, Counter::suspicions), 0);
  for (UserId user = 0; user < 7; ++user) EXPECT_EQ(end_of(kSlot, user), End::kAcked) << user;
}

protocol::Settings thin_link() {
  protocol::Settings settings = a_site_each();
  settings.link_gbps = 1;
  return settings;
}

struct ThinLink : SmallPool {
  ThinLink() : SmallPool(thin_link()) {}
};

TEST_F(ThinLink, ABlockLargerThanASlotOfTheLinkGoesOnCreditThatIsRepaid) {
  constexpr Slot kSlots = 200;
  for (int site = 0; site < 3; ++site) {
    fake::Cell& one = stage.cell(site);
    one.before_plan = [&one, site](Slot slot) {
      if (slot >= 0 && slot < kSlots) one.add(slot, 8 * site, one.mark(8 * site), 273, 27).waited = 10;
    };
  }
  stage.start(kUpper);
  stage.run_until(stage.settings.deadline_of(kSlots));
  std::int64_t sent = 0;
  for (const fake::Packet& packet : stage.log) {
    if (packet.envelope.from.kind() == NodeKind::kSite) sent += packet.link_bytes();
  }
  const std::int64_t block = protocol::link_bytes(stage.settings, {.prbs = 273, .width = 9});
  const std::int64_t slot_of_link = kSlotTime / 8;
  ASSERT_GT(block, slot_of_link);
  // Each server may owe for one block.
  EXPECT_LE(sent, kSlots * slot_of_link + 3 * block);
  EXPECT_GT(sent, kSlots * slot_of_link / 2);
  for (int site = 0; site < 3; ++site) EXPECT_GT(stage.cell(site).mark(8 * site), 5);
}

protocol::Settings thinner_than_a_carrier() {
  protocol::Settings settings = a_site_each();
  settings.link_gbps = 0.5;
  return settings;
}

struct ThinDownlink : SmallPool {
  ThinDownlink() : SmallPool(thinner_than_a_carrier()) {}
};

TEST_F(ThinDownlink, AWideCarrierBecomesOverdueThoughASmallOneBesideItIsServed) {
  constexpr Slot kSlots = 60;
  stage.start(kUpper);
  for (Slot slot = 0; slot < kSlots; ++slot) {
    stage.application.add(0, slot, 0, 0, 4, 10);
    stage.application.add(1, slot, stage.settings.users_per_carrier, 0, 273, 27);
  }
  stage.run_until(slot_start(kSlots + 1));
  EXPECT_GT(std::ranges::count(cell.aired, 0, &fake::Cell::Aired::carrier), kSlots / 2);
  EXPECT_GT(std::ranges::count(cell.aired, 1, &fake::Cell::Aired::carrier), 0);
}

}  // namespace
}  // namespace ranpool::server
