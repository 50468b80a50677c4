#include "rig/assembly/assembly.h"

#include <gtest/gtest.h>

#include "protocol/ledger_messages.h"
#include "rig/cell/fakes.h"
#include "support/fake_host.h"

namespace ranpool::rig {
namespace {

/// Runs one node with nobody to talk to, but for what it needs to begin.
class Alone final : public node::Host {
 public:
  Alone(const Scenario& scenario, NodeId id)
      : memory(surviving_bytes(scenario, id)), scenario_(scenario), id_(id) {}

  void live_until(Nanos end) {
    ++life_;
    const std::unique_ptr<node::Node> node = make_node(scenario_, id_, *this, memory.bytes());
    if (id_.kind() == NodeKind::kSite) {
      const NodeId upper = NodeId::upper(scenario_.settings.upper_of_site(id_.index()));
      const auto admit = [&](protocol::Outbox& outbox) {
        outbox.add(protocol::RunContext{boot()});
        outbox.add(protocol::Recorded{});
        outbox.add_with(protocol::Roll{1}, std::array<std::uint8_t, 1>{0b111});
      };
      const fake::Packet answer = fake::compose(scenario_.settings, {upper}, id_, now_, admit).at(0);
      node->on_datagram({answer.envelope, answer.messages(), now_}, now_);
    }
    node::Turns::BySite stored;
    for (int site = 0; site < scenario_.settings.sites; ++site) stored[site].admitted = node::Turn::kAnyMark;
    while (now_ < end) {
      for (const auto& [site, swap] : turns_.wishes().swaps) stored[site] = swap.to;
      turns_.set_stored(stored);
      now_ = std::max(node->on_time(now_), now_ + micros(1));
    }
  }

  Life life() const override { return life_; }
  void raise_life(Life to) override { life_ = to; }
  Boot boot() const override { return life_; }
  void send(Bytes /*datagram*/) override { ++sent; }
  void submit(node::Job& /*job*/) override {}
  Nanos overhead_time() const override { return 0; }
  bool prefault() const override { return false; }
  history::Recorder& history() override { return recorded; }
  node::Counters& counters() override { return counters_; }
  node::Duty& duty(NodeId /*node*/) override { return duty_; }
  node::KnownMap& known_map() override { return known_map_; }
  node::Turns& turns() override { return turns_; }

  SurvivingMemory memory;
  FakeRecorder recorded;
  int sent = 0;

 private:
  const Scenario& scenario_;
  NodeId id_;
  Life life_ = 0;
  Nanos now_ = -millis(5);
  node::Counters counters_;
  node::Duty duty_;
  node::KnownMap known_map_;
  node::Turns turns_;
};

constexpr const char* kNetwork = "{sites: 4, duration_s: 0.02, pool: {servers: 3, uppers: 2}}";

TEST(Assembly, ASiteWithNoPoolRefusesEveryAttemptAndKeepsItsBlocksAcrossLives) {
  const Scenario scenario = parse_scenario(kNetwork);
  Alone site(scenario, NodeId::site(3));
  site.live_until(millis(10));
  site.live_until(millis(40));
  std::uint64_t blocks = 0;
  for (const history::Attempt& attempt : site.recorded.attempts) {
    if (attempt.end == history::End::kMissed) {
      ASSERT_LE(std::abs(attempt.slot - slot_at(millis(10))), scenario.settings.plan_lead_slots)
          << "only those that the crash left open";
    } else {
      ASSERT_EQ(attempt.end, history::End::kRefused);
      ASSERT_TRUE(attempt.is_unanswered);
    }
    ASSERT_EQ(scenario.settings.site_of_user(attempt.user), 3);
    blocks += attempt.first_offer ? 1 : 0;
  }
  EXPECT_GT(blocks, 20);
  EXPECT_EQ(site_progress(site.memory.bytes()).blocks_created, blocks);
  EXPECT_EQ(site_progress(site.memory.bytes()).blocks_acked, 0);
  EXPECT_GT(site.sent, 0);
}

TEST(Assembly, AnUpperNodeSubmitsOnlyForItsOwnSitesAndTheTrafficsSlots) {
  const Scenario scenario = parse_scenario(kNetwork);
  Alone upper(scenario, NodeId::upper(1));
  upper.live_until(millis(40));
  ASSERT_FALSE(upper.recorded.submits.empty());
  for (const history::Submit& submit : upper.recorded.submits) {
    ASSERT_EQ(scenario.settings.site_of_user(submit.user) % 2, 1);
    ASSERT_TRUE(submit.slot >= 0 && submit.slot < 40);
  }
  EXPECT_EQ(blocks_delivered(upper.memory.bytes()), 0);
}

}  // namespace
}  // namespace ranpool::rig
