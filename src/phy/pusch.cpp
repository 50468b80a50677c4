#include "phy/pusch.h"

#include <algorithm>

namespace ranpool::phy {
namespace {

struct ShortBlock {
  int bytes = 0;
  nr::BaseGraph graph = nr::BaseGraph::k1;
};

ShortBlock work_out(int prbs, const nr::Mcs& mcs) {
  const int bits = nr::transport_block_size(mcs, prbs);
  return {bits / 8, nr::choose_graph(bits, mcs.rate)};
}

/// Most blocks are small, and their table stays in the cache. A wide block's row would be far away.
ShortBlock short_block(int prbs, int mcs, int layers) {
  constexpr int kTabledPrbs = 4;
  static const auto kBlocks = [] {
    std::array<ShortBlock, kTabledPrbs * nr::kMcsTable.size()> blocks;
    for (int at = 0; at < std::ssize(blocks); ++at)
      blocks[at] = work_out(at % kTabledPrbs + 1, nr::kMcsTable[at / kTabledPrbs]);
    return blocks;
  }();
  prbs *= layers;
  return prbs <= kTabledPrbs ? kBlocks[mcs * kTabledPrbs + prbs - 1] : work_out(prbs, nr::kMcsTable[mcs]);
}

/// By the bits that a resource element of one layer carries, among the rows of the PDU's modulation.
std::uint8_t nearest_mcs(const nr::PuschPdu& pdu) {
  // In floating point, since the fields are not checked yet.
  const double per_prb =
      1.0 * pdu.nr_of_symbols * nr::kSubcarriersPerPrb -
      1.0 * std::popcount(pdu.dmrs_symb_pos) * pdu.num_dmrs_cdm_grps_no_data * nr::kPilotsPerPrb;
  const double coded_bits = per_prb * pdu.rb_size * pdu.nr_of_layers * pdu.qam_mod_order - pdu.uci.g_ack -
                            pdu.uci.g_csi1 - pdu.uci.g_csi2;
  const double rate = std::min(8.0 * pdu.tb_size / std::max(coded_bits, 1.0), 1.0) * 1024;
  const auto* row = std::ranges::find(nr::kMcsTable, pdu.qam_mod_order, &nr::Mcs::qm);
  if (row == nr::kMcsTable.end()) return 0;
  while (row + 1 != nr::kMcsTable.end() && row[1].qm == row[0].qm && 2 * rate > row[0].rate + row[1].rate)
    ++row;
  return static_cast<std::uint8_t>(row - nr::kMcsTable.begin());
}

Pusch placed(const UplinkCarrier& carrier, Slot slot, UserId user, int transmission, int mcs,
             const nr::PuschPdu& pdu) {
  Pusch pusch{
      slot,
      carrier.id,
      user,
      static_cast<std::uint8_t>(transmission),
      static_cast<std::uint8_t>(mcs),
      static_cast<std::uint8_t>(carrier.antennas),
      static_cast<std::uint8_t>(carrier.form == SampleForm::kLayers ? pdu.nr_of_layers : carrier.antennas),
      carrier.form,
      pdu};
  const auto tick = static_cast<int>((slot % kSlotsPerFrame + kSlotsPerFrame) % kSlotsPerFrame);
  pusch.pdu.subcarrier_spacing = carrier.subcarrier_spacing;
  pusch.pdu.slot = carrier.subcarrier_spacing == 0 ? tick / 2 : tick;
  return pusch;
}

}  // namespace

Pusch make_pusch(const UplinkCarrier& carrier, Slot slot, UserId user, const ShortPusch& form) {
  constexpr unsigned kRntis = 65519;
  constexpr unsigned kCellIdentities = 1008;
  const ShortBlock block = short_block(form.rb_size, form.mcs, form.layers);
  Pusch pusch = placed(carrier, slot, user, form.transmission, form.mcs, {});
  if (pusch.is_equalised()) pusch.streams = static_cast<std::uint8_t>(form.layers);
  nr::PuschPdu& pdu = pusch.pdu;
  pdu.rnti = static_cast<int>(1 + user % kRntis);
  pdu.data_scrambling_id = pdu.dmrs_scrambling_id = static_cast<int>(carrier.id % kCellIdentities);
  pdu.tb_size = block.bytes;
  pdu.ldpc_base_graph = block.graph;
  pdu.rv_index = kRedundancyVersions[form.transmission % kMaxTransmissions];
  pdu.qam_mod_order = nr::kMcsTable[form.mcs].qm;
  pdu.nr_of_layers = form.layers;
  pdu.rb_start = form.rb_start;
  pdu.rb_size = form.rb_size;
  return pusch;
}

Pusch make_pusch(const UplinkCarrier& carrier, Slot slot, UserId user, const nr::PuschPdu& pdu,
                 int transmission) {
  return placed(carrier, slot, user, transmission, nearest_mcs(pdu), pdu);
}

std::size_t short_block_bytes(int prbs, int mcs, int layers) { return short_block(prbs, mcs, layers).bytes; }

}  // namespace ranpool::phy
