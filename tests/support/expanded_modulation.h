#pragma once

#include "compression/modulation.h"

namespace ranpool::compression {

/// The reverse of compress_modulation. `grid` is exactly as long as the result.
inline void expand_modulation(Bytes bytes, int qm, std::span<nr::Point> grid) {
  const std::size_t subcarriers = grid.size() / nr::kGridSymbols;
  const std::uint8_t* next = bytes.data();
  unsigned held = 0;
  int held_bits = 0;
  for (const nr::SymbolRun& run : nr::kSymbolRuns) {
    const int bits = run.pilots ? 2 : qm;
    for (nr::Point& point : grid.subspan(run.first * subcarriers, run.count * subcarriers)) {
      if (held_bits < bits) {
        held = held << 8 | *next++;
        held_bits += 8;
      }
      held_bits -= bits;
      point = held >> held_bits & ((1U << bits) - 1);
    }
  }
}

}  // namespace ranpool::compression
