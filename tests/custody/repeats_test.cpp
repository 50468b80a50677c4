// What holders send the upper node again, and how fast.
#include "custody/whole_pool.h"
#include "server/storage/repeat_pace.h"
#include "support/open_bug.h"

namespace ranpool::custody {
namespace {

protocol::Settings with_small_packets() {
  protocol::Settings settings = fake::small_pool();
  settings.mtu = 1500;
  return settings;
}

class SentAgain : public WholePool {
 protected:
  SentAgain() : WholePool(with_small_packets()) {}

  /// The upper node restarts with this many blocks to come.
  void leave_backlog(int blocks) {
    stage.kill(kUpper);
    for (int sent = 0; sent < blocks; sent += 10) send(10);
    stage.log.clear();
    stage.start(kUpper);
  }
  std::ptrdiff_t sent_with_bytes() const {
    return std::ranges::count_if(stage.sent<protocol::Relay>(), &protocol::Relay::length);
  }
};

TEST_F(SentAgain, ABlockThatOnlyWaitsForItsSyncIsNotSentAgain) {
  application.syncs = false;
  send(3);
  stage.run_for(millis(300));
  EXPECT_EQ(delivered().size(), 3);
  EXPECT_EQ(sent_with_bytes(), 3);
}

TEST_F(SentAgain, ALostConfirmationIsMadeGoodByAReminder) {
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Confirm::kType);
  };
  send(3);
  EXPECT_EQ(held(), 6);
  stage.passes = {};
  stage.run_for(millis(50));
  EXPECT_EQ(held(), 0);
  EXPECT_GT(std::ssize(stage.sent<protocol::Relay>()), sent_with_bytes());
}

TEST_F(SentAgain, ABacklogPassesAPortThatLetsNoDatagramOfSeveralPacketsThrough) {
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kUpper || packet.messages().size() <= 1500;
  };
  leave_backlog(100);
  stage.run_for(millis(100));
  EXPECT_EQ(delivered().size(), 100);
  EXPECT_EQ(held(), 0);
}

TEST_F(SentAgain, ABlockOfSeveralPacketsPassesThatPortToo) {
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kUpper || packet.messages().size() <= 1500;
  };
  cell.add(slot_at(stage.now()) + 4, kUser, 0, 60, 20);
  stage.run_for(millis(300));
  ASSERT_EQ(cell.mark(kUser), 1);
  const test::OpenBug open_bug("H1150");
  EXPECT_EQ(delivered().size(), 1);
}

TEST(RepeatPace, KeepsAllServersWithinHalfOfThePortAndFallsWhileRepeatsAreLost) {
  constexpr std::int64_t kPort = kSlotTime / 8;
  constexpr int kServers = 4;
  server::RepeatPace pace({.servers = kServers, .port_gbps = 1, .phy = {}}, 1'000'000);
  Nanos now = 0;
  const auto bytes_a_slot = [&](Nanos span, void (server::RepeatPace::*fate)()) {
    std::int64_t bytes = 0;
    for (const Nanos end = now + span; now < end; now += kSlotTime) {
      pace.refill(now);
      for (bytes = 0; pace.has_room(); bytes += 10) {
        pace.spend(10);
        (pace.*fate)();
      }
    }
    return static_cast<double>(kServers * bytes);
  };
  EXPECT_NEAR(bytes_a_slot(millis(50), &server::RepeatPace::on_receipt), kPort / 2.0, 100);
  EXPECT_NEAR(bytes_a_slot(millis(50), &server::RepeatPace::on_loss), kPort / 64.0, 100);
  EXPECT_NEAR(bytes_a_slot(millis(200), &server::RepeatPace::on_receipt), kPort / 2.0, 100);
}

}  // namespace
}  // namespace ranpool::custody
