#include "cores/ledger.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"

namespace ranpool::cores {
namespace {

constexpr Ledger::Window kWindow{0, micros(900), micros(1300)};
constexpr double kCores = 2;
constexpr Nanos kSlotOfWork = 2 * kSlotTime;
constexpr Slot kLead = 4;
constexpr Nanos kSmall = micros(10);
constexpr Partner kPartner{1, 1};
constexpr Partner kOther{2, 2};

class TwoCores : public testing::Test {
 protected:
  TwoCores() { advance(0); }

  /// The cores are ideal, and do a slot's work in each slot.
  void advance(Slot slot) {
    const Accounts::Page& last = books.pages[slot - 1];
    backlog_ =
        std::max<Nanos>(backlog_ + last.uplink.get(slot - 1) + last.downlink.get(slot - 1) - kSlotOfWork, 0);
    ledger.advance(slot, {kCores, kCores}, window, backlog_);
  }

  /// Admits blocks like this one until one is refused, and returns their work.
  Nanos fill(Slot slot, const Ledger::Block& block = {kSmall}) {
    ledger.look_at(slot);
    Nanos work = 0;
    while (ledger.try_add(block)) work += block.work;
    return work;
  }

  Ledger::Window window = kWindow;
  Accounts books{16, 3};
  Ledger ledger{books, {1}};

 private:
  Nanos backlog_ = 0;
};

TEST_F(TwoCores, ABurstFillsTheQueueAndThenOnlyWhatDrainsIsAdmitted) {
  EXPECT_EQ(fill(kLead), 2 * kWindow.usual);
  for (Slot slot = 1; slot < 100; ++slot) {
    advance(slot);
    EXPECT_EQ(fill(slot + kLead), kSlotOfWork) << slot;
  }
}

TEST_F(TwoCores, NoTimeIsKeptForThePacketsOfSlotsThatCarryNoUplink) {
  const auto room_beside_packets = [](const Rhythm& pattern) {
    Accounts own{16, 3};
    Ledger one(own, pattern);
    one.advance(0, {kCores, kCores}, kWindow, 0);
    one.expect(kLead, {micros(500), micros(500)}, 0);
    one.look_at(kLead);
    Nanos work = 0;
    while (one.try_add({kSmall})) work += kSmall;
    return work;
  };
  EXPECT_EQ(room_beside_packets({0, 0, 0, 0, 1}), 2 * kWindow.usual - micros(500));
  EXPECT_LT(room_beside_packets({1}), room_beside_packets({0, 0, 0, 0, 1}));
  EXPECT_EQ(room_beside_packets({0, 0, 0, 0, 1, 1}), room_beside_packets({1}));
}

TEST_F(TwoCores, ExcessLeavesTheQueueEmptyForABystander) {
  for (Slot slot = 0; slot < 20; ++slot) {
    advance(slot);
    EXPECT_EQ(fill(slot + kLead, {.work = kSmall, .tokens = 0}), kSlotOfWork);
  }
  EXPECT_EQ(fill(20 + kLead), 2 * kWindow.usual);
}

TEST_F(TwoCores, TimeIsKeptForTheLargestShareOfOnePartnerAndNotForAllTogether) {
  for (Slot slot = 0; slot <= kLead; ++slot) {
    ledger.look_at(slot);
    if (slot < kLead) ledger.add({kSlotOfWork});
    ledger.expect(slot, {.partner = kPartner}, micros(400));
    ledger.expect(slot, {.partner = kOther}, micros(300));
  }
  EXPECT_EQ(fill(kLead), 2 * kWindow.whole - 5 * micros(400));
  ledger.expect(0, {.partner = kPartner}, -micros(400));
  EXPECT_EQ(fill(kLead), micros(400) - micros(300));
}

TEST_F(TwoCores, IdleCoresStartBeforeTheLastSampleAndBusyOnesDoNot) {
  window.early = micros(250);
  advance(0);
  EXPECT_EQ(fill(kLead), 2 * (kWindow.usual + window.early));
  advance(1);
  EXPECT_EQ(fill(1 + kLead), kSlotOfWork);
}

// DDDSU hands no downlink in beside the samples, nor in the slot after them.
TEST(Tdd, ASiteWithoutTokensHasTheWholeWindowLessTheDownlinkThatFallsInIt) {
  constexpr Nanos kDownlink = micros(200);
  Accounts books{16, 3};
  Ledger ledger(books, {0, 0, 0, 0, 1});
  for (Slot slot = 0; slot <= 100; ++slot) {
    ledger.advance(slot, {kCores, kCores}, {0, micros(1250), micros(1450)}, 0);
    if (slot % 5 >= 1 && slot % 5 <= 3) ledger.add_downlink(slot, kDownlink, 1, true);
  }
  ledger.look_at(104);
  Nanos work = 0;
  while (ledger.try_add({.work = kSmall, .tokens = 0})) work += kSmall;
  EXPECT_EQ(work, 2 * micros(1250) - kDownlink / 2);
  EXPECT_GE(ledger.downlink_room(101, 1), kSlotOfWork)
      << "the idle time before the full slot is the downlink's";
}

TEST_F(TwoCores, LaterDownlinkCountsAgainstTheMarginOnlyDuringATakeover) {
  for (Slot slot = 0; slot <= 200; ++slot) {
    advance(slot);
    ledger.add_downlink(slot, micros(100), 1, true);
  }
  for (Slot slot = 200; slot <= 200 + kLead; ++slot) ledger.expect(slot, {.partner = kPartner}, micros(1400));
  ledger.look_at(200 + kLead);
  const Nanos before = ledger.slack();
  ledger.set_taking_over(true);
  const double later_slots = kLead - 1 + real(kWindow.whole) / kSlotTime;
  EXPECT_NEAR(real(before - ledger.slack()), later_slots * micros(100), kSmall);
}

TEST_F(TwoCores, OnePartnerIsLeftHalfOfItsTimeForItsOwnSites) {
  Nanos all = 0;
  for (Slot slot = 0; slot <= kLead; ++slot) all += fill(slot, {.work = kSmall, .partner = kPartner});
  EXPECT_EQ(all, kLead * kSlotTime + kWindow.whole);
  EXPECT_TRUE(ledger.fits({.work = kSmall, .partner = kOther}));
}

TEST_F(TwoCores, TheMarginsForItsOwnCrashAndForAPartnersDoNotAddUp) {
  ledger.look_at(kLead - 1);
  ASSERT_TRUE(ledger.try_add({.work = kSlotOfWork, .partner = kPartner}));
  ledger.expect(kLead, {.partner = kOther}, micros(1200));
  EXPECT_EQ(fill(kLead), 2 * kWindow.whole - micros(1200));
}

TEST_F(TwoCores, ServersThatDieTogetherShareThatHalf) {
  Nanos all = 0;
  for (Slot slot = 0; slot <= kLead; ++slot) all += fill(slot, {.work = kSmall, .partner = {1, 1, 3}});
  EXPECT_EQ(all, (kLead * kSlotTime + kWindow.whole) / 3);
}

TEST_F(TwoCores, OnlyALoneBlockGoesWithoutAMargin) {
  Ledger::Block most{.work = micros(1700), .redo = kSmall, .partner = kPartner};
  ledger.look_at(kLead);
  EXPECT_TRUE(ledger.fits(most));
  most.is_several = true;
  EXPECT_FALSE(ledger.fits(most));
}

TEST_F(TwoCores, APartnersUnansweredPlansCountInFullButForNoMoreThanHalf) {
  const auto room_beside = [](Nanos asked, bool is_answered) {
    Accounts own{16, 3};
    Ledger one(own, {0, 0, 0, 0, 1});
    one.advance(0, {kCores, kCores}, kWindow, 0);
    one.expect(kLead, {.work = asked / 4, .packets = asked / 4, .partner = kPartner}, 3 * asked / 4);
    if (!is_answered) one.doubt(kLead, asked / 4);
    one.look_at(kLead);
    Nanos work = 0;
    while (one.try_add({kSmall})) work += kSmall;
    return real(work);
  };
  EXPECT_NEAR(room_beside(micros(1200), false), 2 * kWindow.whole - micros(1200), kSmall);
  EXPECT_NEAR(room_beside(millis(50), false), kWindow.whole, kSmall);
  EXPECT_NEAR(room_beside(micros(2000), true), 2 * kWindow.whole - micros(2000), kSmall);
}

TEST(Tdd, LateSamplesMoveTheWindowIntoTheDownlinksSlots) {
  constexpr Nanos kDownlink = micros(400);
  const auto room_with = [](Nanos lag) {
    Accounts books{16, 3};
    Ledger ledger(books, {0, 0, 0, 0, 1});
    for (Slot slot = 0; slot <= 200; ++slot) {
      ledger.advance(slot, {kCores, kCores}, {.usual = kSlotTime, .whole = kSlotTime, .lag = lag}, 0);
      if (slot % 5 <= 2) ledger.add_downlink(slot, kDownlink, 1, true);
    }
    ledger.look_at(204);
    Nanos work = 0;
    while (ledger.try_add({kSmall})) work += kSmall;
    return work;
  };
  EXPECT_EQ(room_with(0), kSlotOfWork);
  EXPECT_EQ(room_with(kSlotTime), kSlotOfWork - kDownlink);
}

TEST(Tdd, NarrowBlocksAreDecodedDuringAStretchButWideOnesMayComeAtItsEnd) {
  constexpr Nanos kStretch = micros(600);
  static constexpr Ledger::Window kShort{
      .early = micros(200), .usual = micros(400), .whole = micros(400), .lag = kStretch};
  const auto room = [&](const Rhythm& pattern, Nanos lumps) {
    Accounts books{16, 3};
    Ledger ledger(books, pattern);
    ledger.advance(0, {kCores, kCores}, kShort, 0);
    ledger.stretch(kLead, kStretch);
    ledger.add_lump(kLead, lumps);
    ledger.look_at(kLead);
    Nanos work = 0;
    while (ledger.try_add({kSmall})) work += kSmall;
    return work;
  };
  const Nanos after_it = 2 * (kShort.early + kShort.usual);
  EXPECT_EQ(room({0, 0, 0, 0, 1}, kSmall), after_it + 2 * kStretch);
  EXPECT_EQ(room({0, 0, 0, 0, 1}, 2 * kShort.usual + kSmall), after_it);
  EXPECT_EQ(room({0, 0, 0, 1, 1}, kSmall), after_it);
}

TEST(Tdd, ASuddenDownlinkHasOnlyWhatTheUplinkSlotBeforeItLeaves) {
  constexpr Nanos kLeft = micros(300);
  constexpr Ledger::Window kTwoSlots{0, 2 * kSlotTime, 2 * kSlotTime};
  Accounts books{16, 3};
  Ledger ledger(books, {0, 0, 0, 0, 1});
  ledger.advance(0, {kCores, kCores}, kTwoSlots, 0);
  ledger.look_at(kLead);
  ASSERT_TRUE(ledger.try_add({2 * kSlotOfWork - kLeft}));
  ledger.advance(kLead + 1, {kCores, kCores}, kTwoSlots, kSlotOfWork - kLeft);
  EXPECT_EQ(ledger.downlink_room(kLead + 1, 1), kLeft);
}

TEST_F(TwoCores, ALargeBlockEndsSoonEnoughToBeRepeated) {
  const Ledger::Block large{.work = micros(700), .redo = micros(700)};
  ledger.look_at(kLead);
  EXPECT_TRUE(ledger.fits({.work = ledger.largest_block(), .redo = ledger.largest_block()}));
  ledger.add(large);
  EXPECT_EQ(fill(kLead, {.work = kSmall, .redo = kSmall}), 2 * kWindow.usual - 2 * large.work);
}

TEST_F(TwoCores, TheDownlinkKeepsItsUsualTimeBesideAFullUplink) {
  constexpr Nanos kDownlink = micros(300);
  Nanos uplink = 0;
  for (Slot slot = 0; slot < 100; ++slot) {
    advance(slot);
    ASSERT_GE(ledger.downlink_room(slot, 1), kDownlink) << slot;
    ledger.add_downlink(slot, kDownlink, true, true);
    if (slot > 20) uplink = fill(slot + kLead);
  }
  EXPECT_NEAR(static_cast<double>(uplink), kSlotOfWork - kDownlink, kSmall);
}

TEST_F(TwoCores, APartnerThatOverdrawsTheTimeForACrashTakesTheDownlinksOnlyOnceItIsLost) {
  constexpr Nanos kDownlink = micros(100);
  constexpr Slot kSlots = 100;
  for (Slot slot = 0; slot <= kSlots; ++slot) {
    advance(slot);
    ledger.expect(slot + kLead, {.work = micros(400), .packets = micros(400), .partner = kPartner},
                  kSlotOfWork);
    ledger.look_at(slot + kLead);
    if (slot < kSlots) ledger.add_downlink(slot, kDownlink, true, false);
  }
  ASSERT_LT(ledger.slack(), -kDownlink);
  constexpr Nanos kLent = (kWindow.whole - kWindow.usual) / 2;
  EXPECT_NEAR(static_cast<double>(ledger.downlink_room(kSlots, 1)), kDownlink + kLent, kSmall);
  EXPECT_LE(ledger.downlink_room(kSlots, 0), 0);
  ledger.set_taking_over(true);
  EXPECT_LE(ledger.downlink_room(kSlots, 1), 0);
}

TEST_F(TwoCores, ADownlinkThatStartsBesideAFullUplinkIsSoonLetIn) {
  constexpr Nanos kDownlink = micros(500);
  int admitted = 0;
  for (Slot slot = 0; slot < 100; ++slot) {
    advance(slot);
    const bool fits = ledger.downlink_room(slot, 0.1) >= kDownlink;
    if (slot > 20) ledger.add_downlink(slot, kDownlink, true, fits);
    admitted += slot > 20 && fits ? 1 : 0;
    fill(slot + kLead, {.work = kSmall, .tokens = 0.1});
  }
  EXPECT_GT(admitted, 30);
}

// Plays what is admitted on ideal cores, with a partner that dies in some slot.
TEST_F(TwoCores, WhateverIsAskedAllThatIsAdmittedEndsInTimeThroughACrash) {
  constexpr Slot kSlots = 400;
  Random random(1);
  std::vector<Nanos> own(kSlots + kLead);
  std::vector<Nanos> partners(kSlots + kLead);
  for (Slot slot = 0; slot < kSlots; ++slot) {
    advance(slot);
    partners[slot + kLead] = static_cast<Nanos>(random() % (kSlotOfWork / 2));
    ledger.expect(slot + kLead, {.partner = kPartner}, partners[slot + kLead]);
    own[slot + kLead] = fill(
        slot + kLead, {.work = micros(1 + static_cast<Nanos>(random() % 400)), .tokens = random.uniform()});
  }
  EXPECT_GT(std::reduce(own.begin(), own.end()), kSlots * kSlotOfWork * 3 / 4);
  for (Slot crash = 0; crash < kSlots; ++crash) {
    Nanos backlog = 0;
    for (Slot slot = 0; slot <= crash + kLead; ++slot) {
      backlog += own[slot] + (slot >= crash ? partners[slot] : 0);
      ASSERT_LE(backlog, 2 * (slot < crash ? kWindow.usual : kWindow.whole)) << crash << ", " << slot;
      backlog = std::max<Nanos>(backlog - kSlotOfWork, 0);
    }
  }
}

class SmallBlocksAndDownlink : public TwoCores {
 protected:
  // The end of the time is not booked, and the downlink may borrow some of it.
  SmallBlocksAndDownlink() { window = {0, micros(1000), micros(1200)}; }

  /// The same play, with small blocks and downlink. Returns the longest queue of
  /// work after a crash in any slot.
  Nanos longest_queue_after_a_crash(Nanos most_downlink) {
    constexpr Slot kSlots = 400;
    Random random(1);
    std::vector<Nanos> own(kSlots + kLead);
    std::vector<Nanos> downlink(kSlots + kLead);
    std::vector<Nanos> partners(kSlots + kLead);
    for (Slot slot = 0; slot < kSlots; ++slot) {
      advance(slot);
      const auto wanted = static_cast<Nanos>(random() % (most_downlink + 1));
      const bool fits = ledger.downlink_room(slot, 1) >= wanted;
      ledger.add_downlink(slot, wanted, true, fits);
      downlink[slot] = fits ? wanted : 0;
      partners[slot + kLead] = static_cast<Nanos>(random() % (kSlotOfWork / 2));
      ledger.expect(slot + kLead, {.partner = kPartner}, partners[slot + kLead]);
      own[slot + kLead] = fill(slot + kLead, {.work = micros(1 + static_cast<Nanos>(random() % 400))});
      own[slot + kLead] += fill(slot + kLead);
    }
    EXPECT_GT(std::reduce(own.begin(), own.end()) + std::reduce(downlink.begin(), downlink.end()),
              kSlots * kSlotOfWork * 3 / 4);
    Nanos longest = 0;
    for (Slot crash = 0; crash < kSlots; ++crash) {
      Nanos backlog = 0;
      for (Slot slot = 0; slot <= crash + kLead; ++slot) {
        // Downlink that is not yet admitted gives way.
        backlog += own[slot] + (slot <= crash ? downlink[slot] : 0) + (slot >= crash ? partners[slot] : 0);
        longest = std::max(longest, backlog);
        backlog = std::max<Nanos>(backlog - kSlotOfWork, 0);
      }
    }
    return longest;
  }
};

TEST_F(SmallBlocksAndDownlink, SmallBlocksEndInTimeThroughACrash) {
  EXPECT_LE(longest_queue_after_a_crash(0), 2 * kWindow.whole);
}

TEST_F(SmallBlocksAndDownlink, SoDoTheyBesideADownlink) {
  EXPECT_LE(longest_queue_after_a_crash(kSlotOfWork / 2), 2 * kWindow.whole);
}

}  // namespace
}  // namespace ranpool::cores
