// What holders send the upper node again, and how fast.
#include "custody/whole_pool.h"
#include "protocol/relay_parts.h"
#include "server/storage/repeat_pace.h"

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
  EXPECT_EQ(delivered().size(), 1);
}

TEST_F(SentAgain, ABlockPassesAQueueThatHoldsATenthOfIt) {
  Slot slot = 0;
  std::size_t queued = 0;
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (to != kUpper || packet.messages().size() < 500) return true;
    if (std::exchange(slot, slot_at(stage.now())) != slot_at(stage.now())) queued = 0;
    return (queued += packet.messages().size()) <= 1500;
  };
  cell.add(slot_at(stage.now()) + 4, kUser, 0, 160, 20);
  stage.run_for(millis(400));
  ASSERT_EQ(cell.mark(kUser), 1);
  EXPECT_EQ(delivered().size(), 1);
  EXPECT_EQ(held(), 0);
}

TEST_F(SentAgain, ABlockOfSeveralPacketsPassesThatPortToANodeThatNoServerHears) {
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    if (packet.envelope.from == kUpper) return to == kSite;
    return to != kUpper || packet.messages().size() <= 1500;
  };
  cell.add(slot_at(stage.now()) + 4, kUser, 0, 60, 20);
  stage.run_for(millis(100));
  EXPECT_EQ(delivered().size(), 1);
}

protocol::RelayPart part_of(Seq seq, Bytes block, int index) {
  protocol::RelayPart part{{.block = {1, kUser, seq}, .length = static_cast<std::uint32_t>(block.size())},
                           1000,
                           static_cast<std::uint16_t>(index)};
  part.length = static_cast<std::uint16_t>(part.of(block).size());
  return part;
}

TEST(PartJoiner, TakesPartsInAnyOrderAndTwiceAndKeepsHoldersApart) {
  const std::vector<std::uint8_t> block = fake::block_of(kUser, 0, 2500);
  protocol::PartJoiner joiner;
  const auto add = [&](int holder, int index) {
    const protocol::RelayPart part = part_of(0, block, index);
    EXPECT_TRUE(protocol::PartJoiner::is_sound(part));
    return joiner.add(NodeId::server(holder), part, part.of(block));
  };
  for (const int index : {2, 0, 2, 0}) EXPECT_TRUE(add(0, index).empty());
  EXPECT_TRUE(add(1, 1).empty());
  EXPECT_EQ(add(0, 1), block);

  protocol::RelayPart beyond = part_of(0, block, 1);
  for (beyond.index = 2; beyond.index < 4; ++beyond.index)
    EXPECT_FALSE(protocol::PartJoiner::is_sound(beyond));
  EXPECT_FALSE(protocol::PartJoiner::is_sound({}));
}

TEST(PartJoiner, ForgetsUnfinishedBlocksBeyondItsMemory) {
  const std::vector<std::uint8_t> block(250'000);
  protocol::PartJoiner joiner;
  for (Seq seq = 0; seq < 200; ++seq)
    joiner.add(NodeId::server(0), part_of(seq, block, 0), Bytes(block).first(1000));
  EXPECT_LE(joiner.bytes(), protocol::PartJoiner::kMostBytes);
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
