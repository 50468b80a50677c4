#include "rig/sim/agenda.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "rig/sim/stalls.h"

namespace ranpool::rig::sim {
namespace {

// Each happening adds another, at distances from no time at all to far beyond the wheel.
class Chain : public Actor {
 public:
  explicit Chain(Agenda& agenda) : agenda_(agenda) {}

  void add() {
    if (added_ == kCount) return;
    agenda_.add(
        {agenda_.now() + static_cast<Nanos>(random_() % (1ULL << random_() % 24)), this, added_++, {}});
  }
  void happen(Happening& happening) override {
    EXPECT_EQ(agenda_.now(), happening.at);
    seen.emplace_back(happening.at, happening.tag);
    add();
  }

  static constexpr std::size_t kCount = 20'000;
  std::vector<std::pair<Nanos, std::uint64_t>> seen;

 private:
  Agenda& agenda_;
  Random random_{1};
  std::uint64_t added_ = 0;
};

TEST(Agenda, PlaysEverythingByTimeAndThenInTheOrderAdded) {
  Agenda agenda(-millis(20));
  Chain chain(agenda);
  for (int i = 0; i < 100; ++i) chain.add();
  for (Nanos end = agenda.now(); end < millis(300); end += 33'333) {
    agenda.run_until(end);
    ASSERT_TRUE(chain.seen.empty() || chain.seen.back().first < end);
  }
  EXPECT_EQ(chain.seen.size(), Chain::kCount);
  EXPECT_TRUE(std::ranges::is_sorted(chain.seen));
}

TEST(Stalls, ComeAsOftenAsMeasured) {
  Stalls stalls({.core_stalls = true}, 1, 0);
  int all = 0;
  int long_ones = 0;
  for (Nanos now = 0; now < millis(1'000'000); now += micros(50)) {
    const Nanos back = stalls.next_running(now);
    if (back == now) continue;
    ++all;
    long_ones += back - now > micros(275) ? 1 : 0;
    now = back;
  }
  EXPECT_NEAR(all, 2500, 200);
  EXPECT_NEAR(long_ones, 125, 40);
}

}  // namespace
}  // namespace ranpool::rig::sim
