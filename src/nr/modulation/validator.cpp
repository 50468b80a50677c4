#include "nr/modulation/validator.h"

#include "nr/coding/circular_buffer.h"
#include "nr/modulation/transform_precoding.h"
#include "nr/modulation/uci.h"

namespace ranpool::nr {
namespace {

using Fault = std::optional<PduFault>;

constexpr int kMaxBlockBytes = kMaxTransportBlockBits / 8;

constexpr bool outside(int value, int least, int most) { return value < least || value > most; }

Fault identity_fault(const Pdu& pdu) {
  if (outside(pdu.subcarrier_spacing, 0, 1))
    return PduFault{"subcarrier_spacing", "must be 0 for 15 kHz or 1 for 30 kHz"};
  if (outside(pdu.slot, 0, (10 << pdu.subcarrier_spacing) - 1))
    return PduFault{"slot", "must be 0 to 9 at 15 kHz, and 0 to 19 at 30 kHz"};
  if (outside(pdu.rnti, 0, 65535)) return PduFault{"rnti", "must be 0 to 65535"};
  if (outside(pdu.data_scrambling_id, 0, 1023)) return PduFault{"data_scrambling_id", "must be 0 to 1023"};
  if (outside(pdu.dmrs_scrambling_id, 0, 65535)) return PduFault{"dmrs_scrambling_id", "must be 0 to 65535"};
  if (outside(pdu.scid, 0, 1)) return PduFault{"scid", "must be 0 or 1"};
  return {};
}

Fault codeword_fault(const Pdu& pdu) {
  if (outside(pdu.tb_size, 1, kMaxBlockBytes)) return PduFault{"tb_size", "must be 1 to 262144 bytes"};
  if (pdu.ldpc_base_graph != BaseGraph::k1 && pdu.ldpc_base_graph != BaseGraph::k2)
    return PduFault{"ldpc_base_graph", "must be 1 or 2"};
  if (!splits_evenly(pdu.tb_size, pdu.ldpc_base_graph))
    return PduFault{"tb_size", "must split into equal code blocks of whole bytes, as TS 38.214's sizes do"};
  if (outside(pdu.tb_size_lbrm_bytes, 0, 1 << 24))
    return PduFault{"tb_size_lbrm_bytes", "must be 0 for a full buffer, or up to 16777216"};
  if (outside(pdu.rv_index, 0, 3)) return PduFault{"rv_index", "must be 0 to 3"};
  if (outside(pdu.qam_mod_order, 2, 8) || pdu.qam_mod_order % 2 != 0)
    return PduFault{"qam_mod_order", "must be 2, 4, 6 or 8"};
  if (outside(pdu.nr_of_layers, 1, kMaxLayers)) return PduFault{"nr_of_layers", "must be 1 to 4"};
  return {};
}

Fault symbols_fault(const Pdu& pdu) {
  if (outside(pdu.start_symbol_index, 0, kGridSymbols - 1))
    return PduFault{"start_symbol_index", "must be 0 to 13"};
  if (outside(pdu.nr_of_symbols, 1, kGridSymbols - pdu.start_symbol_index))
    return PduFault{"nr_of_symbols", "must be at least 1, and end within the slot's 14"};
  if (outside(std::popcount(pdu.dmrs_symb_pos), 1, kMaxPilotSymbols) ||
      (pdu.dmrs_symb_pos & ~pdu.symbols()) != 0) {
    return PduFault{"dmrs_symb_pos", "must name 1 to 4 of the allocated symbols"};
  }
  if (outside(pdu.num_dmrs_cdm_grps_no_data, 1, 2))
    return PduFault{"num_dmrs_cdm_grps_no_data", "must be 1 or 2"};
  if (pdu.nr_of_layers > 2 && pdu.has_data_beside_pilots())
    return PduFault{"num_dmrs_cdm_grps_no_data", "must be 2 with more than two layers"};
  if (pdu.data_symbols() == 0) return PduFault{"nr_of_symbols", "must leave room for data beside the DM-RS"};
  return {};
}

Fault shared_fault(const Pdu& pdu) {
  if (const Fault fault = identity_fault(pdu)) return fault;
  if (const Fault fault = codeword_fault(pdu)) return fault;
  return symbols_fault(pdu);
}

/// `elements` are left for the block.
template <class ChannelPdu>
Fault rate_matching_fault(const ChannelPdu& pdu, int elements) {
  if (elements < count_code_blocks(pdu.tb_size, pdu.ldpc_base_graph))
    return PduFault{"tb_size", "must have no more code blocks than there are resource elements for data"};
  const Code code = make_format(pdu).code;
  const bool no_buffer = pdu.tb_size_lbrm_bytes != 0 &&
                         12 * pdu.tb_size_lbrm_bytes < count_code_blocks(pdu.tb_size, pdu.ldpc_base_graph);
  if (no_buffer || CircularBuffer(code).end() < code.message_bits)
    return PduFault{"tb_size_lbrm_bytes", "must leave a buffer that holds each code block's message"};
  return {};
}

Fault transform_precoding_fault(const PuschPdu& pdu, const PuschCapability& capability) {
  if (!capability.transform_precoding)
    return PduFault{"transform_precoding", "is not enabled in this receiver"};
  if (pdu.nr_of_layers != 1) return PduFault{"nr_of_layers", "must be 1 with transform precoding"};
  if (pdu.has_data_beside_pilots())
    return PduFault{"num_dmrs_cdm_grps_no_data", "must be 2 with transform precoding"};
  if (!can_transform(pdu.rb_size))
    return PduFault{"rb_size", "must have no prime factor above 5 with transform precoding"};
  if (pdu.dmrs_scrambling_id > 1007)
    return PduFault{"dmrs_scrambling_id", "must be 0 to 1007 with transform precoding"};
  return {};
}

Fault uci_fault(const PuschPdu& pdu) {
  const PuschUci& uci = pdu.uci;
  if (outside(uci.harq_ack_bit_length, 0, 1706)) return PduFault{"harq_ack_bit_length", "must be 0 to 1706"};
  for (const auto& [field, bits] : {std::pair{"g_ack", uci.g_ack},
                                    {"g_ack_reserved", uci.g_ack_reserved},
                                    {"g_csi1", uci.g_csi1},
                                    {"g_csi2", uci.g_csi2}}) {
    if (bits < 0 || bits % (pdu.qam_mod_order * pdu.nr_of_layers) != 0)
      return PduFault{field,
                      "must be 0 or more whole resource elements: the modulation order times the layers"};
  }
  if ((uci.g_ack == 0) != (uci.harq_ack_bit_length == 0))
    return PduFault{"g_ack", "must be 0 exactly if there are no HARQ-ACK bits"};
  if (uci.ack_punctures() && uci.g_ack > uci.g_ack_reserved)
    return PduFault{"g_ack_reserved", "must hold the coded bits of one or two HARQ-ACK bits"};
  if (!uci.ack_punctures() && uci.g_ack_reserved != 0)
    return PduFault{"g_ack_reserved", "must be 0 with more than two HARQ-ACK bits"};

  const UciRoom room = uci_room(pdu);
  const int ack = pdu.elements_of(uci.ack_punctures() ? uci.g_ack_reserved : uci.g_ack);
  if (ack > room.ack) {
    return PduFault{uci.ack_punctures() ? "g_ack_reserved" : "g_ack",
                    "must fit in the symbols without DM-RS that follow the first with it"};
  }
  const int csi1 = pdu.elements_of(uci.g_csi1);
  if (csi1 > room.csi - ack)
    return PduFault{"g_csi1", "must fit in the symbols without DM-RS, beside HARQ-ACK"};
  if (pdu.elements_of(uci.g_csi2) > room.csi - csi1 - (uci.ack_punctures() ? 0 : ack))
    return PduFault{"g_csi2", "must fit in the symbols without DM-RS, beside the other UCI"};
  return {};
}

Fault reserved_fault(const PdschPdu& pdu, SubcarrierMask pilots) {
  for (const ReservedPattern& pattern : pdu.reserved) {
    if (pattern.rb_bitmap.end() > kMaxGridPrbs) return PduFault{"reserved", "must name PRBs 0 to 274"};
    if (pattern.symbols >> kGridSymbols != 0 || pattern.subcarriers > kEverySubcarrier)
      return PduFault{"reserved", "must name symbols 0 to 13 and subcarriers 0 to 11"};
    if ((pattern.symbols & pdu.dmrs_symb_pos) == 0 || (pattern.subcarriers & pilots) == 0) continue;
    for (int prb = 0; prb < kMaxGridPrbs; ++prb) {
      if (pattern.rb_bitmap.has(prb) && pdu.rb_bitmap.has(prb))
        return PduFault{"reserved", "must leave the DM-RS alone"};
    }
  }
  return {};
}

}  // namespace

std::optional<PduFault> find_fault(const PuschPdu& pdu, int antennas, const PuschCapability& capability) {
  if (const Fault fault = shared_fault(pdu)) return fault;
  if (outside(antennas, 1, capability.antennas) || antennas == 3)
    return PduFault{"antennas", "must be 1, 2 or 4, and no more than the receiver has"};
  if (pdu.nr_of_layers > std::min(antennas, capability.layers))
    return PduFault{"nr_of_layers", "must be no more than the antennas, or than the receiver separates"};
  if (outside(pdu.rb_start, 0, kMaxGridPrbs - 1)) return PduFault{"rb_start", "must be 0 to 274"};
  if (outside(pdu.rb_size, 1, kMaxGridPrbs - pdu.rb_start))
    return PduFault{"rb_size", "must be at least 1, and end within the widest carrier's 275 PRBs"};
  if (pdu.transform_precoding) {
    if (const Fault fault = transform_precoding_fault(pdu, capability)) return fault;
  }
  if (const Fault fault = uci_fault(pdu)) return fault;
  return rate_matching_fault(pdu, pdu.elements() - pdu.elements_of(pdu.uci.displacing_bits()));
}

std::optional<PduFault> find_fault(const PdschPdu& pdu) {
  if (const Fault fault = shared_fault(pdu)) return fault;
  if (pdu.rb_bitmap.end() > kMaxGridPrbs) return PduFault{"rb_bitmap", "must name PRBs 0 to 274"};
  if (pdu.rb_bitmap.count() == 0) return PduFault{"rb_bitmap", "must have at least one PRB"};
  if (outside(pdu.ref_point_crb, 0, pdu.rb_bitmap.first()))
    return PduFault{"ref_point_crb", "must be from 0 to the first allocated PRB"};
  unsigned ports = 0;
  SubcarrierMask pilots = 0;
  for (const int port : std::span(pdu.dmrs_ports).first(pdu.nr_of_layers)) {
    if (outside(port, 0, 2 * pdu.num_dmrs_cdm_grps_no_data - 1) || has_bit(ports, port))
      return PduFault{"dmrs_ports", "must differ, and be 0 to 3, or 0 and 1 with data beside the pilots"};
    ports |= 1U << port;
    pilots |= cdm_group_subcarriers(port / 2);
  }
  if (const Fault fault = reserved_fault(pdu, pilots)) return fault;
  return rate_matching_fault(pdu, pdu.elements());
}

std::optional<PduFault> find_fault(const PdschPdu& pdu, const Precoding& precoding) {
  if (const Fault fault = find_fault(pdu)) return fault;
  if (outside(precoding.ports, pdu.nr_of_layers, kMaxPorts))
    return PduFault{"ports", "must be from nr_of_layers to 4"};
  // False for what is not a number.
  const auto is_small = [](float value) { return std::abs(value) <= 16; };
  for (const auto& [field, amplitude] : {std::pair{"data_amplitude", precoding.data_amplitude},
                                         {"dmrs_amplitude", precoding.dmrs_amplitude}}) {
    if (!is_small(amplitude) || amplitude <= 0) return PduFault{field, "must be above 0, and 16 at most"};
  }
  for (const auto& of_port : std::span(precoding.weights).first(precoding.ports)) {
    for (const Complex weight : std::span(of_port).first(pdu.nr_of_layers)) {
      if (!is_small(weight.real()) || !is_small(weight.imag()))
        return PduFault{"weights", "must have parts from -16 to 16"};
    }
  }
  return {};
}

std::optional<PduFault> find_retransmission_fault(const PuschPdu& first, const PuschPdu& later) {
  constexpr std::string_view kRule = "must be the same in every transmission of a block";
  if (later.tb_size != first.tb_size) return PduFault{"tb_size", kRule};
  if (later.ldpc_base_graph != first.ldpc_base_graph) return PduFault{"ldpc_base_graph", kRule};
  if (later.tb_size_lbrm_bytes != first.tb_size_lbrm_bytes) return PduFault{"tb_size_lbrm_bytes", kRule};
  return {};
}

}  // namespace ranpool::nr
