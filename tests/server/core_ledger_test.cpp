#include "server/admission/core_ledger.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.h"
#include "server/admission/cost_scale.h"

namespace ranpool::server {
namespace {

constexpr CoreLedger::Windows kWindows{micros(900), micros(1100), micros(1300)};
constexpr double kCores = 2;
constexpr Nanos kSlotOfWork = 2 * kSlotTime;
constexpr Slot kLead = 4;
constexpr Nanos kSmall = micros(10);
constexpr NodeId kPartner = NodeId::server(1);
constexpr NodeId kOther = NodeId::server(2);

class Ledger : public testing::Test {
 protected:
  Ledger() { advance(0); }

  /// The cores are ideal, and do a slot's work in each slot.
  void advance(Slot slot) {
    if (slot > 0) backlog_ = std::max<Nanos>(backlog_ + ledger.booked() - kSlotOfWork, 0);
    ledger.advance(slot, kCores, kCores, windows, backlog_);
  }

  /// Admits blocks like this one until one is refused, and returns their work.
  Nanos fill(Slot slot, const CoreLedger::Block& block = {kSmall}) {
    ledger.look_at(slot);
    Nanos work = 0;
    while (ledger.try_add(block)) work += block.work;
    return work;
  }

  CoreLedger::Windows windows = kWindows;
  CoreBooks books{16, 3};
  CoreLedger ledger{books};

 private:
  Nanos backlog_ = 0;
};

TEST_F(Ledger, ABurstFillsTheQueueAndThenOnlyWhatDrainsIsAdmitted) {
  EXPECT_EQ(fill(kLead), 2 * kWindows.queue);
  for (Slot slot = 1; slot < 100; ++slot) {
    advance(slot);
    EXPECT_EQ(fill(slot + kLead), kSlotOfWork) << slot;
  }
}

TEST_F(Ledger, NoTimeIsKeptForThePacketsOfSlotsThatCarryNoUplink) {
  const auto room_beside_packets = [](std::string_view pattern) {
    CoreBooks own{16, 3};
    CoreLedger one(own, pattern);
    one.advance(0, kCores, kCores, kWindows, 0);
    one.expect(kLead, {}, micros(500), 0);
    one.look_at(kLead);
    Nanos work = 0;
    while (one.try_add({kSmall})) work += kSmall;
    return work;
  };
  EXPECT_EQ(room_beside_packets("DDDSU"), 2 * kWindows.queue - micros(500));
  EXPECT_LT(room_beside_packets(""), room_beside_packets("DDDSU"));
  EXPECT_EQ(room_beside_packets("DDDSUU"), room_beside_packets(""));
}

TEST_F(Ledger, ExcessLeavesTheQueueEmptyForABystander) {
  for (Slot slot = 0; slot < 20; ++slot) {
    advance(slot);
    EXPECT_EQ(fill(slot + kLead, {.work = kSmall, .tokens = 0}), kSlotOfWork);
  }
  EXPECT_EQ(fill(20 + kLead), 2 * kWindows.queue);
}

TEST_F(Ledger, TimeIsKeptForTheLargestShareOfOnePartnerAndNotForAllTogether) {
  for (Slot slot = 0; slot <= kLead; ++slot) {
    ledger.look_at(slot);
    if (slot < kLead) ledger.add({kSlotOfWork});
    ledger.expect(slot, kPartner, 0, micros(400));
    ledger.expect(slot, kOther, 0, micros(300));
  }
  EXPECT_EQ(fill(kLead), 2 * kWindows.crash - 5 * micros(400));
  ledger.expect(0, kPartner, 0, -micros(400));
  EXPECT_EQ(fill(kLead), micros(400) - micros(300));
}

TEST_F(Ledger, ALostPartnersGrantsAreRealWorkUntilItIsHeardAgain) {
  ledger.look_at(kLead - 1);
  ledger.add({kSlotOfWork});
  ledger.expect(kLead - 1, kPartner, 0, micros(100));
  for (const bool is_lost : {true, false}) {
    ledger.on_takeover(kPartner, is_lost);
    ledger.look_at(kLead);
    EXPECT_EQ(ledger.free(), kSlotOfWork - (is_lost ? micros(100) : 0));
  }
}

TEST_F(Ledger, OnePartnerIsLeftHalfOfItsTimeForItsOwnSites) {
  Nanos all = 0;
  for (Slot slot = 0; slot <= kLead; ++slot)
    all += fill(slot, {.work = kSmall, .passed_on = kSmall, .partner = kPartner});
  EXPECT_EQ(all, kLead * kSlotTime + kWindows.crash);
  EXPECT_TRUE(ledger.fits({.work = kSmall, .passed_on = kSmall, .partner = kOther}));
}

TEST_F(Ledger, ServersThatDieTogetherShareThatHalf) {
  Nanos all = 0;
  for (Slot slot = 0; slot <= kLead; ++slot)
    all += fill(slot, {.work = kSmall, .passed_on = kSmall, .partner = kPartner, .owners = 3});
  EXPECT_EQ(all, (kLead * kSlotTime + kWindows.crash) / 3);
}

TEST_F(Ledger, ALargeBlockEndsSoonEnoughToBeRepeated) {
  const CoreLedger::Block large{.work = micros(800), .repeat = micros(800)};
  ledger.look_at(kLead);
  ledger.add(large);
  EXPECT_EQ(fill(kLead, {.work = kSmall, .repeat = kSmall}), 2 * kWindows.repeat - 2 * large.work);
  EXPECT_EQ(ledger.largest_block(), kWindows.repeat);
}

TEST_F(Ledger, TheDownlinkKeepsItsUsualTimeBesideAFullUplink) {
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

TEST_F(Ledger, APartnerThatOverdrawsTheTimeForACrashTakesTheDownlinksOnlyOnceItIsLost) {
  constexpr Nanos kDownlink = micros(100);
  constexpr Slot kSlots = 100;
  for (Slot slot = 0; slot <= kSlots; ++slot) {
    advance(slot);
    ledger.expect(slot + kLead, kPartner, micros(400), kSlotOfWork);
    ledger.look_at(slot + kLead);
    if (slot < kSlots) ledger.add_downlink(slot, kDownlink, true, false);
  }
  ASSERT_LT(ledger.slack().after_crash, -kDownlink);
  EXPECT_NEAR(static_cast<double>(ledger.downlink_room(kSlots, 1)), kDownlink, kSmall);
  EXPECT_LE(ledger.downlink_room(kSlots, 0), 0);
  ledger.on_takeover(kPartner, true);
  EXPECT_LE(ledger.downlink_room(kSlots, 1), 0);
}

TEST_F(Ledger, ADownlinkThatStartsBesideAFullUplinkIsSoonLetIn) {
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
TEST_F(Ledger, WhateverIsAskedAllThatIsAdmittedEndsInTimeThroughACrash) {
  constexpr Slot kSlots = 400;
  Random random(1);
  std::vector<Nanos> own(kSlots + kLead);
  std::vector<Nanos> partners(kSlots + kLead);
  for (Slot slot = 0; slot < kSlots; ++slot) {
    advance(slot);
    partners[slot + kLead] = static_cast<Nanos>(random() % (kSlotOfWork / 2));
    ledger.expect(slot + kLead, kPartner, 0, partners[slot + kLead]);
    own[slot + kLead] = fill(
        slot + kLead, {.work = micros(1 + static_cast<Nanos>(random() % 400)), .tokens = random.uniform()});
  }
  EXPECT_GT(std::reduce(own.begin(), own.end()), kSlots * kSlotOfWork * 3 / 4);
  for (Slot crash = 0; crash < kSlots; ++crash) {
    Nanos backlog = 0;
    for (Slot slot = 0; slot <= crash + kLead; ++slot) {
      backlog += own[slot] + (slot >= crash ? partners[slot] : 0);
      ASSERT_LE(backlog, 2 * (slot < crash ? kWindows.queue : kWindows.crash)) << crash << ", " << slot;
      backlog = std::max<Nanos>(backlog - kSlotOfWork, 0);
    }
  }
}

class LedgerWithLoans : public Ledger {
 protected:
  LedgerWithLoans() { windows.lent = static_cast<Nanos>(kLentShare * static_cast<double>(windows.crash)); }

  /// The same play, with small blocks and downlink, which the loans are for. Returns the longest queue of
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
      ledger.expect(slot + kLead, kPartner, 0, partners[slot + kLead]);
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

TEST_F(LedgerWithLoans, SmallBlocksEndInTimeThroughACrash) {
  EXPECT_LE(longest_queue_after_a_crash(0), 2 * windows.crash);
}

TEST_F(LedgerWithLoans, SoDoTheyBesideADownlink) {
  EXPECT_LE(longest_queue_after_a_crash(kSlotOfWork / 2), 2 * windows.crash);
}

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
}  // namespace ranpool::server
