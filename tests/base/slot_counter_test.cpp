#include "base/slot_counter.h"

#include <gtest/gtest.h>

namespace ranpool {
namespace {

TEST(SlotCounter, StartsAfreshForALaterSlotAndIsNotWipedByAnEarlierOne) {
  for (const Slot slot : {Slot{-5}, Slot{0}, (Slot{1} << 28) - 3, Slot{70'000'000'000}}) {
    SlotCounter counter;
    counter.add(slot, -7);
    EXPECT_EQ(counter.get(slot), -7);
    EXPECT_EQ(counter.get(slot + 16), 0);
    counter.add(slot + 16, 5);
    counter.add(slot, 100);
    EXPECT_EQ(counter.get(slot + 16), 5) << slot;
    EXPECT_FALSE(counter.try_add(slot, 1, 0, 1000));
    counter.add(slot + 16, kNever);
    EXPECT_EQ(counter.get(slot + 16), SlotCounter::kMost - 1);
  }
}

}  // namespace
}  // namespace ranpool
