#include "pdus.h"

#include <algorithm>
#include <cmath>

#include <ocudu/ran/pusch/ulsch_info.h>

namespace ranpool::connector {
namespace {

using PseudoRandomDmrs = ocudu::pusch_processor::dmrs_configuration;
using LowPaprDmrs = ocudu::pusch_processor::dmrs_transform_precoding_configuration;

std::bitset<du::kMaxPrbs> bitmap_of(const ocudu::crb_bitmap& crbs) {
  std::bitset<du::kMaxPrbs> bitmap;
  for (std::size_t crb = 0; crb < crbs.size(); ++crb) bitmap[crb] = crbs.test(crb);
  return bitmap;
}

template <typename Mask>
unsigned bits_of(const Mask& mask) {
  unsigned bits = 0;
  for (std::size_t bit = 0; bit < mask.size(); ++bit) bits |= unsigned{mask.test(bit)} << bit;
  return bits;
}

/// OCUDU gives a power as so many dB below that of the SSS.
float amplitude_of(float db_below) { return std::pow(10.0F, -db_below / 20); }

bool is_interleaved(const Pdsch& pdsch) {
  if (pdsch.freq_alloc.is_contiguous()) return false;
  const auto crbs = pdsch.freq_alloc.get_crb_indices(pdsch.bwp_start_rb, pdsch.bwp_size_rb);
  return !std::is_sorted(crbs.begin(), crbs.end());
}

du::Uci coded_uci(const du::PuschPdu& pdu, const Allocation& allocation, const Grant& grant) {
  ocudu::ulsch_configuration ulsch{};
  ulsch.tbs = ocudu::units::bits(8 * pdu.tb_size);
  ulsch.mcs_descr = grant.mcs_descr;
  ulsch.nof_layers = pdu.nr_of_layers;
  ulsch.nof_rb = pdu.rb_size;
  ulsch.start_symbol_index = pdu.start_symbol_index;
  ulsch.nof_symbols = pdu.nr_of_symbols;
  ulsch.dmrs_type = ocudu::dmrs_config_type::type1;
  ulsch.dmrs_symbol_mask = allocation.dmrs_symbol_mask;
  ulsch.nof_cdm_groups_without_data = pdu.num_dmrs_cdm_grps_no_data;
  ulsch.alpha_scaling = grant.uci.alpha_scaling;
  ulsch.nof_harq_ack_bits = ocudu::units::bits(grant.uci.nof_harq_ack);
  ulsch.beta_offset_harq_ack = grant.uci.beta_offset_harq_ack;
  ulsch.nof_csi_part1_bits = ocudu::units::bits(grant.uci.nof_csi_part1);
  ulsch.beta_offset_csi_part1 = grant.uci.beta_offset_csi_part1;
  const ocudu::ulsch_information sizes = ocudu::get_ulsch_information(ulsch);

  du::Uci uci;
  uci.harq_ack_bit_length = grant.uci.nof_harq_ack;
  uci.g_ack = sizes.nof_harq_ack_bits.value();
  uci.g_ack_reserved = sizes.nof_harq_ack_rvd.value();
  uci.g_csi1 = sizes.nof_csi_part1_bits.value();
  return uci;
}

}  // namespace

const char* lacking_for(const Allocation& allocation, const Grant& grant) {
  const auto* dmrs = std::get_if<PseudoRandomDmrs>(&allocation.dmrs);
  if (dmrs != nullptr && dmrs->dmrs != ocudu::dmrs_config_type::type1) return "DM-RS of type 2";
  if (allocation.cp != ocudu::cyclic_prefix::NORMAL) return "the extended prefix";
  if (allocation.slot_offset != 0) return "a satellite cell's slot offset";
  if (!allocation.freq_alloc.is_contiguous()) return "scattered PRBs";
  if (grant.context.n_rapid) return "two-step random access";
  // Its size is known only once part 1 is decoded, and the pool is told all sizes with the grant.
  if (!grant.uci.csi_part2_size.entries.empty()) return "CSI part 2";
  return nullptr;
}

const char* lacking_for(const Pdsch& pdsch) {
  if (pdsch.dmrs != ocudu::dmrs_config_type::type1) return "DM-RS of type 2";
  if (pdsch.cp != ocudu::cyclic_prefix::NORMAL) return "the extended prefix";
  if (pdsch.codewords.size() != 1) return "two codewords";
  if (pdsch.ptrs) return "PT-RS";
  if (is_interleaved(pdsch)) return "interleaved PRBs";
  if (pdsch.precoding_and_beamforming.get_nof_prg() != 1) return "precoding by subband";
  if (pdsch.precoding_and_beamforming.get_nof_beams() > du::kMaxPorts) return "more than four ports";
  return nullptr;
}

du::PuschPdu translate(const Allocation& allocation, const Grant& grant, int tb_size) {
  du::PuschPdu pdu;
  pdu.rnti = static_cast<int>(grant.context.rnti);
  pdu.harq_process_id = grant.context.harq_id;
  pdu.new_data = grant.codeword->new_data;
  pdu.data_scrambling_id = grant.n_id;
  pdu.tb_size = tb_size;
  pdu.ldpc_base_graph = grant.codeword->ldpc_base_graph == ocudu::ldpc_base_graph_type::BG1 ? 1 : 2;
  pdu.tb_size_lbrm_bytes = grant.tbs_lbrm.value();
  pdu.rv_index = grant.codeword->rv;
  pdu.qam_mod_order = ocudu::get_bits_per_symbol(grant.mcs_descr.modulation);
  pdu.nr_of_layers = grant.dmrs_ports.count();

  pdu.rb_start =
      allocation.freq_alloc.get_crb_mask(allocation.bwp_start_rb, allocation.bwp_size_rb).find_lowest();
  pdu.rb_size = allocation.freq_alloc.get_nof_rb();
  pdu.start_symbol_index = allocation.start_symbol_index;
  pdu.nr_of_symbols = allocation.nof_symbols;
  pdu.dmrs_symb_pos = bits_of(allocation.dmrs_symbol_mask);
  if (const auto* dmrs = std::get_if<PseudoRandomDmrs>(&allocation.dmrs)) {
    pdu.dmrs_scrambling_id = dmrs->scrambling_id;
    pdu.scid = dmrs->n_scid;
    pdu.num_dmrs_cdm_grps_no_data = dmrs->nof_cdm_groups_without_data;
  } else {
    pdu.transform_precoding = true;
    pdu.dmrs_scrambling_id = std::get<LowPaprDmrs>(allocation.dmrs).n_rs_id;
  }
  if (grant.uci.nof_harq_ack + grant.uci.nof_csi_part1 > 0) pdu.uci = coded_uci(pdu, allocation, grant);
  return pdu;
}

du::PdschPdu translate(const Pdsch& pdsch, int tb_size) {
  const auto& codeword = pdsch.codewords.front();
  const auto& precoding = pdsch.precoding_and_beamforming;
  du::PdschPdu pdu;
  pdu.rnti = static_cast<int>(pdsch.rnti);
  pdu.data_scrambling_id = pdsch.n_id;
  pdu.tb_size = tb_size;
  pdu.ldpc_base_graph = codeword.ldpc_base_graph == ocudu::ldpc_base_graph_type::BG1 ? 1 : 2;
  pdu.tb_size_lbrm_bytes = pdsch.tbs_lbrm.value();
  pdu.rv_index = codeword.rv;
  pdu.qam_mod_order = ocudu::get_bits_per_symbol(codeword.modulation);
  pdu.nr_of_layers = precoding.get_nof_layers();

  pdu.rb_bitmap = bitmap_of(pdsch.freq_alloc.get_crb_mask(pdsch.bwp_start_rb, pdsch.bwp_size_rb));
  pdu.start_symbol_index = pdsch.start_symbol_index;
  pdu.nr_of_symbols = pdsch.nof_symbols;
  for (const ocudu::re_pattern& pattern : pdsch.reserved.get_re_patterns()) {
    pdu.reserved.push_back({bitmap_of(pattern.crb_mask), bits_of(pattern.symbols), bits_of(pattern.re_mask)});
  }

  pdu.dmrs_symb_pos = bits_of(pdsch.dmrs_symbol_mask);
  pdu.dmrs_scrambling_id = pdsch.scrambling_id;
  pdu.scid = pdsch.n_scid;
  pdu.num_dmrs_cdm_grps_no_data = pdsch.nof_cdm_groups_without_data;
  pdu.ref_point_crb = pdsch.ref_point == Pdsch::PRB0 ? pdsch.bwp_start_rb : 0;
  int layers = 0;
  for (std::size_t port = 0; port < pdsch.dmrs_ports.size() && layers < du::kMaxLayers; ++port) {
    if (pdsch.dmrs_ports.test(port)) pdu.dmrs_ports[layers++] = port;
  }

  pdu.ports = precoding.get_nof_beams();
  for (int port = 0; port < pdu.ports; ++port) {
    for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
      pdu.weights[port][layer] = precoding.get_prg(0).mimo.get_coefficient(layer, port);
    }
  }
  pdu.data_amplitude = amplitude_of(pdsch.ratio_pdsch_data_to_sss_dB);
  pdu.dmrs_amplitude = amplitude_of(pdsch.ratio_pdsch_dmrs_to_sss_dB);
  return pdu;
}

}  // namespace ranpool::connector
