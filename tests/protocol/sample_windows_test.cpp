#include "protocol/sample_windows.h"

#include <gtest/gtest.h>

#include "protocol/timing.h"

namespace ranpool::protocol {
namespace {

/// Of 40 carriers, the first `fdd` have no pattern.
Settings network(const std::string& pattern, int fdd = 0, int fdd_khz = 30) {
  Settings settings;
  settings.sites = 10;
  settings.tdd_pattern = pattern;
  settings.each_carrier.assign(settings.carriers(), settings.carrier(0));
  for (int id = 0; id < fdd; ++id) settings.each_carrier[id] = {106, fdd_khz, Duplex::kFdd};
  return settings;
}

TEST(SampleWindows, WithUplinkInEveryTickEachHasItsOwn) {
  const SampleWindows windows(network(""));
  for (const Slot tick : {-1, 0, 1}) EXPECT_EQ(windows.at(tick, kFullStretch), SampleWindow{});
  EXPECT_EQ(windows.stretch_for(0, millis(5)), kNoStretch);
}

TEST(SampleWindows, ALoneUplinkSlotHasAllThatTheDeadlineLeaves) {
  const SampleWindows windows(network("DDDSU"));
  EXPECT_EQ(windows.at(4, kNoStretch), SampleWindow{});
  EXPECT_EQ(windows.at(4, kFullStretch), (SampleWindow{0, micros(1155)}));
  EXPECT_EQ(windows.at(-1, kUnknownStretch), windows.at(4, kFullStretch));
}

TEST(SampleWindows, TwoUplinkSlotsInARowShareIt) {
  const SampleWindows windows(network("DDDDDDDSUU"));
  EXPECT_EQ(windows.at(8, kFullStretch), (SampleWindow{0, 827'500}));
  EXPECT_EQ(windows.at(9, kFullStretch), (SampleWindow{327'500, 827'500}));
}

TEST(SampleWindows, ASlotAt15KilohertzHasBothOfItsTicks) {
  EXPECT_EQ(SampleWindows(network("", 40, 15)).at(1, kFullStretch), (SampleWindow{0, 2 * kSlotTime}));
}

TEST(SampleWindows, BySymbolTheTimeBeforeTheSlotsEndIsTakenFirst) {
  Settings settings = network("DDDSU");
  settings.by_symbol = true;
  const SampleWindows windows(settings);
  EXPECT_EQ(windows.at(4, kNoStretch), SampleWindow{});
  EXPECT_EQ(windows.delay(windows.stretch_for(4, micros(780))), 0);
  EXPECT_EQ(windows.at(4, kFullStretch), (SampleWindow{-kMostEarly, kMostEarly + micros(1155)}));
  EXPECT_EQ(windows.delay(kFullStretch), micros(655));
}

TEST(SampleWindows, AShortDeadlineLeavesNothingToStretch) {
  Settings settings = network("DDDSU");
  settings.deadline = micros(1300);
  EXPECT_EQ(SampleWindows(settings).at(4, kFullStretch), SampleWindow{});
}

TEST(SampleWindows, TheStretchForALengthIsTheLeastThatGivesIt) {
  const SampleWindows windows(network("DDDSU"));
  const Stretch stretch = windows.stretch_for(4, micros(777));
  EXPECT_GE(windows.at(4, stretch).length, micros(777));
  EXPECT_LT(windows.at(4, stretch - 1).length, micros(777));
  EXPECT_EQ(windows.stretch_for(4, micros(500)), kNoStretch);
  EXPECT_EQ(windows.stretch_for(4, millis(9)), kFullStretch);
}

void expect_apart_and_in_time(const Settings& settings) {
  const SampleWindows windows(settings);
  const Nanos latest = Timing(settings).longest_window;
  for (int stretch = 0; stretch <= kFullStretch; ++stretch) {
    Nanos busy_until = kLongAgo;
    for (Slot tick = -40; tick < 40; ++tick) {
      if (!settings.carries(0, Direction::kUplink, tick) && !settings.carries(39, Direction::kUplink, tick))
        continue;
      const SampleWindow window = windows.at(tick, static_cast<Stretch>(stretch));
      ASSERT_TRUE(slot_end(tick) + window.start >= busy_until && window.end() <= latest &&
                  window.length >= kSlotTime / 2 - 1)
          << "tick " << tick << " at " << stretch;
      busy_until = slot_end(tick) + window.end();
    }
  }
}

TEST(SampleWindows, NoneOverlapOrEndLateInAnyMixOfCarriers) {
  for (const char* pattern : {"DDDSU", "DDDDDDDSUU", "DSUUU", "DU", "DDDSUDDSUU", "UUUUUUD"}) {
    for (const int fdd : {0, 1, 20, 39}) {
      for (const auto& [khz, deadline] :
           {std::pair(15, 2000), {30, 2000}, {15, 6000}, {30, 6000}, {30, 1400}}) {
        Settings settings = network(pattern, fdd, khz);
        settings.deadline = micros(deadline);
        SCOPED_TRACE(testing::Message() << pattern << ' ' << fdd << ' ' << khz << ' ' << deadline);
        expect_apart_and_in_time(settings);
        settings.by_symbol = true;
        expect_apart_and_in_time(settings);
      }
    }
  }
}

}  // namespace
}  // namespace ranpool::protocol
