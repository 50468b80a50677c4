#include <gmock/gmock.h>

#include "server/small_pool.h"

namespace ranpool::server {
namespace {

TEST_F(SmallPool, APduThatBreaksARuleIsNamedOnceAndTheRestOfItsPlanGoesOn) {
  for (const Slot slot : {kSlot, kSlot + 1}) {
    cell.add(slot, 0, slot - kSlot).pusch.pdu.dmrs_symb_pos = 0;
    cell.add(slot, kUser, slot - kSlot);
  }
  for (const Slot slot : {kSlot, kSlot + 1}) {
    EXPECT_EQ(end_of(slot, 0), history::End::kRefused);
    EXPECT_EQ(end_of(slot), history::End::kAcked);
  }
  EXPECT_EQ(stage.counter(kSite, node::Counter::refused_for_no_answer), 2);
  EXPECT_EQ(stage.counter(kOwner, node::Counter::bad_messages), 2);
  EXPECT_THAT(stage.host(kOwner).logged,
              testing::Contains(testing::HasSubstr("dmrs_symb_pos must")).Times(1));
}

}  // namespace
}  // namespace ranpool::server
