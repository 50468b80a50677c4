#pragma once

#include <string>

#include "base/ids.h"
#include "protocol/carrier.h"
#include "support/any_shape_link.h"

/// The PUSCHs that real cells send, and carriers for them.
namespace ranpool::shapes {

enum : CarrierId { kLowBand, kOneAntenna, kFourAntennas };
inline constexpr std::array<protocol::Carrier, 3> kCarriers = {
    {{.prbs = 106, .scs_khz = 15, .antennas = 2, .ul_layers = 2},
     {.prbs = 51},
     {.prbs = 273, .antennas = 4, .ul_layers = 4}}};

struct Shape {
  std::string name;
  CarrierId carrier = 0;
  /// If there are several, the last has fewer coded bits than the block, and so have the others together.
  std::vector<nr::PuschPdu> transmissions;
};

using Change = std::function<void(nr::PuschPdu&)>;

inline Change symbols(int first, int count, const std::vector<int>& pilots) {
  return [=](nr::PuschPdu& pdu) {
    pdu.start_symbol_index = first;
    pdu.nr_of_symbols = count;
    pdu.dmrs_symb_pos = 0;
    for (const int symbol : pilots) pdu.dmrs_symb_pos |= 1U << symbol;
  };
}
template <typename Field, typename Owner>
Change set(Field Owner::*field, std::type_identity_t<Field> value) {
  return [=](nr::PuschPdu& pdu) { pdu.*field = value; };
}
inline Change layers(int count) { return set(&nr::Pdu::nr_of_layers, count); }
inline Change rv(int index) { return set(&nr::Pdu::rv_index, index); }
inline Change lbrm(int bytes) { return set(&nr::Pdu::tb_size_lbrm_bytes, bytes); }
inline Change from_prb(int first) { return set(&nr::PuschPdu::rb_start, first); }
inline Change uci(const nr::PuschUci& sizes) { return set(&nr::PuschPdu::uci, sizes); }
inline Change dft() { return set(&nr::PuschPdu::transform_precoding, true); }
inline Change data_beside_pilots() { return set(&nr::Pdu::num_dmrs_cdm_grps_no_data, 1); }

inline nr::PuschPdu pdu(int prbs, nr::Mcs mcs, const std::vector<Change>& changes = {}) {
  return pusch_of(prbs, mcs, [&](nr::PuschPdu& own) {
    own.rb_start = 0;
    for (const Change& change : changes) change(own);
  });
}

/// The block of `sized`, in these transmissions.
inline std::vector<nr::PuschPdu> harq(const nr::PuschPdu& sized, std::vector<nr::PuschPdu> transmissions) {
  for (nr::PuschPdu& one : transmissions) {
    one.tb_size = sized.tb_size;
    one.ldpc_base_graph = sized.ldpc_base_graph;
    one.tb_size_lbrm_bytes = sized.tb_size_lbrm_bytes;
  }
  return transmissions;
}

inline std::vector<Shape> standard_shapes() {
  constexpr nr::Mcs kQpsk{2, 449};
  constexpr nr::Mcs kQam16{4, 553};
  constexpr nr::Mcs kQam64{6, 666};
  constexpr nr::Mcs kQam256{8, 754};
  const Change three_pilots = symbols(0, 14, {2, 7, 11});
  return {
      {"Msg3", kLowBand, {pdu(3, {2, 120}, {three_pilots, from_prb(8)})}},
      {"the 64QAM table's top, with LBRM", kLowBand, {pdu(52, {6, 948}, {three_pilots, lbrm(7172)})}},
      {"two layers at 15 kHz", kLowBand, {pdu(106, kQam64, {layers(2)})}},
      {"an ACK that punctures", kLowBand, {pdu(10, kQam16, {three_pilots, uci({1, 24, 48, 0, 0})})}},
      {"DFT-s-OFDM on one PRB", kLowBand, {pdu(1, kQpsk, {dft(), from_prb(105)})}},
      {"13 symbols", kOneAntenna, {pdu(51, kQam256, {symbols(0, 13, {2, 11})})}},
      {"12 symbols, four with DM-RS", kOneAntenna, {pdu(20, kQam64, {symbols(0, 12, {2, 5, 8, 11})})}},
      {"mapping type B", kOneAntenna, {pdu(24, kQam16, {symbols(10, 4, {10}), set(&nr::Pdu::scid, 1)})}},
      {"data beside the pilots", kOneAntenna, {pdu(16, kQam16, {data_beside_pilots()})}},
      {"ACK and both parts of CSI", kOneAntenna, {pdu(30, kQam64, {uci({7, 180, 0, 600, 300})})}},
      {"DFT-s-OFDM with UCI", kFourAntennas, {pdu(45, kQam16, {dft(), uci({2, 40, 40, 200, 0})})}},
      {"more PRBs than a header counts",
       kFourAntennas,
       {pdu(260, kQpsk, {symbols(4, 7, {4, 8}), from_prb(13)})}},
      {"two layers beside their pilots",
       kFourAntennas,
       {pdu(40, kQam256, {layers(2), data_beside_pilots()})}},
      {"three layers with UCI", kFourAntennas, {pdu(25, kQam16, {layers(3), uci({4, 120, 0, 240, 0})})}},
      {"the largest", kFourAntennas, {pdu(273, {8, 948}, {layers(4), lbrm(159'749)})}},
      {"moved, at another modulation", kLowBand,
       harq(pdu(20, kQam16), {pdu(9, kQam16, {three_pilots}),
                              pdu(19, kQpsk, {rv(2), from_prb(60), uci({3, 60, 0, 100, 0})})})},
      {"version 0 last", kOneAntenna,
       harq(pdu(20, kQam16), {pdu(9, kQam16, {rv(2), from_prb(30)}), pdu(13, kQam64, {symbols(0, 7, {2})})})},
      {"four transmissions", kOneAntenna,
       harq(pdu(40, kQpsk), {pdu(3, kQpsk, {rv(3)}), pdu(4, kQpsk, {rv(2), from_prb(9)}),
                             pdu(8, kQpsk, {rv(1), dft()}), pdu(16, kQpsk)})},
      {"four layers and then two, with LBRM", kFourAntennas,
       harq(pdu(100, kQam64, {layers(4), lbrm(40'000)}),
            {pdu(60, kQam64, {layers(4)}), pdu(120, kQam64, {layers(2), rv(2), from_prb(150)})})}};
}

}  // namespace ranpool::shapes
