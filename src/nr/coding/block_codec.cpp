#include "nr/coding/block_codec.h"

#include "nr/coding/workspace.h"

namespace ranpool::nr {

std::vector<std::uint8_t> interleave(BitPlanes planes, int qm, int symbols) {
  std::vector<std::uint8_t> packed(divide_up(qm * symbols, 8));
  for (int i = 0, at = 0; i < symbols; ++i) {
    for (int j = 0; j < qm; ++j, ++at) {
      packed[at / 8] |= (planes.words[j * planes.stride + i / 64] >> (i % 64) & 1) << (7 - at % 8);
    }
  }
  return packed;
}

std::vector<std::int8_t> deinterleave(std::span<const std::int8_t> soft_bits, int qm) {
  std::vector<std::int8_t> planes(soft_bits.size() + kVectorRoom);
  const std::size_t symbols = soft_bits.size() / qm;
  for (int j = 0; j < qm; ++j) {
    for (std::size_t i = 0; i < symbols; ++i) planes[j * symbols + i] = soft_bits[i * qm + j];
  }
  return planes;
}

std::vector<std::uint8_t> encode_block(const TransportFormat& format, int rv, Bytes block) {
  std::vector<std::uint64_t> words(format.qm * plane_words(format.symbols));
  const BitPlanes planes{words.data(), plane_words(format.symbols)};
  encode(format, rv, block, planes);
  return interleave(planes, format.qm, format.symbols);
}

std::optional<std::vector<std::uint8_t>> decode_block(const TransportFormat& format, std::span<const int> rvs,
                                                      std::span<const std::int8_t> soft_bits,
                                                      const DecodeOptions& options) {
  // Every transmission is whole symbols, so they de-interleave as one.
  const std::vector<std::int8_t> planes = deinterleave(soft_bits, format.qm);
  std::vector<SoftBits> transmissions(rvs.size());
  std::vector<std::uint8_t> block(format.decoded_bytes());
  Decoder decoder;
  for (int index = 0; index < format.code_blocks; ++index) {
    for (std::size_t t = 0; t < rvs.size(); ++t) {
      transmissions[t] = {&planes[t * format.symbols + format.first_symbol(index)],
                          rvs.size() * format.symbols, rvs[t]};
    }
    if (!decoder.decode(format, index, transmissions, options, block).passed) return std::nullopt;
  }
  if (!transport_block_passes(format, block)) return std::nullopt;
  block.resize(format.bytes);
  return block;
}

}  // namespace ranpool::nr
