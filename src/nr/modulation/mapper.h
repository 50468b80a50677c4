#pragma once

#include <span>

#include "base/bytes.h"
#include "nr/coding/format.h"
#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/grid.h"

namespace ranpool::nr {

/// The shared channel's transmitter, from a transport block to constellation points. An instance is one
/// thread's scratch memory, and only the constructor allocates.
class Mapper {
 public:
  Mapper();

  /// Encodes, scrambles, maps and adds the pilots. The result holds the 14 symbols back to back, is followed
  /// by kPadding, and lasts until the next call.
  std::span<const Point> map(const Placement& placement, const TransportFormat& format, int rv, Bytes block);

 private:
  AlignedVector<std::uint64_t> coded_;
  AlignedVector<std::uint64_t> scrambling_;
  AlignedVector<Point> points_;
};

}  // namespace ranpool::nr
