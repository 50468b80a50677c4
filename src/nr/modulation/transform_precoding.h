#pragma once

#include <mutex>

#include "nr/modulation/grid.h"

/// The DFT of DFT-s-OFDM (TS 38.211 6.3.1.4), by FFTW.
namespace ranpool::nr {

/// Whether the standard has a transform for so many PRBs, which is at least 1.
constexpr bool can_transform(int prbs) {
  for (const int factor : {2, 3, 5}) {
    while (prbs % factor == 0) prbs /= factor;
  }
  return prbs == 1;
}

/// Plans every size, which the first call of `undo_transform` would otherwise do.
void prepare_transforms();

/// The inverse DFT of one symbol, without scaling. The two buffers are apart, and aligned to 64 bytes.
void undo_transform(int prbs, Complex* subcarriers, Complex* out);

/// FFTW's planner is not thread-safe, so whoever makes or destroys a plan holds this.
std::mutex& fftw_planner_mutex();

}  // namespace ranpool::nr
