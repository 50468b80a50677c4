#include "base/time.h"

#include <gtest/gtest.h>

namespace ranpool {
namespace {

TEST(Time, AFrameLastsTenMilliseconds) { EXPECT_EQ(slot_start(kSlotsPerFrame), millis(10)); }

TEST(Time, ASlotOwnsItsStartButNotItsEnd) {
  for (const Slot slot : {Slot{-3}, Slot{-1}, Slot{0}, Slot{1}, Slot{5120}, Slot{1} << 40}) {
    EXPECT_EQ(slot_at(slot_start(slot)), slot);
    EXPECT_EQ(slot_at(slot_end(slot) - 1), slot);
    EXPECT_EQ(slot_at(slot_end(slot)), slot + 1);
  }
}

TEST(Time, NeverAndLongAgoLeaveRoomForArithmetic) {
  // An overflow in a constant expression does not compile.
  constexpr Nanos kLongest = kNever - kLongAgo;
  constexpr Nanos kLatest = kNever + kLongest;
  constexpr Nanos kEarliest = kLongAgo - kLongest;
  EXPECT_GT(kLatest, kNever);
  EXPECT_LT(kEarliest, kLongAgo);
}

}  // namespace
}  // namespace ranpool
