#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "nr/coding/format.h"

namespace ranpool::nr {

/// The parity bits of TS 38.212 5.1, the first of them highest. Zero if `data` ends in its own CRC.
/// `kind` is not kNone.
std::uint32_t crc(Crc kind, Bytes data);

/// A code block's CRC24B. The same pass makes `so_far`, the CRC24A of the segments before it, cover this one
/// too. The segment has at most kMaxCodeBlockBits.
std::uint32_t crc_of_segment(Bytes segment, std::uint32_t& so_far);

/// Writes a CRC's `crc_bits(kind) / 8` bytes.
inline void write_crc(Crc kind, std::uint32_t value, std::uint8_t* out) {
  for (int bits = crc_bits(kind); bits > 0; bits -= 8)
    *out++ = static_cast<std::uint8_t>(value >> (bits - 8));
}

}  // namespace ranpool::nr
