// Real nodes and the real receiver, behind a fapi::Site whose transmitter shares nothing with them.

#include <gmock/gmock.h>

#include "daemon/ends/own_site.h"
#include "protocol/placement.h"
#include "support/shapes_site.h"
#include "support/stage.h"

namespace ranpool::shapes {
namespace {

using node::Counter;

constexpr NodeId kSite = NodeId::site(0);
constexpr NodeId kUpper = NodeId::upper(0);

class ReferenceSite final : public ShapesSite {
 public:
  void receive(Slot slot, const fapi::PuschPdu& pdu, std::span<nr::Iq> samples) override {
    const Ue& ue = ue_of(pdu);
    const protocol::Carrier& carrier = kCarriers[ue.shape.carrier];
    nr::PuschPdu sent = ue.pdu();
    sent.subcarrier_spacing = carrier.scs_khz / 30;
    sent.slot = static_cast<int>(slot % 20) * carrier.scs_khz / 30;
    EXPECT_TRUE(pdu.whole == sent) << ue.shape.name;
    const auto heard = EchoChannel{carrier.antennas, 38}.carry(sent, ue.block(pdu.seq), random_);
    ASSERT_EQ(samples.size(), heard.samples.size());
    std::ranges::copy(heard.samples, samples.begin());
    // Another UE's, which must do no harm.
    for (int at = 0; at < std::ssize(samples); ++at) {
      if (!nr::has_bit(sent.symbols(), at / sent.subcarriers() % nr::kGridSymbols))
        samples[at] = {static_cast<std::int16_t>(random_()), static_cast<std::int16_t>(random_())};
    }
  }

 private:
  Random random_{1};
};

/// Each test starts when all transmissions that should fail have done so.
class EveryShape : public testing::Test {
 protected:
  EveryShape() {
    stage.make_site = [this](int index, fake::Host& host) {
      return daemon::make_own_site(deployment_, index, host, memory_, site, stop_);
    };
    site.holds_the_last = true;
    stage.start_all();
    stage.run_until(millis(30));
    for (const ShapesSite::Ue& ue : site.ues) EXPECT_TRUE(ue.is_at_its_last()) << ue.shape.name;
  }

  void send_the_last() {
    site.holds_the_last = false;
    stage.run_for(millis(30));
    for (const ShapesSite::Ue& ue : site.ues)
      EXPECT_TRUE(ue.passed.size() == 1 && ue.is_at_its_last()) << ue.shape.name;
  }
  void expect_each_delivered_once() {
    stage.run_for(millis(300));
    site.expect_each_delivered_once(stage.application);
    EXPECT_EQ(at_servers(Counter::bad_messages) + stage.counter(kSite, Counter::bad_messages), 0);
  }
  std::int64_t at_servers(Counter counter) {
    std::int64_t sum = 0;
    for (int index = 0; index < stage.settings.servers; ++index)
      sum += stage.counter(NodeId::server(index), counter);
    return sum;
  }

  ReferenceSite site;

 private:
  static config::Deployment one_site() {
    config::Deployment deployment;
    protocol::Settings& settings = deployment.settings = fake::small_pool();
    settings.sites = 1;
    settings.carriers_per_site = kCarriers.size();
    settings.users_per_carrier = ShapesSite::kUsersPerCarrier;
    settings.each_carrier.assign(kCarriers.begin(), kCarriers.end());
    settings.phy = {.antennas = 4};
    settings.ul_layers = 4;
    settings.cores_per_server = 16;
    return deployment;
  }

  config::Deployment deployment_ = one_site();
  nr::AlignedVector<std::uint8_t> memory_ =
      nr::AlignedVector<std::uint8_t>(daemon::own_site_bytes(deployment_.settings));
  daemon::SiteStop stop_;

 protected:
  fake::Stage stage{deployment_.settings};
  protocol::Pair pair = protocol::Placement(stage.settings).pair(0);
};

TEST_F(EveryShape, IsDelivered) {
  EXPECT_THAT(site.ues,
              testing::Contains(testing::ResultOf(
                  [](const auto& ue) { return ue.shape.transmissions[0].tb_size; }, testing::Ge(143'436))));
  send_the_last();
  expect_each_delivered_once();
}

TEST_F(EveryShape, PassesAcrossTheOwnersKill) {
  site.holds_the_last = false;
  stage.log.clear();
  while (stage.sent<fronthaul::SampleRun>().empty() && stage.now() < millis(40)) stage.run_for(micros(50));
  stage.kill(pair.owner);
  send_the_last();
  expect_each_delivered_once();
  EXPECT_GT(stage.counter(pair.standby, Counter::hedged_blocks), 0);
}

// The owner gets no samples, so the standby decodes every shape.
TEST_F(EveryShape, IsCombinedWithSoftStateThatARestartedServerFetches) {
  stage.start(pair.standby);
  stage.run_for(millis(5));
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    return to != pair.owner || !packet.has(fronthaul::SampleRun::kType);
  };
  send_the_last();
  expect_each_delivered_once();
  EXPECT_FALSE(stage.sent<protocol::SoftChunk>().empty());
}

TEST_F(EveryShape, IsRecoveredFromTheThirdCopyOfASiteThatRestarts) {
  stage.kill(kUpper);
  send_the_last();
  stage.start_servers();
  stage.start(kSite);
  stage.run_for(millis(1));  // for the last releases to be lost
  stage.start(kUpper);
  expect_each_delivered_once();
  EXPECT_EQ(at_servers(Counter::redecoded_blocks), site.ues.size());
}

}  // namespace
}  // namespace ranpool::shapes
