#include "phy/vectors/reader.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "phy/vectors/base64.h"

namespace ranpool::phy {
namespace {

using Json = nlohmann::json;

/// A sample of this size has an amplitude of 1.
constexpr float kUnitAmplitude = 8192;

/// The PDU's fields whose keys have other names.
constexpr std::array<std::pair<std::string_view, std::string_view>, 19> kKeys = {{
    {"subcarrier_spacing", "scs_khz"},
    {"data_scrambling_id", "n_id"},
    {"tb_size", "tb_bytes"},
    {"ldpc_base_graph", "base_graph"},
    {"tb_size_lbrm_bytes", "lbrm_bytes"},
    {"rv_index", "rv"},
    {"qam_mod_order", "qm"},
    {"nr_of_layers", "layers"},
    {"start_symbol_index", "start_symbol"},
    {"nr_of_symbols", "symbols"},
    {"dmrs_symb_pos", "dmrs_symbols"},
    {"dmrs_scrambling_id", "dmrs_id"},
    {"scid", "n_scid"},
    {"num_dmrs_cdm_grps_no_data", "cdm_groups_without_data"},
    {"rb_start", "first_crb"},
    {"rb_size", "prbs"},
    {"harq_ack_bit_length", "ack_bits"},
    {"rb_bitmap", "crbs"},
    {"ref_point_crb", "dmrs_reference_crb"},
}};

[[noreturn]] void refuse(std::string_view key, std::string_view rule) {
  throw InputError(fmt::format("{} {}", key, rule));
}

void refuse_if(const std::optional<nr::PduFault>& fault) {
  if (!fault) return;
  const auto* found = std::ranges::find(kKeys, fault->field, [](const auto& entry) { return entry.first; });
  refuse(found == kKeys.end() ? fault->field : found->second, fault->rule);
}

/// Null if it is absent or null.
const Json* find(const Json& object, std::string_view key) {
  const auto found = object.find(key);
  return found == object.end() || found->is_null() ? nullptr : &*found;
}

const Json& get(const Json& object, std::string_view key) {
  const Json* value = find(object, key);
  if (value == nullptr) refuse(key, "is missing");
  return *value;
}

double as_number(const Json& value, std::string_view key, double limit) {
  if (!value.is_number() || std::abs(value.get<double>()) > limit)
    refuse(key, fmt::format("must be a number, of at most {:.0f} either way", limit));
  return value.get<double>();
}

int as_integer(const Json& value, std::string_view key) {
  const double number = as_number(value, key, 1e8);
  if (number != std::floor(number)) refuse(key, "must be a whole number");
  return static_cast<int>(number);
}

int integer(const Json& object, std::string_view key) { return as_integer(get(object, key), key); }

int integer_or_zero(const Json& object, std::string_view key) {
  return find(object, key) == nullptr ? 0 : integer(object, key);
}

const Json& as_list(const Json& value, std::string_view key, std::size_t least, std::size_t most) {
  if (!value.is_array() || value.size() < least || value.size() > most) {
    refuse(key, least == most ? fmt::format("must have a list of {}", least)
                              : fmt::format("must have a list of {} to {}", least, most));
  }
  return value;
}

const Json& as_object(const Json& value, std::string_view key) {
  if (!value.is_object()) refuse(key, "must be an object");
  return value;
}

/// A list of indices below `size`, as bits.
unsigned mask(const Json& object, std::string_view key, int size) {
  unsigned bits = 0;
  for (const Json& entry : as_list(get(object, key), key, 0, size)) {
    const int index = as_integer(entry, key);
    if (index < 0 || index >= size) refuse(key, fmt::format("must be 0 to {}", size - 1));
    bits |= 1U << index;
  }
  return bits;
}

nr::RbBitmap crbs(const Json& object) {
  nr::RbBitmap bitmap;
  for (const Json& run : as_list(get(object, "crbs"), "crbs", 0, nr::kMaxGridPrbs)) {
    const int first = as_integer(as_list(run, "a run of crbs", 2, 2)[0], "crbs");
    const int count = as_integer(run[1], "crbs");
    if (first < 0 || count < 0 || first + count > nr::kMaxGridPrbs)
      refuse("crbs", "must be runs of [first, count] within the widest carrier's 275 PRBs");
    bitmap.add(first, count);
  }
  return bitmap;
}

std::vector<std::uint8_t> bytes(const Json& object, std::string_view key, std::size_t size) {
  const auto* text = get(object, key).get_ptr<const std::string*>();
  auto decoded = text == nullptr ? std::nullopt : from_base64(*text);
  if (!decoded) refuse(key, "must be text in base64");
  if (decoded->size() != size) refuse(key, fmt::format("must have {} bytes, not {}", size, decoded->size()));
  return *std::move(decoded);
}

/// A figure that the PDU implies need not be given, but a wrong one shows that something else is.
void check_coded_bits(const Json& sent, std::string_view key, const nr::TransportFormat& format) {
  if (find(sent, key) != nullptr && integer(sent, key) != format.coded_bits())
    refuse(key, fmt::format("must be {}, which is what the allocation holds", format.coded_bits()));
}

void read_shared(const Json& sent, nr::Pdu& pdu) {
  const int scs_khz = integer(sent, "scs_khz");
  if (scs_khz != 15 && scs_khz != 30) refuse("scs_khz", "must be 15 or 30");
  pdu.subcarrier_spacing = scs_khz / 30;
  pdu.slot = integer(sent, "slot");
  pdu.rnti = integer(sent, "rnti");
  pdu.data_scrambling_id = integer(sent, "n_id");
  pdu.tb_size = integer(sent, "tb_bytes");
  pdu.ldpc_base_graph = static_cast<nr::BaseGraph>(std::clamp(integer(sent, "base_graph"), 0, 3));
  pdu.tb_size_lbrm_bytes = integer_or_zero(sent, "lbrm_bytes");
  pdu.rv_index = integer(sent, "rv");
  pdu.qam_mod_order = integer(sent, "qm");
  pdu.nr_of_layers = integer(sent, "layers");
  pdu.start_symbol_index = integer(sent, "start_symbol");
  pdu.nr_of_symbols = integer(sent, "symbols");
  pdu.dmrs_symb_pos = mask(sent, "dmrs_symbols", nr::kGridSymbols);
  pdu.dmrs_scrambling_id = integer(sent, "dmrs_id");
  pdu.scid = integer_or_zero(sent, "n_scid");
  pdu.num_dmrs_cdm_grps_no_data = integer(sent, "cdm_groups_without_data");
}

PuschTransmission read_pusch(const Json& sent) {
  PuschTransmission transmission{.antennas = integer(sent, "antennas")};
  nr::PuschPdu& pdu = transmission.pdu;
  read_shared(sent, pdu);
  pdu.rb_start = integer(sent, "first_crb");
  pdu.rb_size = integer(sent, "prbs");
  if (const Json* precoded = find(sent, "transform_precoding")) {
    if (!precoded->is_boolean()) refuse("transform_precoding", "must be true or false");
    pdu.transform_precoding = precoded->get<bool>();
  }
  if (const Json* uci = find(sent, "uci")) {
    as_object(*uci, "uci");
    pdu.uci = {integer_or_zero(*uci, "ack_bits"), integer_or_zero(*uci, "g_ack"),
               integer_or_zero(*uci, "g_ack_reserved"), integer_or_zero(*uci, "g_csi1"),
               integer_or_zero(*uci, "g_csi2")};
  }
  refuse_if(nr::find_fault(pdu, transmission.antennas, kVectorCapability));
  check_coded_bits(sent, "g_sch", nr::make_format(pdu));

  const std::size_t count = transmission.antennas * nr::grid_elements(pdu.rb_size);
  const std::vector<std::uint8_t> iq = bytes(sent, "iq", count * sizeof(nr::Iq));
  transmission.samples.resize(count);
  for (std::size_t at = 0; at < count; ++at) {
    transmission.samples[at] = {boost::endian::load_little_s16(&iq[4 * at]),
                                boost::endian::load_little_s16(&iq[4 * at + 2])};
  }
  return transmission;
}

PuschVector read_transmissions(const Json& list) {
  PuschVector transmissions;
  for (const Json& sent : as_list(list, "transmissions", 1, kVectorCapability.transmissions)) {
    try {
      PuschTransmission next = read_pusch(as_object(sent, "it"));
      if (!transmissions.empty()) refuse_if(nr::find_retransmission_fault(transmissions[0].pdu, next.pdu));
      transmissions.push_back(std::move(next));
    } catch (const InputError& error) {
      throw InputError(fmt::format("transmission {}: {}", transmissions.size() + 1, error.what()));
    }
  }
  return transmissions;
}

nr::Precoding read_precoding(const Json& sent, int layers) {
  const Json& matrix = as_list(get(sent, "precoding"), "precoding", layers, nr::kMaxPorts);
  const auto amplitude = [&](std::string_view key) {
    const Json* db = find(sent, key);
    return kUnitAmplitude *
           std::pow(10.0F, db == nullptr ? 0 : static_cast<float>(as_number(*db, key, 60)) / 20);
  };
  nr::Precoding precoding{.ports = static_cast<int>(matrix.size()),
                          .data_amplitude = amplitude("data_db"),
                          .dmrs_amplitude = amplitude("dmrs_db")};
  for (int port = 0; port < precoding.ports; ++port) {
    const Json& row = as_list(matrix[port], "a port of precoding", layers, layers);
    for (int layer = 0; layer < layers; ++layer) {
      const Json& weight = as_list(row[layer], "a weight of precoding", 2, 2);
      precoding.weights[port][layer] = {static_cast<float>(as_number(weight[0], "precoding", 4)),
                                        static_cast<float>(as_number(weight[1], "precoding", 4))};
    }
  }
  return precoding;
}

PdschVector read_pdsch(const Json& vector) {
  const Json& sent =
      as_object(as_list(get(vector, "transmissions"), "transmissions", 1, 1)[0], "a transmission");
  PdschVector read;
  nr::PdschPdu& pdu = read.pdu;
  read_shared(sent, pdu);
  pdu.rb_bitmap = crbs(sent);
  pdu.ref_point_crb = integer_or_zero(sent, "dmrs_reference_crb");
  const Json& ports = as_list(get(sent, "dmrs_ports"), "dmrs_ports", 1, nr::kMaxLayers);
  for (std::size_t layer = 0; layer < ports.size(); ++layer)
    pdu.dmrs_ports[layer] = as_integer(ports[layer], "dmrs_ports");
  if (const Json* reserved = find(sent, "reserved")) {
    for (const Json& pattern : as_list(*reserved, "reserved", 0, nr::PdschPdu::kMaxReserved)) {
      as_object(pattern, "a pattern of reserved");
      pdu.reserved.push_back({crbs(pattern), mask(pattern, "symbols", nr::kGridSymbols),
                              mask(pattern, "subcarriers", nr::kSubcarriersPerPrb)});
    }
  }
  refuse_if(nr::find_fault(pdu));
  if (std::ssize(ports) != pdu.nr_of_layers) refuse("dmrs_ports", "must have one for each layer");
  check_coded_bits(sent, "g", nr::make_format(pdu));
  read.payload = bytes(vector, "payload", pdu.tb_size);
  if (find(sent, "precoding") != nullptr) read.precoding = read_precoding(sent, pdu.nr_of_layers);
  return read;
}

}  // namespace

TestVector read_vector(std::string_view line) {
  const Json vector = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!vector.is_object()) throw InputError("it is not one JSON object");
  const Json& channel = get(vector, "channel");
  if (channel == "pusch") return read_transmissions(get(vector, "transmissions"));
  if (channel != "pdsch") refuse("channel", "must be pusch or pdsch");
  return read_pdsch(vector);
}

}  // namespace ranpool::phy
