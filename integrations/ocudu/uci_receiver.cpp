#include "uci_receiver.h"

#include <algorithm>

namespace ranpool::connector {

UciReceiver::UciReceiver(const ocudu::upper_phy_factory_configuration& config)
    : decoder_(ocudu::create_uci_decoder_factory_generic(
                   ocudu::create_short_block_detector_factory_sw(), ocudu::create_polar_factory_sw(),
                   ocudu::create_crc_calculator_factory_sw(config.crc_calculator_type))
                   ->create()) {}

ocudu::pusch_processor_result_control UciReceiver::receive(const du::Cell& cell, const Grant& grant,
                                                           const du::PuschPdu& pdu,
                                                           const du::WriteRow& write) {
  const du::UciBits& bits = reader_.read(cell, pdu, write);
  ocudu::pusch_processor_result_control result;
  result.context = grant.context;
  result.harq_ack = decode(bits.harq_ack, grant.uci.nof_harq_ack, grant.mcs_descr.modulation);
  result.csi_part1 = decode(bits.csi_part1, grant.uci.nof_csi_part1, grant.mcs_descr.modulation);
  result.csi_part2.clear();
  if (bits.fault.empty()) {
    result.csi.set_sinr_dB(ocudu::channel_state_information::sinr_type::channel_estimator, bits.sinr_db);
    result.csi.set_time_alignment(ocudu::phy_time_unit::from_seconds(bits.timing_offset_ns * 1e-9));
  }
  return result;
}

ocudu::pusch_uci_field UciReceiver::decode(const std::vector<std::int8_t>& soft, unsigned length,
                                           ocudu::modulation_scheme modulation) {
  if (length == 0) return {{}, ocudu::uci_status::unknown};
  std::vector<std::uint8_t> message(length);
  ocudu::uci_status status = ocudu::uci_status::invalid;
  // A polar code's zeros would pass their CRC.
  if (std::any_of(soft.begin(), soft.end(), [](int bit) { return bit != 0; })) {
    constexpr int kMost = ocudu::log_likelihood_ratio::max().to_int();
    std::vector<ocudu::log_likelihood_ratio> llrs(soft.size());
    std::transform(soft.begin(), soft.end(), llrs.begin(),
                   [&](int bit) { return std::clamp(bit, -kMost, +kMost); });
    status = decoder_->decode(message, llrs, {modulation});
  }
  return {ocudu::uci_payload_type(message.begin(), message.end()), status};
}

}  // namespace ranpool::connector
