#include "node/scheduler.h"

#include <gtest/gtest.h>

#include <deque>

namespace ranpool::node {
namespace {

class IdleJob final : public Job {
  Nanos prepare(phy::Phy& /*phy*/) override { return 0; }
  Nanos run_task(int /*task*/, phy::Phy& /*phy*/) override { return 0; }
  Nanos finish(phy::Phy& /*phy*/) override { return 0; }
};

/// Three cores, of which the first two are the homes of two shards and the last of the heartbeats.
class ThreeCores : public testing::Test {
 protected:
  static constexpr int kHeartbeats = 2;
  static constexpr Nanos kDue = millis(1);
  static constexpr Nanos kNow = kDue / 2;
  static constexpr int kNothing = -1;

  ThreeCores() {
    // Every part has had its first round, at home.
    for (const int core : {2, 0, 1}) scheduler.end_round(core, round_for(core, 0), 0, kDue);
  }

  Job* post(int shard, Nanos deadline, Nanos cost) {
    std::vector<Job*> one = {&jobs.emplace_back()};
    jobs.back().deadline = deadline;
    jobs.back().by_table = cost;
    scheduler.post(shard, one);
    return &jobs.back();
  }
  Job* job_for(int core, Nanos now = kNow) {
    const auto work = scheduler.next(core, now, now);
    return work && work->step ? work->step->job : nullptr;
  }
  int round_for(int core, Nanos now) {
    const auto work = scheduler.next(core, now, now);
    return work && !work->step ? work->part : kNothing;
  }

  std::deque<IdleJob> jobs;
  Scheduler scheduler{{.cores = 3, .shards = 2}};
};

TEST_F(ThreeCores, ARoundIsLeftToItsHomeCoreUntilItIsOverdue) {
  EXPECT_EQ(round_for(0, kDue - 1), kNothing);
  EXPECT_EQ(round_for(0, kDue), 0);
  EXPECT_EQ(round_for(2, kDue), kHeartbeats);
  EXPECT_EQ(round_for(2, kDue), kNothing);
  EXPECT_EQ(round_for(2, kDue + micros(50)), 1) << "core 1 has stalled";
  EXPECT_EQ(round_for(1, kDue + micros(50)), kNothing) << "two cores had one shard at once";
}

TEST_F(ThreeCores, APressedShardIsPolledSoonerForOneRound) {
  Nanos now = kNow;
  scheduler.hurry(0);
  for (const bool is_pressed : {true, false}) {
    ASSERT_EQ(round_for(0, now), 0);
    scheduler.end_round(0, 0, now, kNever, false, is_pressed);
    scheduler.poll(0, now);
    now += is_pressed ? Scheduler::kPressedInterval : Scheduler::kRoundInterval;
    EXPECT_EQ(scheduler.due(0, true), now);
  }
}

TEST_F(ThreeCores, ABreakIsOnlyForOverdueHeartbeatsAndHurriedShards) {
  EXPECT_EQ(scheduler.next_urgent(0, kNow), std::nullopt);
  EXPECT_EQ(scheduler.next_urgent(0, 2 * kDue), kHeartbeats);
  EXPECT_EQ(scheduler.next_urgent(0, 2 * kDue), std::nullopt);
  scheduler.hurry(1);
  EXPECT_EQ(scheduler.next_urgent(0, 2 * kDue), 1);
  EXPECT_EQ(scheduler.longest_read(1), Scheduler::kLongestRead);
  EXPECT_EQ(scheduler.next_urgent(2, 2 * kDue), std::nullopt) << "two cores had one shard at once";
}

TEST_F(ThreeCores, NewsOfAPeerCutsOneReadShort) {
  for (const int part : {kHeartbeats, 1, 0}) scheduler.hurry(part);
  ASSERT_EQ(round_for(2, kNow), kHeartbeats);
  ASSERT_EQ(round_for(1, kNow), 1);
  EXPECT_EQ(scheduler.longest_read(1), Scheduler::kReadAfterNews);
  scheduler.end_round(1, 1, kNow, kDue);
  ASSERT_EQ(round_for(1, kDue), 1);
  EXPECT_EQ(scheduler.longest_read(1), Scheduler::kLongestRead);
}

TEST_F(ThreeCores, HeartbeatsComeBeforeRoundsAndJobsOnAnyCore) {
  post(0, 0, micros(100));
  EXPECT_EQ(round_for(0, kDue + micros(10)), kHeartbeats);
}

TEST_F(ThreeCores, AHurryDuringARoundBringsAnotherAtOnce) {
  ASSERT_EQ(round_for(0, kDue), 0);
  scheduler.hurry(0);
  EXPECT_EQ(round_for(0, kDue), kNothing);
  scheduler.end_round(0, 0, kDue, kNever);
  EXPECT_EQ(round_for(0, kDue), 0);
}

TEST_F(ThreeCores, ASmallJobStaysAtHomeAndALargeOneIsStolen) {
  Job* small = post(0, 0, micros(2));
  EXPECT_EQ(job_for(1), nullptr);
  EXPECT_EQ(job_for(0), small);
  Job* large = post(0, 0, micros(100));
  EXPECT_EQ(job_for(1), large);
}

TEST_F(ThreeCores, AThiefPassesOverSmallJobsUnlessTheirQueueIsLong) {
  Job* small = post(0, 0, micros(2));
  Job* large = post(0, micros(100), micros(100));
  EXPECT_EQ(job_for(1), large);
  EXPECT_EQ(job_for(1), nullptr);
  for (int more = 0; more < 10; ++more) post(0, micros(20), micros(20));
  EXPECT_EQ(job_for(1), small);
}

TEST_F(ThreeCores, SmallJobsAreStolenFromACoreThatRoundsKeepBusy) {
  Nanos now = kDue;
  for (int round = 0; round < 20; ++round, now += micros(100)) {
    scheduler.hurry(0);
    for (int part = round_for(0, now); part != kNothing; part = round_for(0, now))
      scheduler.end_round(0, part, now + (part == 0 ? micros(80) : 0), kNever);
  }
  Job* small = post(0, 0, micros(10));
  post(0, micros(10), micros(10));
  EXPECT_EQ(job_for(1, now), small);
}

TEST_F(ThreeCores, AnotherShardsEarlierSlotComesBeforeACoresOwnJobs) {
  Job* own = post(0, kSlotTime, micros(100));
  Job* earlier = post(1, 0, micros(100));
  post(1, kSlotTime - micros(10), micros(100));
  EXPECT_EQ(job_for(0), earlier);
  EXPECT_EQ(job_for(0), own);
}

TEST_F(ThreeCores, AStolenJobGoesBackToItsShard) {
  Job* job = post(0, 0, micros(100));
  EXPECT_FALSE(scheduler.end_step(scheduler.next(2, kNow, kNow).value_or(Scheduler::Work{}), 7, kNow));
  std::vector<Job*> done;
  scheduler.collect(1, done);
  EXPECT_TRUE(done.empty());
  scheduler.collect(0, done);
  EXPECT_EQ(done, std::vector{job});
}

TEST(Scheduler, ALoneCoreRunsJobsBetweenRoundsHoweverManyPacketsCome) {
  Scheduler scheduler({.has_heartbeats = false});
  IdleJob job;
  std::vector<Job*> jobs = {&job};
  ASSERT_TRUE(scheduler.next(0, 0, 0));
  scheduler.post(0, jobs);
  scheduler.end_round(0, 0, micros(200), 0);
  EXPECT_TRUE(scheduler.next(0, micros(200), 0).value_or(Scheduler::Work{}).step);
}

}  // namespace
}  // namespace ranpool::node
