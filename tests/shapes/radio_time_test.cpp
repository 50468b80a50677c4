// Real nodes and the real receiver, behind a fapi::Site that has only the symbols that have been on the air.

#include <gmock/gmock.h>

#include "daemon/ends/own_site.h"
#include "protocol/sample_windows.h"
#include "support/shapes_site.h"
#include "support/stage.h"

namespace ranpool::shapes {
namespace {

/// Sends one block, in the pool's first uplink slot with any. That slot has the longest window.
class RealTimeSite final : public fapi::Site {
 public:
  static constexpr Slot kSlot = 84;

  explicit RealTimeSite(const fake::Stage& stage) : stage_(stage) {}

  std::span<const fapi::PuschPdu> ul_tti_request(Slot slot, fapi::Ues& ues) override {
    if (slot != kSlot) return {};
    pdu_ = {.ue = 0, .seq = ues.next_seq(0), .whole = sent};
    return {&pdu_, 1};
  }
  void receive(Slot slot, const fapi::PuschPdu& /*pdu*/, std::span<nr::Iq> samples) override {
    const auto ended = static_cast<int>((stage_.now() - slot_start(slot)) * kSymbolsPerSlot / kSlotTime);
    symbols_when_asked.push_back(ended);
    Random random(1);
    std::ranges::copy(EchoChannel{2, 38}.carry(sent, fake::random_bytes(1, sent.tb_size), random).samples,
                      samples.begin());
    for (int at = 0; at < std::ssize(samples); ++at) {
      if (at / sent.subcarriers() % nr::kGridSymbols >= ended)
        samples[at] = {static_cast<std::int16_t>(random()), static_cast<std::int16_t>(random())};
    }
  }
  void crc_indication(Slot /*slot*/, const fapi::PuschPdu& /*pdu*/, fapi::TbCrcStatus how) override {
    status = how;
  }
  void error_indication(Slot /*slot*/, const fapi::PuschPdu& /*pdu*/, std::string_view reason) override {
    ADD_FAILURE() << reason;
  }
  bool transmit(CarrierId /*carrier*/, Slot /*slot*/, std::span<const fapi::PdschPdu> /*pdus*/) override {
    return false;
  }
  bool will_resend(UserId /*ue*/, Seq /*seq*/) const override { return false; }

  nr::PuschPdu sent = phy::make_pusch({}, kSlot, 0, phy::ShortPusch{0, 40, 22}).pdu;
  std::vector<int> symbols_when_asked;
  std::optional<fapi::TbCrcStatus> status;

 private:
  const fake::Stage& stage_;
  fapi::PuschPdu pdu_;
};

/// Returns how many symbols had ended at each call to the radio.
std::vector<int> pass_a_block(bool by_symbol) {
  config::Deployment deployment;
  protocol::Settings& settings = deployment.settings = fake::small_pool();
  settings.sites = 1;
  settings.prbs = 51;
  settings.tdd_pattern = "DDDSU";
  settings.phy = {.antennas = 2};
  settings.block_check = protocol::BlockCheck::kCrc;
  settings.mtu = 1500;
  settings.by_symbol = by_symbol;
  nr::AlignedVector<std::uint8_t> memory(daemon::own_site_bytes(settings));
  daemon::SiteStop stop;
  std::optional<RealTimeSite> holder;
  fake::Stage stage(settings);
  RealTimeSite& site = holder.emplace(stage);
  stage.make_site = [&](int index, fake::Host& host) {
    return daemon::make_own_site(deployment, index, host, memory, site, stop);
  };
  stage.start_all();
  stage.run_until(slot_end(RealTimeSite::kSlot) - 1);
  EXPECT_EQ(stage.sent<fronthaul::SampleRun>().empty(), !by_symbol);
  stage.run_for(millis(3));
  EXPECT_EQ(site.status, fapi::TbCrcStatus::kPass);
  return site.symbols_when_asked;
}

TEST(RadioTime, AWholeSlotIsAskedForAtItsEnd) { EXPECT_THAT(pass_a_block(false), testing::ElementsAre(14)); }

TEST(RadioTime, BySymbolTheFirstOnesLeaveWithinTheSlot) {
  EXPECT_THAT(pass_a_block(true), testing::ElementsAre(protocol::kEarlySymbols, 14));
}

}  // namespace
}  // namespace ranpool::shapes
