#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"
#include "nr/modulation/grid.h"

/// O-RAN block floating point: for each PRB of each symbol an exponent byte, then 24 mantissas of `width`
/// bits, 2 to 16, big-endian and I first.
namespace ranpool::compression {

constexpr std::size_t bfp_prb_bytes(int width) { return 1 + 3 * static_cast<std::size_t>(width); }

/// Roughly the share of the samples' power that compression turns to noise.
constexpr float bfp_noise_share(int width) { return 2.5F / static_cast<float>(1ULL << 2 * width); }

/// Compresses whole PRBs, rounding to nearest: truncation would cost a bit of width. Touches nothing outside
/// the two spans.
void compress_bfp(std::span<const nr::Iq> samples, int width, MutableBytes out);

/// Expands `prbs` PRBs and shifts them left by `gain_shift`. Any bytes are safe, and values too large for 16
/// bits wrap. May read 64 bytes past the input, and write nr::kPadding past the output.
void expand_bfp(const std::uint8_t* bytes, int width, int prbs, int gain_shift, nr::Iq* out);

}  // namespace ranpool::compression
