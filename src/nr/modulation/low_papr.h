#pragma once

#include <cstddef>

namespace ranpool::nr {

/// The base sequence of TS 38.211 5.2.2 with v = 0, for `group` 0 to 29 and a `length` that is a multiple of
/// 6. Writes whole vectors of real parts at `out`, and of imaginary ones `stride` later.
void low_papr_sequence(int group, int length, float* out, std::size_t stride);

}  // namespace ranpool::nr
