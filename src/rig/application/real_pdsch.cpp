#include "rig/application/real_pdsch.h"

#include <numbers>

namespace ranpool::rig {
namespace {

/// TBS_LBRM of a 100 MHz cell with four layers.
constexpr int kLbrmBytes = 159'749;
constexpr double kShareWithCsiRs = 0.15;

/// Columns of the four-point DFT, from `beam` on.
nr::Precoding codebook_entry(const nr::PdschPdu& pdu, int beam) {
  nr::Precoding precoding = phy::port_for_each_layer(nr::kMaxPorts);
  if (pdu.has_data_beside_pilots()) precoding.dmrs_amplitude = 1;
  const float gain = 1 / std::sqrt(static_cast<float>(nr::kMaxPorts * pdu.nr_of_layers));
  for (int port = 0; port < nr::kMaxPorts; ++port) {
    for (int layer = 0; layer < pdu.nr_of_layers; ++layer)
      precoding.weights[port][layer] =
          std::polar(gain, std::numbers::pi_v<float> / 2 * port * (beam + layer));
  }
  return precoding;
}

}  // namespace

void make_realistic(phy::Pdsch& pdsch, int mcs, Random random) {
  const auto below = [&](int limit) { return static_cast<int>(random() % limit); };
  nr::PdschPdu& pdu = pdsch.pdu;
  pdu.start_symbol_index = 1 + below(2);
  pdu.nr_of_symbols = nr::kGridSymbols - pdu.start_symbol_index;
  if (below(2) == 0) pdu.dmrs_symb_pos |= 1U << 7;
  if (pdu.nr_of_layers <= 2) pdu.num_dmrs_cdm_grps_no_data = 1 + below(2);
  pdu.rv_index = below(4);
  const int bits = nr::transport_block_size(nr::kMcsTable[mcs], pdu.rb_bitmap.count() * pdu.nr_of_layers,
                                            pdu.elements_per_prb());
  pdu.tb_size = bits / 8;
  pdu.ldpc_base_graph = nr::choose_graph(bits, nr::kMcsTable[mcs].rate);
  pdu.tb_size_lbrm_bytes = kLbrmBytes;
  // As for tracking: every fourth subcarrier of symbols 4 and 8.
  if (random.uniform() < kShareWithCsiRs)
    pdu.reserved.push_back({{0, nr::kMaxGridPrbs}, 1U << 4 | 1U << 8, 0x111U << below(4)});
  pdsch.precoding = codebook_entry(pdu, below(nr::kMaxPorts));
}

}  // namespace ranpool::rig
