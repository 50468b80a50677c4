// In a folder of its own, so that ThreadSanitizer sees the search's threads without playing all of its tests.

#include <gtest/gtest.h>

#include "rig/search/search.h"

namespace ranpool::rig::search {
namespace {

TEST(Search, ThreadsChangeNoResult) {
  const Result shared =
      run({.schedules = 4, .threads = 3, .families = {Family::kFaults, Family::kDisasters}});
  const Result alone = run({.schedules = 4, .threads = 1, .families = {Family::kFaults, Family::kDisasters}});
  EXPECT_TRUE(shared.failures.empty());
  EXPECT_EQ(shared.coverage.schedules, 4U);
  EXPECT_EQ(shared.coverage.blocks_delivered, alone.coverage.blocks_delivered);
}

}  // namespace
}  // namespace ranpool::rig::search
