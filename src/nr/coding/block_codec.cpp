#include "nr/coding/block_codec.h"

#include <fmt/core.h>

#include "base/error.h"
#include "nr/coding/workspace.h"

namespace ranpool::nr {
namespace {

void check(const TransportFormat& format, std::span<const int> rvs) {
  if (format.code_blocks < 1 || format.qm < 1) throw InputError("the format is not one of make_format's");
  for (const int rv : rvs) {
    if (rv < 0 || rv > 3) throw InputError(fmt::format("a redundancy version is 0 to 3, not {}", rv));
  }
}

}  // namespace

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
  check(format, {&rv, 1});
  if (std::ssize(block) != format.bytes)
    throw InputError(fmt::format("the block has {} bytes, and its format {}", block.size(), format.bytes));
  std::vector<std::uint64_t> words(format.qm * plane_words(format.symbols));
  const BitPlanes planes{words.data(), plane_words(format.symbols)};
  encode(format, rv, block, planes);
  return interleave(planes, format.qm, format.symbols);
}

std::optional<std::vector<std::uint8_t>> decode_block(const TransportFormat& format, std::span<const int> rvs,
                                                      std::span<const std::int8_t> soft_bits,
                                                      const DecodeOptions& options) {
  check(format, rvs);
  if (soft_bits.size() != rvs.size() * format.coded_bits()) {
    throw InputError(fmt::format("{} transmissions of {} coded bits have a soft bit for each, not {} in all",
                                 rvs.size(), format.coded_bits(), soft_bits.size()));
  }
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
