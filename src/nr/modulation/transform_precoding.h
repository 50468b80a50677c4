#pragma once

#include "nr/modulation/grid.h"

/// The DFT of DFT-s-OFDM (TS 38.211 6.3.1.4). It is not FFTW's, since the library must not share that one's
/// planner with a program (journal/bugs/H8400-du-that-uses-fftw.md).
namespace ranpool::nr {

/// Whether the standard has a transform for so many PRBs, which is at least 1.
constexpr bool can_transform(int prbs) {
  for (const int factor : {2, 3, 5}) {
    while (prbs % factor == 0) prbs /= factor;
  }
  return prbs == 1;
}

/// Makes the tables of every size, which the first call of `undo_transform` would otherwise do.
void prepare_transforms();

/// The inverse DFT of one symbol, without scaling. The two buffers are apart, and the first is overwritten.
void undo_transform(int prbs, Complex* subcarriers, Complex* out);

}  // namespace ranpool::nr
