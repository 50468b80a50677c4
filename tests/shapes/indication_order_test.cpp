// Real nodes and the real receiver, behind a MAC that relies on the order of a UE's indications.

#include <gmock/gmock.h>

#include "daemon/ends/own_site.h"
#include "support/shapes_site.h"
#include "support/stage.h"

namespace ranpool::shapes {
namespace {

using fapi::TbCrcStatus;

constexpr Slot kFirst = 84;

/// Sends a block in each of three slots. The first is only noise.
class ThreeBlocks final : public fapi::Site {
 public:
  std::span<const fapi::PuschPdu> ul_tti_request(Slot slot, fapi::Ues& ues) override {
    pdu_ = {.seq = ues.next_seq(0), .whole = shape(slot)};
    return {&pdu_, slot >= kFirst && slot < kFirst + 3 ? 1U : 0U};
  }
  void receive(Slot slot, const fapi::PuschPdu& /*pdu*/, std::span<nr::Iq> samples) override {
    Random random(slot);
    const EchoChannel channel = slot == kFirst ? EchoChannel{1, 0} : EchoChannel{1, 38};
    std::ranges::copy(channel.carry(shape(slot), fake::random_bytes(1, shape(slot).tb_size), random).samples,
                      samples.begin());
  }
  bool takes_any_order() const override { return any_order; }
  void crc_indication(Slot /*slot*/, const fapi::PuschPdu& /*pdu*/, TbCrcStatus how) override {
    heard.push_back(how);
  }
  void error_indication(Slot slot, const fapi::PuschPdu& /*pdu*/, std::string_view why) override {
    FAIL() << slot << why;
  }
  bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
    return false;
  }
  bool will_resend(UserId /*ue*/, Seq /*seq*/) const override { return false; }

  bool any_order = false;
  std::vector<TbCrcStatus> heard;

 private:
  static nr::PuschPdu shape(Slot slot) {
    return phy::make_pusch({}, slot, 0, phy::ShortPusch{0, 20, 15}).pdu;
  }

  fapi::PuschPdu pdu_;
};

class IndicationOrder : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(TakesAnyOrder, IndicationOrder, testing::Bool());

TEST_P(IndicationOrder, AnAckIsTakenOnlyWhenTheMacIsTold) {
  using enum TbCrcStatus;
  config::Deployment deployment;
  deployment.settings = fake::small_pool();
  deployment.settings.phy = {};
  deployment.settings.block_check = protocol::BlockCheck::kCrc;
  nr::AlignedVector<std::uint8_t> state(daemon::own_site_bytes(deployment.settings));
  daemon::SiteStop stop;
  ThreeBlocks mac;
  mac.any_order = GetParam();
  fake::Stage stage(deployment.settings);
  stage.make_site = [&](int site, fake::Host& host) {
    return daemon::make_own_site(deployment, site, host, state, mac, stop);
  };
  stage.start_all();

  stage.run_until(stage.settings.deadline_of(kFirst) - 1);
  EXPECT_EQ(mac.heard.size(), GetParam() ? 2 : 0);
  EXPECT_EQ(stage.counter(NodeId::site(0), node::Counter::acked), mac.heard.size());
  stage.run_for(1);
  EXPECT_EQ(mac.heard, (GetParam() ? std::vector{kPass, kPass, kFail} : std::vector{kFail, kPass, kPass}));
}

}  // namespace
}  // namespace ranpool::shapes
