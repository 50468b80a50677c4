#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "nr/coding/format.h"

namespace ranpool::nr {

/// Rate-matched bits as qm planes, which is their order before the bit interleaver (TS 38.212 5.4.2.2), so
/// none is run. Plane j holds bit j of every symbol: coded bit `i * qm + j` is bit `i % 64` (lowest first)
/// of `words[j * stride + i / 64]`.
struct BitPlanes {
  std::uint64_t* words = nullptr;
  /// At least `plane_words(symbols)`. What follows a plane's last symbol is unspecified.
  std::size_t stride = 0;
};

/// Includes room for the encoder to finish its last vector.
constexpr std::size_t plane_words(int symbols) { return static_cast<std::size_t>(symbols) / 64 + 10; }

/// TS 38.212 6.2 or 7.2: CRCs, segmentation, LDPC, rate matching and concatenation. `block` is `format.bytes`
/// long and `rv` is 0 to 3. Keeps no state and does not allocate, so any thread may call it.
void encode(const TransportFormat& format, int rv, Bytes block, BitPlanes out);

/// The same for one code block, whose `message` already ends in its CRC. Writes `symbols` symbols from
/// `first_symbol` on, and keeps those before it.
void encode_code_block(const Code& code, int rv, Bytes message, int qm, int first_symbol, int symbols,
                       BitPlanes out);

}  // namespace ranpool::nr
