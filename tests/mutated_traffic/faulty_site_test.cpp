// A whole pool, one of whose sites also sends every kind of message with extreme fields.
#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool::fuzz {
namespace {

using node::Counter;

constexpr NodeId kFaulty = NodeId::site(2);
constexpr Seq kBlocks = 100;

protocol::Settings three_sites() {
  protocol::Settings settings = fake::small_pool();
  settings.sites = 3;
  return settings;
}

class FaultySite : public testing::TestWithParam<int> {
 protected:
  void make_extreme(MutableBytes bytes) {
    const std::size_t width = std::min<std::size_t>(1 << random() % 4, bytes.size());
    if (width == 0) return;
    const MutableBytes field = bytes.subspan(random() % (bytes.size() - width + 1), width);
    std::ranges::fill(field, random() % 2 == 0 ? 0 : 0xFF);
    if (random() % 3 == 0) field.front() ^= 0x80;
    if (random() % 3 == 0) field.back() ^= 1;
  }
  /// A copy with some fields changed, or with a message of any type and length in place of its last.
  fake::Packet mutant_of(fake::Packet packet) {
    std::vector<MutableBytes> payloads;
    fronthaul::for_each_message(packet.messages(), [&](std::uint8_t /*type*/, Bytes payload) {
      payloads.push_back(
          MutableBytes(packet.bytes).subspan(payload.data() - packet.bytes.data(), payload.size()));
      return true;
    });
    MutableBytes payload = payloads.at(random() % payloads.size());
    if (random() % 2 == 0) {
      const std::size_t at = payload.data() - packet.bytes.data();
      const auto size = static_cast<std::uint16_t>(random() % 48);
      packet.bytes.resize(at + size);
      WireWriter(&packet.bytes[at - 4]).put(std::uint8_t{0x10}, static_cast<std::uint8_t>(random()), size);
      payload = MutableBytes(packet.bytes).subspan(at);
    }
    for (auto changes = 1 + random() % 3; changes > 0; --changes) make_extreme(payload);
    return packet;
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  fake::Stage stage{three_sites()};
};

TEST_P(FaultySite, StopsNoNodeAndCostsNoOtherSiteABlock) {
  stage.logging = false;
  stage.start_all();
  stage.run_until(millis(20));
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (packet.envelope.from != kFaulty || packet.messages().empty()) return true;
    for (int count = 0; count < 8; ++count)
      stage.deliver(mutant_of(packet), to, static_cast<Nanos>(random() % (8 * stage.settings.fibre_delay)));
    return true;
  };
  const UserId places = stage.settings.users_per_site();
  for (Seq seq = 0; seq < kBlocks; ++seq) {
    // So that it has a run to begin, and third copies to speak of.
    if (seq % 25 == 10) stage.start(kFaulty);
    for (int site = 0; site < stage.settings.sites; ++site) {
      fake::Cell& cell = stage.cell(site);
      cell.add(slot_at(stage.now()) + 4, site * places, cell.mark(site * places));
    }
    stage.run_for(millis(5));
  }
  stage.run_for(millis(10));
  for (const UserId user : {UserId{0}, places}) {
    EXPECT_EQ(
        std::ranges::count_if(stage.application.delivered, [&](const auto& one) { return one.user == user; }),
        kBlocks);
  }
  for (const NodeId node : {NodeId::server(0), NodeId::server(1), NodeId::server(2), NodeId::upper(0)}) {
    EXPECT_EQ(stage.counter(node, Counter::replaced) + stage.counter(node, Counter::lives_raised), 0)
        << node.name();
    EXPECT_EQ(stage.host(node).host_lead, 0) << node.name();
  }
  EXPECT_GT(stage.counter(NodeId::upper(0), Counter::bad_messages), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultySite, testing::Range(0, 20));

}  // namespace
}  // namespace ranpool::fuzz
