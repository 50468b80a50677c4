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

/// In microseconds, of ticks that want the link for so long after an idle one.
std::vector<Nanos> lengths(const Settings& settings, const std::vector<int>& wanted) {
  const DownlinkWindows windows(settings);
  std::vector<Nanos> lengths;
  DownlinkWindow window = windows.plain();
  for (const int time : wanted) {
    window = windows.within(windows.room_after(window), micros(time));
    lengths.push_back(window.length / micros(1));
  }
  return lengths;
}

using Lengths = std::vector<Nanos>;

TEST(DownlinkWindows, WhicheverTickIsFullestRunsOnAsFarAsTheLeadReaches) {
  const Settings tdd = pool_of({kTdd}, "DDDSU");
  EXPECT_EQ(lengths(tdd, {2000, 2000, 2000, 0, 2000}), (Lengths{907, 500, 500, 92, 907}));
  EXPECT_EQ(lengths(tdd, {630, 630, 630}), (Lengths{630, 630, 630}));
  EXPECT_EQ(lengths(tdd, {100, 100, 900}), (Lengths{500, 500, 900}));
  EXPECT_EQ(lengths(pool_of({kTdd}, "DDDSU", 5), {1200, 640, 640}), (Lengths{1200, 640, 640}));
}

TEST(DownlinkWindows, SoDoThoseOf15KilohertzAndOfMixedCarriers) {
  EXPECT_EQ(lengths(pool_of({kSlowFdd}, ""), {900, 0, 900}), (Lengths{900, 100, 900}));
  EXPECT_EQ(lengths(pool_of({kTdd, kFdd}, "DDDSU"), {900, 500, 500, 50, 450}),
            (Lengths{900, 500, 500, 100, 500}));
}

TEST(DownlinkWindows, ArePlainWhereEveryTickIsAlike) {
  const Settings fdd = pool_of({kFdd, kFdd}, "", 5);
  EXPECT_EQ(lengths(fdd, {0, 900, 900}), (Lengths{500, 500, 500}));
  EXPECT_EQ(DownlinkWindows(fdd).encoded_by(7), DownlinkWindows(fdd).plain().start);
}

TEST(DownlinkWindows, ADusSpecialSlotCarriesDownlink) {
  Settings settings = pool_of({kTdd}, "DDDSU");
  settings.dus = true;
  EXPECT_TRUE(DownlinkWindows(settings).carries(3));
  EXPECT_FALSE(DownlinkWindows(settings).carries(4));
}

TEST(DownlinkWindows, NeverOverlapAndEndBeforeTheGate) {
  Random random(1);
  for (int draw = 0; draw < 2000; ++draw) {
    std::string pattern = "D";
    for (std::uint64_t more = random() % 10; more > 0; --more) pattern += "DDSU"[random() % 4];
    std::vector<Carrier> carriers(1 + random() % 3);
    for (Carrier& carrier : carriers) carrier = std::array{kTdd, kSlowTdd, kFdd, kSlowFdd}[random() % 4];
    const Settings settings = pool_of(carriers, pattern, static_cast<int>(1 + random() % 7));
    const Timing timing(settings);
    const DownlinkWindows windows(settings);
    DownlinkWindow before = windows.plain();
    for (Slot tick = -25; tick < 25; ++tick) {
      const Nanos room = windows.room_after(before);
      const auto wanted = static_cast<Nanos>(random() % (2 * kSlotTime));
      const DownlinkWindow window = windows.within(room, wanted);
      ASSERT_GE(room, windows.plain().length) << draw;
      ASSERT_GE(window.length, std::min(wanted, room)) << draw;
      ASSERT_GE(window.start + kSlotTime, before.end()) << draw;
      ASSERT_GT(window.start, timing.submitted) << draw;
      ASSERT_LT(window.end(), timing.last_downlink) << draw;
      ASSERT_LE(windows.encoded_by(tick), timing.cover_downlink) << draw;
      before = window;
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
