// DM-RS ports, large arrays and several phones on the same PRBs.

#include "du/staged_du.h"

namespace ranpool::du {
namespace {

using testing::HasSubstr;

constexpr unsigned kPairs = 3U << 2 | 3U << 10;

config::Deployment massive(int antennas) {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.phy = {.antennas = antennas, .combine_at_radio = true};
  deployment.settings.ul_layers = 8;
  deployment.settings.dl_layers = 16;
  return deployment;
}

PuschPdu two_layers_on(const StagedDu& du, int first_port) {
  PuschPdu pdu = du.grant(0x4601 + first_port);
  pdu.nr_of_layers = 2;
  pdu.dmrs_symb_pos = kPairs;
  pdu.dmrs_ports = {first_port, first_port + 1};
  return pdu;
}

TEST(DmrsPorts, APhoneAloneMayHaveAnyInEitherSplit) {
  for (const bool sends_layers : {false, true}) {
    config::Deployment deployment = pool_for_a_du();
    deployment.settings.phy = {.antennas = 2, .combine_at_radio = sends_layers};
    StagedDu du(deployment);
    for (int port = 0; port < 8; ++port) {
      PuschPdu pdu = du.grant();
      pdu.dmrs_ports = {port};
      if (port >= 4) pdu.dmrs_symb_pos = kPairs;
      const PuschResult& result = du.answer(du.send(pdu));
      EXPECT_EQ(result.status, Status::kOk) << "port " << port << ": " << result.reason;
      EXPECT_NEAR(result.sinr_db, 28, 3) << "port " << port;
    }
  }
}

TEST(SharedPrbs, FourPhonesPassTogetherThoughTheirPrbsDiffer) {
  for (const int antennas : {16, 64}) {
    StagedDu du(massive(antennas));
    std::vector<PuschPdu> pdus;
    for (const int port : {6, 0, 4, 2}) {
      pdus.push_back(two_layers_on(du, port));
      pdus.back().rb_start = port / 2;
    }
    for (const std::uint64_t handle : du.send_together(pdus, 10))
      EXPECT_EQ(du.answer(handle).status, Status::kOk) << antennas << ": " << du.answer(handle).reason;
    EXPECT_EQ(du.exchange.budget().antenna_prbs, du.cell().antenna_prbs(du.cell().prbs, 8));
  }
}

TEST(SharedPrbs, APuschThatCannotBeSeparatedIsNamedAndTheOtherPasses) {
  const std::vector<std::pair<std::string, void (*)(PuschPdu&)>> mistakes = {
      {"dmrs_ports must differ",
       [](PuschPdu& pdu) {
         pdu.dmrs_ports = {1, 2};
       }},
      {"dmrs_ports must",
       [](PuschPdu& pdu) {
         pdu.dmrs_ports = {3, 2};
       }},
      {"dmrs_ports must",
       [](PuschPdu& pdu) {
         pdu.dmrs_ports = {-1, INT_MAX};
       }},
      {"dmrs_symb_pos must be the same", [](PuschPdu& pdu) { pdu.dmrs_symb_pos = 3U << 2; }}};
  StagedDu du(massive(8));
  for (const auto& [reason, make] : mistakes) {
    const std::uint64_t good = du.send_together({two_layers_on(du, 0)}, 20).front();
    PuschPdu bad = two_layers_on(du, 2);
    bad.rb_start = 1;
    make(bad);
    EXPECT_THAT(du.answer(du.tell(bad)).reason, HasSubstr(reason));
    EXPECT_EQ(du.answer(good).status, Status::kOk) << reason;
  }
}

TEST(SharedPrbs, SixteenLayersOfAWholeCarrierAreEncodedAsEachWouldBeAlone) {
  for (const int mtu : {1500, 9000}) {
    config::Deployment deployment = massive(64);
    deployment.settings.prbs = 273;
    deployment.settings.mtu = mtu;
    deployment.settings.downlink_lead_slots = 8;
    StagedDu du(deployment);
    const auto send = [&](int phone, Slot slot) {
      PdschPdu pdu;
      pdu.slot = slot;
      pdu.rnti = 1 + phone;
      for (int prb = 0; prb < du.cell().prbs; ++prb) pdu.rb_bitmap.set(prb);
      pdu.nr_of_layers = pdu.ports = 4;
      pdu.qam_mod_order = 8;
      pdu.tb_size = static_cast<int>(phy::short_block_bytes(du.cell().prbs, 24, 4, true));
      pdu.dmrs_symb_pos = kPairs;
      pdu.dmrs_ports = phone % 2 == 0 ? std::array{0, 1, 4, 5} : std::array{2, 3, 6, 7};
      pdu.scid = phone / 2 % 2;
      return du.send(pdu, std::vector<std::uint8_t>(pdu.tb_size, 0x11 * phone));
    };
    const Slot slot = du.next_slot() + 6;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> handles(4);
    for (int phone = 0; phone < 4; ++phone)
      handles[phone] = {send(phone, slot), send(phone, slot + 2 + 2 * phone)};
    const std::uint64_t fifth = send(4, slot);
    du.run_for(millis(12));
    for (const auto& [together, alone] : handles) {
      EXPECT_EQ(du.pdschs.at(together).status, Status::kOk) << mtu << ": " << du.pdschs.at(together).reason;
      EXPECT_TRUE(du.pdschs.at(together).bits == du.pdschs.at(alone).bits);
    }
    EXPECT_THAT(du.pdschs.at(fifth).reason, HasSubstr("overlap"));
  }
}

}  // namespace
}  // namespace ranpool::du
