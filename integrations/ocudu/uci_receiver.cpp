#include "uci_receiver.h"

#include <array>
#include <cmath>

#include <ocudu/phy/support/resource_grid_reader.h>
#include <ocudu/phy/upper/channel_processors/pusch/pusch_codeword_buffer.h>

namespace ranpool::connector {
namespace {

ocudu::ulsch_demultiplex::configuration layout_of(const Allocation& allocation, const Grant& grant,
                                                  const du::PuschPdu& pdu) {
  ocudu::ulsch_demultiplex::configuration layout{};
  layout.nof_harq_ack_bits = pdu.uci.harq_ack_bit_length;
  layout.nof_enc_harq_ack_bits = pdu.uci.g_ack;
  layout.nof_harq_ack_rvd = pdu.uci.g_ack_reserved;
  layout.nof_csi_part1_bits = grant.uci.nof_csi_part1;
  layout.nof_enc_csi_part1_bits = pdu.uci.g_csi1;
  layout.modulation = grant.mcs_descr.modulation;
  layout.nof_layers = pdu.nr_of_layers;
  layout.nof_prb = pdu.rb_size;
  layout.start_symbol_index = pdu.start_symbol_index;
  layout.nof_symbols = pdu.nr_of_symbols;
  layout.dmrs = ocudu::dmrs_config_type::type1;
  layout.dmrs_symbol_mask = allocation.dmrs_symbol_mask;
  layout.nof_cdm_groups_without_data = pdu.num_dmrs_cdm_grps_no_data;
  return layout;
}

}  // namespace

ocudu::span<UciReceiver::Llr> UciReceiver::SoftBits::get_next_block_view(unsigned size) {
  view.resize(size);
  return view;
}

void UciReceiver::SoftBits::on_new_softbits(ocudu::span<const Llr> more) {
  if (is_wanted) bits.insert(bits.end(), more.begin(), more.end());
}

UciReceiver::UciReceiver(const ocudu::upper_phy_factory_configuration& config)
    : gains_(config.ul_bw_rb * du::kSubcarriersPerPrb, config.nof_rx_ports, config.pusch_max_nof_layers) {
  const auto dfts = ocudu::create_dft_processor_factory(config.dft_processor_type);
  const auto scramblers = ocudu::create_pseudo_random_generator_sw_factory();
  const auto port_estimators = ocudu::create_port_channel_estimator_factory_sw(
      ocudu::create_time_alignment_estimator_dft_factory(dfts));
  // The MCS follows the pool's receiver, which allows for a frequency offset, whatever OCUDU's own would do.
  const auto estimators = ocudu::create_dmrs_pusch_estimator_factory_sw(
      scramblers, ocudu::create_low_papr_sequence_generator_sw_factory(), port_estimators, this_thread_,
      config.nof_rx_ports, ocudu::port_channel_estimator_fd_smoothing_strategy::filter,
      ocudu::port_channel_estimator_td_interpolation_strategy::interpolate, /*compensate_cfo=*/true);
  const auto decoders = ocudu::create_uci_decoder_factory_generic(
      ocudu::create_short_block_detector_factory_sw(), ocudu::create_polar_factory_sw(),
      ocudu::create_crc_calculator_factory_sw(config.crc_calculator_type));
  estimator_ = estimators->create();
  equalizer_ = ocudu::create_channel_equalizer_generic_factory(ocudu::channel_equalizer_algorithm_type::mmse)
                   ->create();
  transform_ = ocudu::create_dft_transform_precoder_factory(dfts, config.ul_bw_rb)->create();
  demapper_ = ocudu::create_demodulation_mapper_factory()->create();
  scrambler_ = scramblers->create();
  demultiplexer_ = ocudu::create_ulsch_demultiplex_factory_sw()->create();
  decoder_ = decoders->create();
  data_.is_wanted = false;
}

ocudu::pusch_processor_result_control UciReceiver::receive(const ocudu::resource_grid_reader& grid,
                                                           const Allocation& allocation, const Grant& grant,
                                                           const du::PuschPdu& pdu) {
  estimate(grid, allocation, pdu);
  ack_.bits.clear();
  csi_.bits.clear();
  ocudu::pusch_codeword_buffer& codeword =
      demultiplexer_->demultiplex(data_, ack_, csi_, layout_of(allocation, grant, pdu));
  scrambler_->init((pdu.rnti << 15) + pdu.data_scrambling_id);

  // CSI fills symbols from the first, and ACKs from the one after the first pilots (TS 38.212 6.2.7).
  bool is_past_pilots = false;
  for (int symbol = pdu.start_symbol_index; symbol < pdu.start_symbol_index + pdu.nr_of_symbols; ++symbol) {
    const bool lacks_ack = static_cast<int>(ack_.bits.size()) < pdu.uci.g_ack;
    const bool lacks_csi = static_cast<int>(csi_.bits.size()) < pdu.uci.g_csi1;
    if (!lacks_ack && !lacks_csi) break;
    const bool has_pilots = (pdu.dmrs_symb_pos >> symbol & 1) != 0;
    is_past_pilots |= has_pilots;
    const int per_prb = du::kSubcarriersPerPrb - (has_pilots ? 6 * pdu.num_dmrs_cdm_grps_no_data : 0);
    if (per_prb == 0) continue;

    llrs_.assign(pdu.rb_size * per_prb * pdu.nr_of_layers * pdu.qam_mod_order, 0);
    sequence_.resize(llrs_.size());
    if (!has_pilots && (lacks_csi || is_past_pilots)) {
      demodulate(grid, allocation, grant, pdu, symbol);
      const auto start = scrambler_->get_state();
      scrambler_->apply_xor(llrs_, llrs_);
      // The demultiplexer needs the sequence too, for the placeholders in a field of one or two bits.
      scrambler_->init(start);
      scrambler_->generate(sequence_);
    } else {
      scrambler_->advance(llrs_.size());
    }
    codeword.on_new_block(llrs_, sequence_);
  }

  ocudu::pusch_processor_result_control result;
  result.context = grant.context;
  result.harq_ack = decode(ack_, grant.uci.nof_harq_ack, grant.mcs_descr.modulation);
  result.csi_part1 = decode(csi_, grant.uci.nof_csi_part1, grant.mcs_descr.modulation);
  result.csi_part2.clear();
  channel_->get_channel_state_information(result.csi);
  return result;
}

void UciReceiver::estimate(const ocudu::resource_grid_reader& grid, const Allocation& allocation,
                           const du::PuschPdu& pdu) {
  using Estimator = ocudu::dmrs_pusch_estimator;
  const unsigned identity = pdu.dmrs_scrambling_id;
  const unsigned layers = pdu.nr_of_layers;
  Estimator::configuration pilots;
  pilots.slot = allocation.slot;
  pilots.rx_ports.assign(allocation.rx_ports.begin(), allocation.rx_ports.end());
  pilots.rb_mask = allocation.freq_alloc.get_crb_mask(allocation.bwp_start_rb, allocation.bwp_size_rb);
  pilots.first_symbol = pdu.start_symbol_index;
  pilots.nof_symbols = pdu.nr_of_symbols;
  pilots.symbols_mask = allocation.dmrs_symbol_mask;
  pilots.scaling = std::sqrt(static_cast<float>(pdu.num_dmrs_cdm_grps_no_data));  // TS 38.214 table 6.2.2-1
  pilots.sequence_config = Estimator::pseudo_random_sequence_configuration{ocudu::dmrs_config_type::type1,
                                                                           layers, identity, pdu.scid != 0};
  if (pdu.transform_precoding) pilots.sequence_config = Estimator::low_papr_sequence_configuration{identity};
  estimator_->estimate(*this, grid, pilots);
}

void UciReceiver::demodulate(const ocudu::resource_grid_reader& grid, const Allocation& allocation,
                             const Grant& grant, const du::PuschPdu& pdu, int symbol) {
  const unsigned antennas = allocation.rx_ports.size();
  const unsigned width = pdu.rb_size * du::kSubcarriersPerPrb;
  const auto whole = ~ocudu::bounded_bitset<ocudu::MAX_NOF_SUBCARRIERS>(width);
  ocudu::modular_re_buffer_reader<ocudu::cbf16_t, ocudu::MAX_PORTS> received(antennas, width);
  std::array<float, ocudu::MAX_PORTS> noise{};
  gains_.resize(width, antennas, pdu.nr_of_layers);
  for (unsigned antenna = 0; antenna < antennas; ++antenna) {
    const auto row = grid.get_view(allocation.rx_ports[antenna], symbol);
    received.set_slice(antenna, row.subspan(pdu.rb_start * du::kSubcarriersPerPrb, width));
    noise[antenna] = channel_->get_noise_variance(antenna);
    for (int layer = 0; layer < pdu.nr_of_layers; ++layer) {
      channel_->get_symbol_ch_estimate(gains_.get_channel(antenna, layer), symbol, antenna, layer, whole);
    }
  }

  points_.resize(width * pdu.nr_of_layers);
  variances_.resize(points_.size());
  equalizer_->equalize(points_, variances_, received, gains_, {noise.data(), antennas}, 1);
  if (pdu.transform_precoding) {
    transform_->deprecode_ofdm_symbol(points_, points_);
    transform_->deprecode_ofdm_symbol_noise(variances_, variances_);
  }
  demapper_->demodulate_soft(llrs_, points_, variances_, grant.mcs_descr.modulation);
}

ocudu::pusch_uci_field UciReceiver::decode(const SoftBits& field, unsigned length,
                                           ocudu::modulation_scheme modulation) {
  if (length == 0) return {{}, ocudu::uci_status::unknown};
  std::vector<std::uint8_t> message(length);
  const ocudu::uci_status status = decoder_->decode(message, field.bits, {modulation});
  return {ocudu::uci_payload_type(message.begin(), message.end()), status};
}

}  // namespace ranpool::connector
