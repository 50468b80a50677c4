#include "ru/kept_memory.h"

#include <gmock/gmock.h>

#include "support/stage.h"

namespace ranpool::ru {
namespace {

using testing::Each;
using testing::ElementsAre;

class UnservedRuns : public testing::Test {
 protected:
  KeptMemory start() {
    KeptMemory memory(stage.settings, kept);
    memory.settle_in(1, &word);
    return memory;
  }
  std::vector<std::uint8_t> copy() const { return {kept.begin(), kept.end()}; }

  fake::Stage stage{fake::small_pool()};
  MutableBytes kept = stage.cell().kept;
  std::atomic<std::uint64_t> word = 0;
};

TEST_F(UnservedRuns, AreNamedThroughCrashesTheLatestFirst) {
  EXPECT_THAT(start().unserved(), Each(0));
  for (const RunId run : {5, 6, 6, 7, 8}) start().note_unserved(run);
  EXPECT_THAT(start().unserved(), ElementsAre(8, 7, 6));
}

TEST_F(UnservedRuns, AreNotNamedByMemoryFromBeforeOneServed) {
  start().note_unserved(5);
  const auto before = copy();
  start().forget_unserved();
  std::ranges::copy(before, kept.begin());
  EXPECT_THAT(start().unserved(), Each(0));
  // Nor once a later run waits.
  start().note_unserved(6);
  EXPECT_THAT(start().unserved(), ElementsAre(6, 0, 0));
  std::ranges::copy(before, kept.begin());
  EXPECT_THAT(start().unserved(), Each(0));
}

TEST_F(UnservedRuns, AreNotNamedOnAnotherHostOrAfterAnAck) {
  start().note_unserved(5);
  word = 0;
  EXPECT_THAT(start().unserved(), Each(0));
  start().note_unserved(6);
  start().grow_older();
  EXPECT_THAT(start().unserved(), Each(0));
}

TEST_F(UnservedRuns, AreNotTakenForAnAge) {
  start().set_has_users();
  start().grow_older();
  start().forget_age();
  start().note_unserved(5);
  EXPECT_TRUE(start().has_users());
}

}  // namespace
}  // namespace ranpool::ru
