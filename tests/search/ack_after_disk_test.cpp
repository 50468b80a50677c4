#include <gtest/gtest.h>

#include "rig/search/search.h"

namespace ranpool::rig::search {
namespace {

// It does harm only in the schedules that draw pool.ack_after: disk.
TEST(Search, FindsAnAckThatDidNotWaitForTheDisks) {
  Options options;
  options.schedules = 200;
  options.max_failures = 1;
  options.disk_share = 0.1;
  options.overrides = {"planted_bug=ack_before_sync"};
  options.families = {Family::kFaults};
  const Result result = run(options);
  ASSERT_EQ(result.failures.size(), 1U);
  EXPECT_TRUE(result.failures[0].scenario.settings.acks_after_disk());
  EXPECT_EQ(result.failures[0].headline, "broke two_copies (acknowledged before two servers held it)");
}

TEST(Search, SchedulesWithAcksAfterDiskPass) {
  Options options;
  options.schedules = 100;
  options.families = {Family::kFaults, Family::kDisasters, Family::kStale, Family::kLedger};
  options.disk_share = 1;
  for (const Failure& failure : run(options).failures)
    ADD_FAILURE() << failure.scenario.seed << ": " << failure.headline;
}

}  // namespace
}  // namespace ranpool::rig::search
