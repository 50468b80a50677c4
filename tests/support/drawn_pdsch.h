#pragma once

#include <algorithm>

#include "base/random.h"
#include "nr/modulation/validator.h"

namespace ranpool::nr {

/// Most are valid.
inline PdschPdu draw_pdu(Random& random, int most_prbs) {
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  const auto draw_prbs = [&](int most) {
    RbBitmap prbs;
    for (int runs = 1 + below(2) * below(5); runs > 0; --runs) {
      const int count = 1 + below(most);
      prbs.add(below(kMaxGridPrbs + 1 - count), count);
    }
    return prbs;
  };
  PdschPdu pdu;
  pdu.slot = below(20);
  pdu.rnti = below(65536);
  pdu.data_scrambling_id = below(1024);
  pdu.dmrs_scrambling_id = below(65536);
  pdu.scid = below(2);
  pdu.rv_index = below(4);
  pdu.qam_mod_order = 2 + 2 * below(4);
  pdu.num_dmrs_cdm_grps_no_data = 1 + below(2);
  pdu.nr_of_layers = 1 + below(2 * pdu.num_dmrs_cdm_grps_no_data);
  std::shuffle(pdu.dmrs_ports.begin(), pdu.dmrs_ports.begin() + 2 * pdu.num_dmrs_cdm_grps_no_data, random);
  pdu.nr_of_symbols = 2 + below(13);
  pdu.start_symbol_index = below(15 - pdu.nr_of_symbols);
  pdu.dmrs_symb_pos = 0;
  for (int pilots = below(4); pilots >= 0; --pilots)
    pdu.dmrs_symb_pos |= 1U << (pdu.start_symbol_index + below(pdu.nr_of_symbols));
  pdu.rb_bitmap = draw_prbs(most_prbs);
  pdu.ref_point_crb = below(2) * below(pdu.rb_bitmap.first() + 1);
  for (int patterns = below(2) * below(4); patterns > 0; --patterns) {
    SymbolMask symbols = below(1 << kGridSymbols);
    symbols &= below(1 << kGridSymbols);
    const SubcarrierMask subcarriers = below(4) == 0 ? kEverySubcarrier : below(1 << kSubcarriersPerPrb);
    const bool beside_pilots = below(2) == 0;
    pdu.reserved.push_back({draw_prbs(kMaxGridPrbs), beside_pilots ? symbols : symbols & ~pdu.dmrs_symb_pos,
                            beside_pilots ? subcarriers & cdm_group_subcarriers(1) : subcarriers});
  }
  const double rate = 30 + below(920);
  const int bits = transport_block_size({pdu.qam_mod_order, rate}, pdu.elements() * pdu.nr_of_layers, 1);
  pdu.tb_size = bits / 8;
  pdu.ldpc_base_graph = choose_graph(bits, rate);
  pdu.tb_size_lbrm_bytes = below(2) * pdu.tb_size * (70 + below(200)) / 100;
  return pdu;
}

/// One that is valid, and lies within so many PRBs.
inline PdschPdu draw_valid_pdu(Random& random, int most_prbs, int carrier_prbs) {
  for (;;) {
    PdschPdu pdu = draw_pdu(random, most_prbs);
    if (!find_fault(pdu) && pdu.rb_bitmap.end() <= carrier_prbs) return pdu;
  }
}

inline Precoding draw_precoding(Random& random, int layers) {
  const auto below = [&](double limit) { return static_cast<float>(limit * random.uniform()); };
  Precoding precoding{.ports = layers + static_cast<int>(random() % (kMaxPorts + 1 - layers)),
                      .data_amplitude = 0.5F + below(0.5),
                      .dmrs_amplitude = 1 + below(0.5)};
  for (auto& port : precoding.weights) {
    for (Complex& weight : port) weight = std::polar(0.5F, below(7));
  }
  return precoding;
}

}  // namespace ranpool::nr
