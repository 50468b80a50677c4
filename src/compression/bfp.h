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

/// Runs of PRBs of one length, such as one for each antenna.
struct BfpRuns {
  int count = 1;
  /// From each run's start to the next one's.
  std::size_t bytes_apart = 0;
  std::size_t samples_apart = 0;
};

/// Expands runs of `prbs` PRBs and shifts them left by `gain_shift`, 0 to 15. Any bytes are safe, and values
/// too large for 16 bits wrap. May read 64 bytes past each run's input, and write nr::kPadding past its
/// output.
void expand_bfp(const std::uint8_t* bytes, int width, int prbs, int gain_shift, nr::Iq* out,
                const BfpRuns& runs = {});

}  // namespace ranpool::compression
