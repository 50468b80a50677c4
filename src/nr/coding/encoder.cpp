#include "nr/coding/encoder.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/prefetch.h"
#include "nr/coding/circular_buffer.h"
#include "nr/coding/crc.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "nr/coding/encoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "nr/coding/parity-inl.h"

HWY_BEFORE_NAMESPACE();
namespace ranpool::nr::HWY_NAMESPACE {
namespace {

/// Puts the first bit of each byte lowest. Writes whole vectors.
void reverse_bits(Bytes from, std::uint8_t* to) {
  const hn::ScalableTag<std::uint8_t> d;
  alignas(16) static constexpr std::uint8_t kNibbles[16] = {0, 8, 4, 12, 2, 10, 6, 14,
                                                            1, 9, 5, 13, 3, 11, 7, 15};
  const auto nibbles = hn::LoadDup128(d, kNibbles);
  const auto shifted = hn::ShiftLeft<4>(nibbles);
  for (std::size_t at = 0; at < from.size(); at += hn::Lanes(d)) {
    const auto bytes = hn::LoadU(d, from.data() + at);
    const auto low = hn::TableLookupBytes(shifted, hn::And(bytes, hn::Set(d, 15)));
    hn::StoreU(hn::Or(low, hn::TableLookupBytes(nibbles, hn::ShiftRight<4>(bytes))), d, to + at);
  }
}

/// Keeps the bits before `to_bit`, and writes whole vectors after it. Reads up to two bytes before `from`.
void copy_bits(const std::uint8_t* from, unsigned from_bit, std::uint8_t* to, unsigned to_bit,
               unsigned count) {
  const hn::ScalableTag<std::uint16_t> d;
  const unsigned kept = to_bit % 8;
  const BitAddress start = BitAddress::of(from_bit - kept);
  const auto factor = hn::Set(d, start.factor);
  from += start.byte;
  to += to_bit / 8;
  const auto old = hn::IfThenElseZero(hn::FirstN(d, 1), hn::Set(d, (1U << kept) - 1));
  store_bytes(hn::AndNot(old, load_bits(d, from, factor)) | (old & hn::Set(d, *to)), d, to);
  for (std::size_t at = 2 * hn::Lanes(d); 8 * at < kept + count; at += 2 * hn::Lanes(d))
    store_bytes(load_bits(d, from + at, factor), d, to + at);
}

}  // namespace

/// `message` may be read a vector past its end. If it is too short for the code, it gets a code block's CRC.
HWY_FLATTEN void encode_padded(const Code& code, int rv, Bytes message, int qm, int first_symbol, int symbols,
                               BitPlanes out) {
  // The code word by CircularBuffer's positions, first bit lowest.
  HWY_ALIGN std::array<std::uint8_t, CircularBuffer::kMaxEnd / 8 + 3 * HWY_MAX_BYTES> memory;
  const MutableBytes word = std::span(memory).subspan(HWY_MAX_BYTES);
  const bool adds_crc = std::ssize(message) < code.message_bits / 8;
  std::uint32_t check = adds_crc ? crc(Crc::k24B, message) << 8 : 0;
  reverse_bits(message, word.data());
  if (adds_crc) {
    check = (check & 0x55555555) << 1 | (check >> 1 & 0x55555555);
    check = (check & 0x33333333) << 2 | (check >> 2 & 0x33333333);
    check = __builtin_bswap32((check & 0x0F0F0F0F) << 4 | (check >> 4 & 0x0F0F0F0F));
    std::memcpy(&word[message.size()], &check, sizeof check);
  }
  const CircularBuffer buffer(code);
  append_parity(code, buffer.rows_used(rv, qm * symbols), word.data());

  const int end = buffer.end();
  int position = buffer.start(rv);
  for (int j = 0; j < qm; ++j) {
    auto* plane = reinterpret_cast<std::uint8_t*>(out.words + j * out.stride);
    // The next code block's lines. Stores that miss would hold up its columns.
    for (int line = 1; line <= 3; ++line)
      __builtin_prefetch(plane + (first_symbol + symbols) / 8 + 64 * line, 1);
    if (position + symbols < end) {
      copy_bits(word.data(), position, plane, first_symbol, symbols);
      position += symbols;
      continue;
    }
    position = buffer.walk(position, symbols, [&](int from, int done, int count) HWY_ATTR {
      copy_bits(word.data(), from, plane, first_symbol + done, count);
    });
  }
}

}  // namespace ranpool::nr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace ranpool::nr {
namespace {

static_assert(std::endian::native == std::endian::little, "bit strings are read as both bytes and words");

HWY_EXPORT(encode_padded);

constexpr std::size_t kReadPast = 64;
using PaddedMessage = std::array<std::uint8_t, kMaxCodeBlockBits / 8 + kReadPast>;

}  // namespace

void encode_code_block(const Code& code, int rv, Bytes message, int qm, int first_symbol, int symbols,
                       BitPlanes out) {
  PaddedMessage padded;
  copy_bytes(message, padded.data());
  HWY_DYNAMIC_DISPATCH(encode_padded)
  (code, rv, {padded.data(), message.size()}, qm, first_symbol, symbols, out);
}

void encode(const TransportFormat& format, int rv, Bytes block, BitPlanes out) {
  // Enough of the graph for code rates down to a half.
  const Graph& graph = lifted_graph(format.code);
  prefetch(&graph, sizeof graph.edges / 3);
  prefetch(&graph.addresses, sizeof graph.addresses / 2);
  const std::size_t segment = format.segment_bytes();
  alignas(64) PaddedMessage padded;
  for (int index = 0; index < format.code_blocks; ++index) {
    const Bytes data = block.subspan(index * segment, std::min(segment, block.size() - index * segment));
    // The block came from another core. Its own CRC waits for the last code block, when all of it is here.
    const Bytes later = block.subspan(index * segment + data.size());
    prefetch(later.data(), std::min(segment, later.size()));
    Bytes message = data;
    if (later.size() < kReadPast) {
      copy_bytes(data, padded.data());
      if (data.size() < segment) write_crc(format.crc, crc(format.crc, block), &padded[data.size()]);
      message = {padded.data(), segment};
    }
    HWY_DYNAMIC_DISPATCH(encode_padded)
    (format.code, rv, message, format.qm, format.first_symbol(index), format.symbols_of(index), out);
  }
}

}  // namespace ranpool::nr
#endif
