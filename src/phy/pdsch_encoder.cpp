#include "phy/pdsch_encoder.h"

#include <xxhash.h>

#include "base/random.h"

namespace ranpool::phy {
namespace {

/// Two servers must send the same bytes, so nothing of an earlier block may follow the last symbol.
ScrambledBits end_in_zeros(nr::BitPlanes planes, int count, std::size_t symbols) {
  for (int plane = 0; plane < count; ++plane)
    planes.words[plane * planes.stride + symbols / 64] &= (std::uint64_t{1} << symbols % 64) - 1;
  return {reinterpret_cast<const std::uint8_t*>(planes.words), 8 * planes.stride, (symbols + 7) / 8, count};
}

}  // namespace

ScrambledBits PdschEncoder::encode(const nr::PdschPdu& pdu, Bytes block) {
  const nr::TransportFormat format = nr::make_format(pdu);
  return end_in_zeros(scrambler_.encode(pdu, format, block), format.qm, format.symbols);
}

ScrambledBits ModelledPdschEncoder::encode(const nr::PdschPdu& pdu, Bytes block) {
  std::uint64_t word = mix(XXH3_64bits(block.data(), block.size()), pdu.scrambling_seed());
  word = mix(word, pdu.tb_size_lbrm_bytes << 4 | static_cast<int>(pdu.ldpc_base_graph) << 2 | pdu.rv_index);
  const std::size_t symbols = pdu.elements() * pdu.nr_of_layers;
  std::fill_n(plane_.begin(), symbols / 64 + 1, word);
  return end_in_zeros({plane_.data(), 0}, pdu.qam_mod_order, symbols);
}

}  // namespace ranpool::phy
