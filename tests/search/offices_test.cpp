#include <gtest/gtest.h>

#include "sim/search/search.h"

namespace ranpool::rig::search {
namespace {

TEST(Search, SchedulesThatLoseAnOfficePass) {
  Options options;
  options.schedules = 20;
  options.families = {Family::kFaults, Family::kDisasters};
  options.office_share = 1;
  EXPECT_GT(schedule(1, options).settings.count_offices(), 1);
  for (const Failure& failure : run(options).failures)
    ADD_FAILURE() << failure.scenario.seed << ": " << failure.headline;
}

}  // namespace
}  // namespace ranpool::rig::search
