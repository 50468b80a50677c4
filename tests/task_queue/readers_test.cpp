#include "node/readers.h"

#include <gtest/gtest.h>

#include "node/scheduler.h"

namespace ranpool::node {
namespace {

/// Returns the time after a millisecond of rounds whose datagrams take this share of a core.
Nanos play_rounds(Readers& readers, Nanos now, int percent) {
  for (int round = 0; round < 10; ++round) readers.note_round(now += micros(100), micros(percent));
  return now;
}

TEST(Readers, WorkOnlyDuringAFlood) {
  Readers readers;
  Nanos now = play_rounds(readers, 0, 30);
  EXPECT_FALSE(readers.claim(now));
  now = play_rounds(readers, now, 50);
  EXPECT_TRUE(readers.claim(now));
  EXPECT_FALSE(readers.claim(now + Readers::kInterval - 1));
  EXPECT_TRUE(readers.claim(now + Readers::kInterval));
  play_rounds(readers, now, 10);
  EXPECT_EQ(readers.due(), kNever);
}

TEST(Readers, AreHandedInOldestFirstAndAStalledOneHoldsUpNoOther) {
  Readers readers;
  Nanos now = play_rounds(readers, 0, 100);
  std::vector<int> claimed;
  while (const auto reader = readers.claim(now += Readers::kInterval)) claimed.push_back(*reader);
  ASSERT_EQ(claimed.size(), Readers::kCount);
  EXPECT_FALSE(readers.oldest());

  readers.finish(claimed[2]);
  readers.finish(claimed[1]);
  EXPECT_EQ(readers.oldest(), claimed[1]);
  EXPECT_FALSE(readers.claim(now));
  readers.release(claimed[1]);
  EXPECT_EQ(readers.claim(now), claimed[1]);
  readers.finish(claimed[1]);
  EXPECT_EQ(readers.oldest(), claimed[2]);
}

TEST(Readers, ReadBesideARoundAndBringOnTheNext) {
  Scheduler scheduler({.cores = 3, .has_heartbeats = false});
  const Nanos now = play_rounds(scheduler.readers(0), 0, 100);
  EXPECT_FALSE(scheduler.next(0, now, now).value().reader);
  const Scheduler::Work first = scheduler.next(1, now, now).value();
  const Scheduler::Work second = scheduler.next(2, now + Readers::kInterval, now).value();
  EXPECT_NE(first.reader.value(), second.reader.value());
  scheduler.end_round(0, 0, now + micros(15), now + kSlotTime);
  EXPECT_EQ(scheduler.due(0, true), now + kSlotTime);
  scheduler.end_read(first);
  EXPECT_EQ(scheduler.due(0, true), now + Scheduler::kShortestInterval);
}

}  // namespace
}  // namespace ranpool::node
