// What a DU and an operator are told of layers that arrive alike, and of grants that nobody used.

#include "du/staged_du.h"

namespace ranpool::du {
namespace {

struct Receiver {
  int antennas;
  int layers = 1;
  bool combines = false;

  config::Deployment pool() const {
    config::Deployment deployment = pool_for_a_du();
    deployment.settings.phy = {.antennas = antennas, .combine_at_radio = combines};
    deployment.settings.ul_layers = layers > 2 ? 4 : layers;
    return deployment;
  }
  /// At a rate of 0.57, whatever its width.
  PuschPdu grant(const StagedDu& du, int prbs, int rnti = 0x4601) const {
    PuschPdu pdu = du.grant(rnti);
    pdu.nr_of_layers = layers;
    pdu.rb_size = prbs;
    pdu.tb_size = 40 * prbs * layers;
    if (pdu.tb_size > 478) {
      pdu.ldpc_base_graph = 1;
      pdu.tb_size = pdu.tb_size / 24 * 24 - 3;
    }
    return pdu;
  }
};

constexpr std::array kReceivers = {Receiver{1},          Receiver{2},    Receiver{4},    Receiver{2, 1, true},
                                   Receiver{4, 1, true}, Receiver{2, 2}, Receiver{4, 2}, Receiver{4, 4}};

std::int64_t counted(StagedDu& du, node::Counter counter) {
  return du.stage.counter(NodeId::site(0), counter);
}

struct CloseLayers {
  Receiver receiver;
  float layer_step;
  float snr_db;
  /// The mean over the layers behind an ideal MMSE receiver, by calculation.
  float sinr_db;
};
constexpr std::array kCloseLayers = {
    CloseLayers{{2, 2}, 1, 20, 20.0F},     CloseLayers{{2, 2}, 0.1F, 35, 18.9F},
    CloseLayers{{2, 2}, 0.05F, 40, 18.0F}, CloseLayers{{4, 2}, 0.04F, 38, 18.0F},
    CloseLayers{{4, 3}, 0.35F, 36, 24.7F}, CloseLayers{{4, 4}, 1, 20, 20.0F},
    CloseLayers{{4, 4}, 0.55F, 36, 24.6F}};

// W3700
TEST(Layers, HaveTheSinrThatIsLeftOnceTheyAreSeparated) {
  for (const auto& [receiver, layer_step, snr_db, sinr_db] : kCloseLayers) {
    StagedDu du(receiver.pool());
    const PuschResult& result =
        du.answer(du.send(receiver.grant(du, 12), {.snr_db = snr_db, .layer_step = layer_step}));
    EXPECT_NEAR(result.sinr_db, sinr_db, 1.5)
        << receiver.layers << " on " << receiver.antennas << ", " << layer_step;
  }
}

// W3701
TEST(Layers, ThatArriveAlikePassAtTheDefaultWidth) {
  for (const auto& [receiver, layer_step, snr_db, sinr_db] : kCloseLayers) {
    StagedDu du(receiver.pool());
    EXPECT_EQ(du.try_once(receiver.grant(du, 12), {.snr_db = snr_db, .layer_step = layer_step}), Status::kOk)
        << receiver.layers << " on " << receiver.antennas << ", " << layer_step;
  }
}

// W3702, W3703
TEST(Silence, HasNoTimingOffsetAndCountsAsAnUnusedGrant) {
  constexpr int kGrants = 24;
  for (const Receiver& receiver : kReceivers) {
    StagedDu du(receiver.pool());
    int timed = 0;
    for (int grant = 0; grant < kGrants; ++grant) {
      const PuschPdu pdu = receiver.grant(du, std::array{1, 3, 12}[grant % 3]);
      const PuschResult& result = du.answer(du.send(pdu, {.snr_db = 15, .level = 0}));
      EXPECT_EQ(result.status, Status::kCrcFailed) << result.reason;
      timed += std::isnan(result.timing_offset_ns) ? 0 : 1;
    }
    EXPECT_LE(timed, 1) << receiver.layers << " on " << receiver.antennas;
    EXPECT_GE(counted(du, node::Counter::unused_grants), kGrants - 1);
  }
}

TEST(Silence, IsNotTakenForADeviceThatIsWeakOrHasMisreadItsGrant) {
  for (const Receiver& receiver : kReceivers) {
    StagedDu du(receiver.pool());
    const PuschResult& weak =
        du.answer(du.send(receiver.grant(du, 12), {.snr_db = 15, .delay_ns = 1000, .level = 0.15F}));
    EXPECT_EQ(weak.status, Status::kCrcFailed);
    EXPECT_NEAR(weak.timing_offset_ns, 1000, 400) << receiver.layers << " on " << receiver.antennas;
    EXPECT_EQ(du.try_once(receiver.grant(du, 3), {.misread = [](PuschPdu& pdu) { ++pdu.rnti; }}),
              Status::kCrcFailed);
    // Four layers leave no subcarrier empty, so other pilots look like noise.
    if (receiver.layers <= 2) {
      EXPECT_EQ(
          du.try_once(receiver.grant(du, 3), {.misread = [](PuschPdu& pdu) { ++pdu.dmrs_scrambling_id; }}),
          Status::kCrcFailed);
    }
    EXPECT_EQ(counted(du, node::Counter::unused_grants), 0) << receiver.layers << " on " << receiver.antennas;
  }
}

}  // namespace
}  // namespace ranpool::du
