#include "upper/failover/attendance.h"

#include <gtest/gtest.h>

#include <set>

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

/// The first of two upper nodes in a pool of 30 servers, which greet it and answer the pulses that reach
/// them.
class LargePool : public testing::Test {
 protected:
  static constexpr int kServers = 30;
  static protocol::Settings pool() {
    protocol::Settings settings = Side::pool();
    settings.servers = kServers;
    return settings;
  }

  /// Returns the servers that were asked.
  std::set<int> play(Nanos time) {
    std::set<int> asked;
    for (Slot slot = 0; slot < slot_at(time); ++slot) {
      boots.tick();
      for (int server = 0; server < reached && boots.now() % slot_at(millis(50)) == 1; ++server)
        boots.on_heard({.from = NodeId::server(server), .life = 1, .boot = 1});
      attendance.tick(true, host.turns().asked());
      links.flush();
      for (const auto& sent : std::exchange(host.sent, {})) {
        const NodeId server = sent.envelope.to;
        asked.insert(server.index());
        if (server.index() < reached) attendance.on_present(server, std::array{present});
      }
    }
    return asked;
  }

  const protocol::Settings settings = pool();
  fake::Host host;
  protocol::Context context{settings, NodeId::upper(0), host, std::size_t{8} << 20, 0};
  Boots boots{context};
  ServerLinks links{context};
  Attendance attendance{context, boots, links};
  int reached = kServers;  ///< the first so many
  std::uint8_t present = 0b11;
};

TEST_F(LargePool, OnlyAPanelIsAskedUntilANodeIsMissed) {
  play(millis(20));
  EXPECT_EQ(play(millis(300)).size(), 7);
  EXPECT_TRUE(attendance.hears_most());
  present = 0b01;
  EXPECT_EQ(play(millis(10)).size(), kServers);
  EXPECT_TRUE(attendance.is_present(1));
  play(millis(10));
  EXPECT_FALSE(attendance.is_present(1));
  EXPECT_TRUE(attendance.hears_most());
  present = 0b11;
  play(millis(120));
  EXPECT_EQ(play(millis(100)).size(), 7);
}

TEST_F(LargePool, ThePanelAloneIsNotMostOfASplitPool) {
  play(millis(200));
  reached = 7;
  present = 0b01;
  while (attendance.absence_of(1) < Attendance::kGoneAfter) play(kSlotTime);
  EXPECT_FALSE(attendance.hears_most());
}

}  // namespace
}  // namespace ranpool::upper
