// A DU whose own radio equalises.

#include "du/staged_du.h"

namespace ranpool::du {
namespace {

config::Deployment pool_of_layers() {
  config::Deployment deployment = pool_for_a_du();
  deployment.settings.phy = {.antennas = 4, .combine_at_radio = true};
  deployment.settings.ul_layers = 2;
  return deployment;
}

PuschPdu equalised(PuschPdu pdu) {
  pdu.is_equalised = true;
  return pdu;
}

TEST(OwnLayers, OfEachShapePassWithTheRadiosMeasurements) {
  StagedDu du(pool_of_layers());
  for (const int order : {2, 4, 6, 8}) {
    for (const int layers : {1, 2}) {
      PuschPdu pdu = equalised(du.grant());
      pdu.qam_mod_order = order;
      pdu.nr_of_layers = layers;
      pdu.tb_size = 60 * order * layers;
      pdu.ldpc_base_graph = 1;
      pdu.start_symbol_index = layers;
      pdu.nr_of_symbols = 12;
      pdu.num_dmrs_cdm_grps_no_data = order % 4 == 0 ? 1 : 2;
      const PuschResult& result = du.answer(du.send(pdu));
      EXPECT_EQ(result.status, Status::kOk) << order << " bits on " << layers << ": " << result.reason;
      EXPECT_NEAR(result.sinr_db, 25, 0.5);
      EXPECT_NEAR(result.timing_offset_ns, 120, 20);
    }
  }
}

TEST(OwnLayers, AreCombinedByTheirSinrAndWithAntennasToo) {
  StagedDu du(pool_of_layers());
  du.own_sinr_db = 5;
  EXPECT_EQ(du.try_once(equalised(du.grant()), {.snr_db = 5}), Status::kCrcFailed);
  // Loud noise would spoil the first, if it counted for as much.
  du.own_sinr_db = -12;
  EXPECT_EQ(du.try_once(equalised(du.grant_again()), {.snr_db = -12}), Status::kCrcFailed);
  EXPECT_EQ(du.try_once(du.grant_again(2), {.snr_db = -1}), Status::kOk);

  du.own_sinr_db = 8.5;
  EXPECT_EQ(du.try_once(equalised(du.grant()), {.snr_db = 8.5}), Status::kOk);
}

TEST(OwnLayers, ThatCannotBeServedAreNamed) {
  StagedDu plain;
  EXPECT_THAT(plain.answer(plain.tell(equalised(plain.grant()))).reason,
              testing::HasSubstr("radio.combining: radio"));

  StagedDu du(pool_of_layers());
  const PuschPdu pdu = equalised(du.grant());
  const std::uint64_t handle = du.tell(pdu);
  const std::vector<Iq> symbols(pdu.rb_size * kSubcarriersPerPrb);
  EXPECT_THROW(du.exchange.layers(pdu, {{symbols.data()}, std::vector<float>(7)}), std::invalid_argument);
  EXPECT_TRUE(du.exchange.layers(pdu, {{symbols.data()}, {NAN, INFINITY, -INFINITY}, NAN}));
  EXPECT_EQ(du.answer(handle).status, Status::kCrcFailed);
}

}  // namespace
}  // namespace ranpool::du
