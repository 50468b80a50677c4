#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "nr/coding/decoder.h"
#include "nr/coding/encoder.h"

/// Whole transport blocks with their coded bits in the order they are sent, for tools and tests. These
/// allocate and run the bit interleaver (TS 38.212 5.4.2.2), which the slot path avoids. `encode_block` and
/// `decode_block` throw InputError for a wrong size or version.
namespace ranpool::nr {

/// Packed, the first bit highest, and padded with zeros to a byte.
std::vector<std::uint8_t> interleave(BitPlanes planes, int qm, int symbols);

/// Soft bits as qm planes back to back, with the padding that SoftBits needs.
std::vector<std::int8_t> deinterleave(std::span<const std::int8_t> soft_bits, int qm);

/// Packed as by `interleave`.
std::vector<std::uint8_t> encode_block(const TransportFormat& format, int rv, Bytes block);

/// `soft_bits` holds one transmission for each of `rvs`, back to back. Empty unless every CRC passes.
std::optional<std::vector<std::uint8_t>> decode_block(const TransportFormat& format, std::span<const int> rvs,
                                                      std::span<const std::int8_t> soft_bits,
                                                      const DecodeOptions& options);

}  // namespace ranpool::nr
