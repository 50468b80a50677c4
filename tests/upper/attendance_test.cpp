#include "upper/attendance.h"

#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool::upper {
namespace {

constexpr Slot kMinute = slot_at(millis(60'000));

/// One of two upper nodes, which hears one of three servers and not the other node.
struct Side {
  static protocol::Settings pool() {
    protocol::Settings settings = fake::small_pool();
    settings.servers = 3;
    settings.uppers = 2;
    return settings;
  }
  explicit Side(int index) : context(settings, NodeId::upper(index), host, std::size_t{8} << 20, 0) {}

  void tick() {
    boots.tick();
    const int own = context.self.index();
    attendance.on_present(NodeId::server(own), std::array{static_cast<std::uint8_t>(1 << own)});
    attendance.tick(true, host.turns().asked());
    host.sent.clear();
  }

  const protocol::Settings settings = pool();
  fake::Host host;
  protocol::Context context;
  Boots boots{context};
  ServerLinks links{context};
  Attendance attendance{context, boots, links};
};

TEST(Attendance, TurnsGrowRareInALongSplitAndStillKeepTheOtherSideOff) {
  Side holder(0);
  Side other(1);
  node::Turn stored;
  const auto take_turn = [&](int upper) {
    const node::Turn before = std::exchange(stored, {stored.number + 1, stored.value + 1, {upper, 1, 1}});
    for (Side* side : {&holder, &other}) side->attendance.on_stored(before, stored);
  };
  take_turn(1);
  int late_turns = 0;
  for (Slot slot = 0; slot < 60 * kMinute; ++slot) {
    for (Side* side : {&holder, &other}) side->tick();
    if (slot == kMinute / 60 || holder.attendance.is_turn_due()) take_turn(0);
    late_turns += holder.attendance.is_turn_due() && slot > 30 * kMinute ? 1 : 0;
    if (slot > kMinute && other.attendance.fit_for() > 0) FAIL() << "it would take the site in slot " << slot;
  }
  EXPECT_LE(late_turns, 6);
  for (Slot slot = 0; slot < 12 * kMinute; ++slot) other.tick();
  EXPECT_GT(other.attendance.fit_for(), 0);
}

}  // namespace
}  // namespace ranpool::upper
