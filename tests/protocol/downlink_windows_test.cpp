#include "protocol/downlink_windows.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace ranpool::protocol {
namespace {

constexpr Carrier kTdd{.prbs = 273, .duplex = Duplex::kTdd, .antennas = 4};
constexpr Carrier kSlowTdd{.prbs = 106, .scs_khz = 15, .duplex = Duplex::kTdd};
constexpr Carrier kFdd{.prbs = 51};
constexpr Carrier kSlowFdd{.prbs = 106, .scs_khz = 15};

Settings pool_of(const std::vector<Carrier>& carriers, const std::string& pattern, int lead = 3) {
  return {.sites = 1,
          .carriers_per_site = static_cast<int>(carriers.size()),
          .each_carrier = carriers,
          .tdd_pattern = pattern,
          .downlink_lead_slots = lead,
          .phy = {}};
}

Nanos micros_of(const DownlinkWindows& windows, Slot tick) { return windows.spread(tick).length / micros(1); }

std::array<Nanos, 3> first_three(const Settings& settings) {
  const DownlinkWindows windows(settings);
  return {micros_of(windows, 0), micros_of(windows, 1), micros_of(windows, 2)};
}

TEST(DownlinkWindows, ARunOfTicksSharesTheIdleTimeThatTheLeadReachesAndItsFirstHasMost) {
  EXPECT_EQ(first_three(pool_of({kTdd}, "DDDSU")), (std::array<Nanos, 3>{756, 504, 504}));
  EXPECT_EQ(first_three(pool_of({kTdd}, "DDDSU", 5)), (std::array<Nanos, 3>{1071, 714, 714}));
}

TEST(DownlinkWindows, ASlotAt15KilohertzRunsIntoItsSecondTick) {
  EXPECT_EQ(micros_of(DownlinkWindows(pool_of({kSlowFdd}, "")), 0), 765);
  EXPECT_EQ(micros_of(DownlinkWindows(pool_of({kSlowFdd}, "", 5)), 0), 1000);
}

TEST(DownlinkWindows, FullTicksTakeTimeFromThoseOfASmallFddCarrier) {
  const DownlinkWindows windows(pool_of({kTdd, kFdd}, "DDDSU"));
  EXPECT_GT(micros_of(windows, 0), 700);
  for (const Slot tick : {1, 2}) EXPECT_GT(micros_of(windows, tick), 500);
  for (const Slot tick : {3, 4}) EXPECT_GE(micros_of(windows, tick), 250);
}

TEST(DownlinkWindows, ArePlainWhereEveryTickIsAlike) {
  const DownlinkWindows windows(pool_of({kFdd, kFdd}, "", 5));
  EXPECT_EQ(windows.spread(7), windows.plain());
  EXPECT_EQ(windows.encoded_by(7), windows.plain().start);
}

TEST(DownlinkWindows, ADusSpecialSlotHasOneOfItsOwn) {
  Settings settings = pool_of({kTdd}, "DDDSU");
  settings.dus = true;
  const DownlinkWindows windows(settings);
  EXPECT_LE(windows.spread(2).end(), kSlotTime + windows.spread(3).start);
  EXPECT_GE(windows.spread(3).length, kSlotTime);
}

TEST(DownlinkWindows, NeverOverlapAndEndBeforeTheStandbyCovers) {
  Random random(1);
  for (int draw = 0; draw < 2000; ++draw) {
    std::string pattern = "D";
    for (std::uint64_t more = random() % 10; more > 0; --more) pattern += "DDSU"[random() % 4];
    std::vector<Carrier> carriers(1 + random() % 3);
    for (Carrier& carrier : carriers) carrier = std::array{kTdd, kSlowTdd, kFdd, kSlowFdd}[random() % 4];
    const Settings settings = pool_of(carriers, pattern, static_cast<int>(2 + random() % 6));
    const Timing timing(settings);
    const DownlinkWindows windows(settings);
    Nanos free_from = kLongAgo;
    for (Slot tick = -25; tick < 25; ++tick) {
      const auto carries = [&](const Carrier& its) {
        return its.carries(pattern, Direction::kDownlink, tick);
      };
      if (std::ranges::none_of(carriers, carries)) continue;
      const DownlinkWindow window = windows.spread(tick);
      ASSERT_GE(slot_start(tick) + window.start, free_from) << draw;
      ASSERT_GT(window.start, timing.submitted) << draw;
      ASSERT_GE(window.length, kSlotTime / 2) << draw;
      ASSERT_LT(window.end(), timing.cover_downlink) << draw;
      ASSERT_LE(windows.encoded_by(tick), timing.cover_downlink) << draw;
      free_from = slot_start(tick) + window.end();
    }
  }
}

TEST(DownlinkWindows, EncodingFollowsTheDecodingOfAFullUplinkTick) {
  for (const Settings& settings : {pool_of({kTdd}, "DDDSU"), pool_of({kTdd, kFdd}, "DDDSU")}) {
    const DownlinkWindows windows(settings);
    const Timing timing(settings);
    const Nanos decoded = slot_start(4) + timing.finish_target;
    for (const Slot tick : {10, 11, 12}) EXPECT_GT(slot_start(tick) + windows.encoded_by(tick), decoded);
    EXPECT_LE(windows.encoded_by(12), windows.plain().start);
  }
  const Settings slow = pool_of({kSlowTdd}, "DDDSU");
  // Its uplink slot ends with tick 9, and the slot of tick 16 is handed in while that is decoded.
  EXPECT_EQ(DownlinkWindows(slow).encoded_by(16), Timing(slow).cover_downlink);
}

}  // namespace
}  // namespace ranpool::protocol
