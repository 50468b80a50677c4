#include "cores/meter.h"

#include <gtest/gtest.h>

namespace ranpool::cores {
namespace {

constexpr Nanos kSmall = micros(10);

TEST(Meter, HoldsBackSomeOfTheCoresForAWhileAfterResultsThatWereNearlyLate) {
  Books books(16, 2, 1);
  Meter meter(books, 4, 1);
  Slot slot = 0;
  const auto rate_after = [&](int slots, double latest_result) {
    while (slots-- > 0) meter.tick(slot_start(++slot), {.latest_result = latest_result}, 0, 0, 0);
    return meter.host_rate();
  };
  const double calm = rate_after(100, 0.7);
  EXPECT_NEAR(rate_after(100, 0.95) / calm, 0.7, 0.01);
  EXPECT_NEAR(rate_after(5000, 0.7) / calm, 1, 0.01);
}

TEST(Meter, AStallNowAndThenHoldsNothingBackButTheSameLatenessInEachPeriodDoes) {
  constexpr Slot kPeriod = 5;
  const auto rate_with_two_late_every = [](Slot slots) {
    Books books(16, 2, 1);
    Meter meter(books, 4, 1, kPeriod);
    for (Slot slot = 1; slot < 1000; ++slot)
      meter.tick(slot_start(slot), {.latest_result = slot % slots < 2 ? 1.1 : 0.5}, 0, 0, 0);
    return meter.host_rate();
  };
  const double calm = rate_with_two_late_every(100'000);
  EXPECT_EQ(rate_with_two_late_every(4 * kPeriod), calm);
  EXPECT_LT(rate_with_two_late_every(kPeriod), 0.75 * calm);
}

TEST(CloseCalls, ALoneOneCountsIfItsJobsRanSlowlyButNotIfOneStoodStill) {
  const auto counts = [](Nanos each, Nanos last) {
    JobTimes jobs;
    for (int job = 0; job < 10; ++job) jobs.add(each, micros(100), 1, true);
    jobs.add(last, micros(100), 1, true);
    return CloseCalls(5).is_for_load(0.95, jobs, 1);
  };
  EXPECT_TRUE(counts(micros(130), micros(130)));
  EXPECT_FALSE(counts(micros(100), millis(1)));
  EXPECT_FALSE(counts(micros(100), micros(100))) << "a core that never began any";
}

TEST(Meter, NeverHandsOutMoreThanASlowHostCanDoThoughNoJobHasShownItsSpeed) {
  Books books(16, 2, 1);
  Meter meter(books, 4, 1);
  Slot slot = 0;
  const auto rate_after = [&](int slots, JobTimes jobs) {
    while (slots-- > 0) meter.tick(slot_start(++slot), {.jobs = jobs, .may_be_slower = true}, 0, 0, 0);
    return meter.host_rate();
  };
  const double at_the_start = rate_after(100, {});
  const double measured = rate_after(500, {.spent = 3 * kSlotTime, .by_table = kSlotTime});
  EXPECT_GT(measured, 1.1) << "four cores at a third of the tables' speed";
  EXPECT_LE(at_the_start, measured);
  EXPECT_LE(rate_after(5000, {}), measured) << "after a pause";
}

TEST(Meter, LearnsThatPacketsAreCheaperThanTheTableAndForgetsItAgain) {
  constexpr Nanos kByTable = micros(200);
  Books books(16, 2, 1);
  Meter meter(books, 4, 1);
  Slot slot = 0;
  Nanos overhead = 0;
  const auto price_if_they_take = [&](Nanos time) {
    for (int left = 2000; left > 0; --left) {
      const auto booked = static_cast<Nanos>(meter.packet_price() * kByTable);
      overhead += time;
      meter.tick(slot_start(++slot), {.overhead = overhead}, booked, 0, booked);
    }
    return meter.packet_price();
  };
  EXPECT_NEAR(price_if_they_take(kByTable / 2), 0.5, 0.02);
  EXPECT_EQ(price_if_they_take(2 * kByTable), 1) << "dearer ones count as unbooked time";
}

/// Plays slots of 20 jobs that the table gives 10 us each.
void run_jobs(CostScale& scale, int slots, Nanos spent, bool is_whole = true) {
  for (int slot = 0; slot < slots; ++slot) {
    JobTimes times;
    for (int job = 0; job < 20; ++job) times.add(spent, kSmall, scale.value(), is_whole);
    scale.add(times);
    scale.tick();
  }
}

TEST(CostScale, FollowsASlowerAndAFasterMachine) {
  CostScale scale;
  run_jobs(scale, 1000, 3 * kSmall);
  EXPECT_NEAR(scale.value(), 3, 0.05);
  run_jobs(scale, 2000, kSmall / 20);
  EXPECT_NEAR(scale.value(), 0.05, 0.005);
}

TEST(CostScale, FollowsAHostThatSlowsDownWithinThreeSlots) {
  CostScale scale;
  run_jobs(scale, 1000, kSmall);
  run_jobs(scale, 3, 2 * kSmall);
  EXPECT_GT(scale.value(), 1.4);
}

TEST(CostScale, AStepOfTheClockEitherWayBarelyMovesIt) {
  for (const Nanos step : {-millis(1000), millis(1000), -kNever, kNever}) {
    CostScale scale;
    run_jobs(scale, 500, kSmall);
    run_jobs(scale, 1, step);
    EXPECT_NEAR(scale.value(), 1, 0.03) << step;
  }
}

TEST(CostScale, JobsThatSkipCodeBlocksDoNotPassForAFasterMachine) {
  CostScale scale;
  run_jobs(scale, 1000, kSmall / 10, false);
  EXPECT_NEAR(scale.value(), 1, 0.01);
}

TEST(CostScale, IsBoundedAndReturnsToTheTableWhenNothingIsAdmitted) {
  CostScale scale;
  run_jobs(scale, 2000, millis(1000));
  EXPECT_LE(scale.value(), 16);
  for (int slot = 0; slot < 2000; ++slot) scale.tick();
  EXPECT_NEAR(scale.value(), 1, 0.01);
}

}  // namespace
}  // namespace ranpool::cores
