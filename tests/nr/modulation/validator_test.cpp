#include "nr/modulation/validator.h"

#include <gtest/gtest.h>

#include <climits>
#include <functional>

namespace ranpool::nr {
namespace {

/// 10 PRBs of 16QAM, so 120 resource elements a symbol, of 4 bits each.
PuschPdu good_pusch() {
  PuschPdu pdu;
  pdu.tb_size = 437;
  pdu.ldpc_base_graph = BaseGraph::k2;
  pdu.qam_mod_order = 4;
  pdu.rb_start = 50;
  pdu.rb_size = 10;
  return pdu;
}

std::string_view field_of(const std::optional<PduFault>& fault) { return fault ? fault->field : "none"; }

std::string_view pusch_field(const std::function<void(PuschPdu&)>& change, int antennas = 4,
                             const PuschCapability& capability = {}) {
  PuschPdu pdu = good_pusch();
  change(pdu);
  return field_of(find_fault(pdu, antennas, capability));
}

std::string_view pdsch_field(const std::function<void(PdschPdu&)>& change) {
  PdschPdu pdu = as_pdsch(good_pusch());
  change(pdu);
  return field_of(find_fault(pdu));
}

TEST(Validator, TakesEachRangeToItsEndsAndNamesTheFieldBeyond) {
  struct Range {
    std::string_view name;
    int Pdu::*field;
    int least;
    int most;
  };
  for (const Range& range : {Range{"subcarrier_spacing", &Pdu::subcarrier_spacing, 0, 1},
                             {"slot", &Pdu::slot, 0, 19},
                             {"rnti", &Pdu::rnti, 0, 65535},
                             {"data_scrambling_id", &Pdu::data_scrambling_id, 0, 1023},
                             {"tb_size_lbrm_bytes", &Pdu::tb_size_lbrm_bytes, 0, 1 << 24},
                             {"rv_index", &Pdu::rv_index, 0, 3},
                             {"qam_mod_order", &Pdu::qam_mod_order, 2, 8},
                             {"nr_of_layers", &Pdu::nr_of_layers, 1, 4},
                             {"dmrs_scrambling_id", &Pdu::dmrs_scrambling_id, 0, 65535},
                             {"scid", &Pdu::scid, 0, 1},
                             {"num_dmrs_cdm_grps_no_data", &Pdu::num_dmrs_cdm_grps_no_data, 1, 2}}) {
    for (const int value : {INT_MIN, range.least - 1, range.least, range.most, range.most + 1, INT_MAX}) {
      const std::string_view expected = value == range.least || value == range.most ? "none" : range.name;
      const auto set = [&](Pdu& pdu) { pdu.*range.field = value; };
      EXPECT_EQ(pusch_field(set), expected) << value;
      EXPECT_EQ(pdsch_field(set), expected) << value;
    }
  }
}

TEST(Validator, NamesWhatDoesNotFitInEitherChannel) {
  using Case = std::pair<std::string_view, std::function<void(Pdu&)>>;
  const std::vector<Case> cases = {
      {"slot", [](Pdu& pdu) { std::tie(pdu.subcarrier_spacing, pdu.slot) = std::pair(0, 10); }},
      {"tb_size", [](Pdu& pdu) { pdu.tb_size = 0; }},
      {"tb_size", [](Pdu& pdu) { pdu.tb_size = INT_MAX; }},
      {"tb_size", [](Pdu& pdu) { pdu.tb_size = 500; }},
      {"ldpc_base_graph", [](Pdu& pdu) { pdu.ldpc_base_graph = BaseGraph{3}; }},
      {"tb_size_lbrm_bytes", [](Pdu& pdu) { pdu.tb_size_lbrm_bytes = 200; }},
      {"qam_mod_order", [](Pdu& pdu) { pdu.qam_mod_order = 3; }},
      {"start_symbol_index", [](Pdu& pdu) { pdu.start_symbol_index = -1; }},
      {"nr_of_symbols", [](Pdu& pdu) { pdu.start_symbol_index = 1; }},
      {"nr_of_symbols", [](Pdu& pdu) { std::tie(pdu.nr_of_symbols, pdu.dmrs_symb_pos) = std::pair(1, 1U); }},
      {"dmrs_symb_pos", [](Pdu& pdu) { pdu.nr_of_symbols = 11; }},
      {"dmrs_symb_pos", [](Pdu& pdu) { pdu.dmrs_symb_pos = 0; }},
      {"dmrs_symb_pos", [](Pdu& pdu) { pdu.dmrs_symb_pos = 0x155; }},
      {"num_dmrs_cdm_grps_no_data",
       [](Pdu& pdu) { std::tie(pdu.nr_of_layers, pdu.num_dmrs_cdm_grps_no_data) = std::pair(3, 1); }}};
  for (const auto& [field, change] : cases) {
    EXPECT_EQ(pusch_field(change), field);
    EXPECT_EQ(pdsch_field(change), field);
  }
}

TEST(Validator, NamesWhatAPuschCannotHave) {
  const auto layers = [](PuschPdu& pdu) { pdu.nr_of_layers = 2; };
  EXPECT_EQ(pusch_field(layers, 1), "nr_of_layers");
  EXPECT_EQ(pusch_field(layers, 3), "antennas");
  EXPECT_EQ(pusch_field(layers, 4, {.antennas = 2}), "antennas");
  EXPECT_EQ(pusch_field(layers, 2, {.layers = 1}), "nr_of_layers");
  EXPECT_EQ(pusch_field([](PuschPdu& pdu) { pdu.rb_start = INT_MAX; }), "rb_start");
  EXPECT_EQ(pusch_field([](PuschPdu& pdu) { pdu.rb_size = 226; }), "rb_size");
  EXPECT_EQ(pusch_field([](PuschPdu& pdu) { pdu.rb_size = 225; }), "none");

  const auto transformed = [](int prbs, int count) {
    return [=](PuschPdu& pdu) {
      std::tie(pdu.transform_precoding, pdu.rb_size, pdu.nr_of_layers) = std::tuple(true, prbs, count);
    };
  };
  EXPECT_EQ(pusch_field(transformed(10, 1)), "none");
  EXPECT_EQ(pusch_field(transformed(10, 1), 1, {.transform_precoding = false}), "transform_precoding");
  EXPECT_EQ(pusch_field(transformed(14, 1)), "rb_size");
  EXPECT_EQ(pusch_field(transformed(10, 2)), "nr_of_layers");
}

TEST(Validator, UciMustFitAndLeaveRoomForTheBlock) {
  constexpr int kSymbol = 480;
  const std::vector<std::pair<std::string_view, PuschUci>> cases = {
      {"none", {0, 0, 8, 40, 0}},
      {"none", {3, 10 * kSymbol, 0, kSymbol, kSymbol - 4}},
      {"tb_size", {3, 10 * kSymbol, 0, kSymbol, kSymbol}},
      {"harq_ack_bit_length", {-1, 4, 4, 0, 0}},
      {"g_ack", {3, 10 * kSymbol + 4, 0, 0, 0}},
      {"g_ack", {1, 0, 4, 0, 0}},
      {"g_ack_reserved", {2, 8, 4, 0, 0}},
      {"g_ack_reserved", {3, 8, 8, 0, 0}},
      {"g_csi1", {0, 0, 0, 6, 0}},
      {"g_csi1", {1, 4, 10 * kSymbol, 2 * kSymbol + 4, 0}},
      {"g_csi2", {0, 0, 0, 4, INT_MAX - 3}}};
  for (const auto& [field, uci] : cases)
    EXPECT_EQ(pusch_field([own = uci](PuschPdu& pdu) { pdu.uci = own; }), field);
}

TEST(Validator, NamesWhatAPdschCannotHave) {
  EXPECT_EQ(pdsch_field([](PdschPdu& pdu) { pdu.rb_bitmap = {}; }), "rb_bitmap");
  EXPECT_EQ(pdsch_field([](PdschPdu& pdu) { pdu.ref_point_crb = 51; }), "ref_point_crb");
  EXPECT_EQ(pdsch_field([](PdschPdu& pdu) { pdu.dmrs_ports[0] = 4; }), "dmrs_ports");
  EXPECT_EQ(
      pdsch_field([](PdschPdu& pdu) { std::tie(pdu.nr_of_layers, pdu.dmrs_ports[1]) = std::pair(2, 0); }),
      "dmrs_ports");
  const auto reserving = [](const ReservedPattern& pattern) {
    return pdsch_field([&](PdschPdu& pdu) { pdu.reserved.push_back(pattern); });
  };
  EXPECT_EQ(reserving({{59, 1}, 1U << 2, 1}), "reserved");
  EXPECT_EQ(reserving({{60, 1}, 1U << 2, 1}), "none");
  EXPECT_EQ(reserving({{59, 1}, 1U << 2, 2}), "none");
  EXPECT_EQ(reserving({{0, 1}, 1U << 14, 1}), "reserved");
  EXPECT_EQ(reserving({{0, 275}, 0x37FB, kEverySubcarrier}), "tb_size");
}

TEST(Validator, ARetransmissionKeepsItsBlocksCode) {
  const auto field = [](const std::function<void(PuschPdu&)>& change) {
    PuschPdu later = good_pusch();
    change(later);
    return field_of(find_retransmission_fault(good_pusch(), later));
  };
  EXPECT_EQ(field([](PuschPdu& pdu) { std::tie(pdu.rb_size, pdu.qam_mod_order) = std::pair(3, 8); }), "none");
  EXPECT_EQ(field([](PuschPdu& pdu) { pdu.tb_size = 438; }), "tb_size");
  EXPECT_EQ(field([](PuschPdu& pdu) { pdu.ldpc_base_graph = BaseGraph::k1; }), "ldpc_base_graph");
  EXPECT_EQ(field([](PuschPdu& pdu) { pdu.tb_size_lbrm_bytes = 500; }), "tb_size_lbrm_bytes");
}

}  // namespace
}  // namespace ranpool::nr
