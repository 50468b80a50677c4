#include <gtest/gtest.h>

#include "cores/ledger.h"

namespace ranpool::cores {
namespace {

constexpr Ledger::Window kWindow{
    .early = kSlotTime, .usual = micros(1000), .whole = micros(1200), .unsold = micros(400)};
constexpr double kCores = 2;
constexpr Slot kLead = 4;
constexpr Nanos kSmall = micros(10);
constexpr Nanos kEncoding = micros(200);
constexpr Partner kPartner{1, 1};
const Rhythm tdd = {0, 0, 0, 0, 1};

/// Ideal cores, whose fullest slot is the last of every five.
class Pool {
 public:
  explicit Pool(const Rhythm& rhythm, Nanos deferral = 0) : ledger(books_, rhythm) {
    window_.deferral = deferral;
    ledger.advance(0, {kCores, kCores}, window_, 0);
  }

  /// Returns what the last of these periods admitted.
  Nanos play(int periods, Nanos asked, double tokens = 1) {
    Nanos work = 0;
    while (periods-- > 0) {
      const Slot slot = present_ + kLead;
      ledger.add_asked(slot, asked);
      ledger.expect(slot, {.partner = kPartner}, partners);
      ledger.look_at(slot);
      for (work = 0; work < asked && ledger.try_add({.work = kSmall, .tokens = tokens});) work += kSmall;
      do {
        ledger.advance(++present_, {kCores, kCores}, window_, 0);
        // DDDSU hands none in while the samples come.
        if (present_ % 5 != kLead) ledger.add_downlink(present_, encoding, 1, true);
      } while (present_ % 5 != 0);
    }
    return work;
  }

 private:
  Accounts books_{16, 2};
  Ledger::Window window_ = kWindow;
  Slot present_ = 0;

 public:
  Ledger ledger;
  Nanos partners = 0;
  Nanos encoding = 0;
};

constexpr Nanos kPlenty = millis(5);
constexpr Nanos kWithoutSprint = 2 * (kWindow.early + kWindow.usual);

TEST(Sprint, ALastingLoadGetsTheTimeThatIsKeptForErrors) {
  Pool pool(tdd);
  EXPECT_EQ(pool.play(1, kPlenty), kWithoutSprint);
  EXPECT_EQ(pool.play(100, kPlenty), kWithoutSprint + kWindow.unsold);
}

TEST(Sprint, ALightLoadEarnsNone) {
  Pool pool(tdd);
  pool.play(500, micros(500));
  EXPECT_EQ(pool.ledger.sprint(kLead).usual, 0);
}

TEST(Sprint, ASiteWithoutTokensHasNoPartInIt) {
  Pool pool(tdd);
  pool.play(100, kPlenty);
  EXPECT_LE(pool.play(1, kPlenty, 0), kWithoutSprint);
}

TEST(Sprint, ASurgeEndsItAtOnceAndItIsEarnedAgainLater) {
  Pool pool(tdd);
  pool.play(200, kPlenty);
  EXPECT_EQ(pool.play(1, 5 * kPlenty), kWithoutSprint);
  EXPECT_LT(pool.play(1, kPlenty), kWithoutSprint + kWindow.unsold / 2);
  EXPECT_EQ(pool.play(200, kPlenty), kWithoutSprint + kWindow.unsold);
}

TEST(Sprint, TimeIsStillKeptForAPartnersJobs) {
  const auto room_beside = [](Nanos partners) {
    Pool pool(tdd);
    pool.partners = partners;
    return pool.play(200, kPlenty);
  };
  EXPECT_EQ(room_beside(micros(1500)) - room_beside(micros(2000)), micros(500));
}

TEST(Sprint, NeedsARestAfterTheWindow) {
  const auto sprint_of = [](const Rhythm& rhythm) {
    Pool pool(rhythm);
    pool.play(200, kPlenty);
    return pool.ledger.sprint(kLead).usual;
  };
  EXPECT_EQ(sprint_of({1}), 0) << "FDD";
  EXPECT_EQ(sprint_of({0, 0, 0, 1, 1}), 0) << "two uplink slots in five";
  EXPECT_EQ(sprint_of({1, 1, 1, 1, 2}), 0) << "as many FDD carriers as TDD ones";
  EXPECT_EQ(sprint_of({1, 1, 1, 1, 9}), kWindow.unsold) << "a few FDD carriers among TDD ones";
}

TEST(Sprint, EncodingThatCanWaitLeavesItsTimeToTheUplink) {
  const auto room_with = [](Nanos deferral) {
    Pool pool(tdd, deferral);
    pool.encoding = kEncoding;
    return pool.play(200, kPlenty);
  };
  EXPECT_NEAR(room_with(micros(1200)) - room_with(0), kEncoding, kSmall);
}

}  // namespace
}  // namespace ranpool::cores
