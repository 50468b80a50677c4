#pragma once

#include <span>

#include "nr/coding/encoder.h"
#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/pdu.h"

namespace ranpool::nr {

/// For each layer, 14 symbols of the allocated subcarriers, followed by kPadding.
struct PointGrid {
  const Point* points;
  std::size_t elements;

  std::span<const Point> layer(int index) const { return {points + index * (elements + kPadding), elements}; }
};

/// The site's half of the transmitter, from scrambled bits to constellation points. precoder.h takes them on
/// to the antenna ports. An instance is one thread's scratch memory, and only the constructor allocates.
class Mapper {
 public:
  /// For up to so many layers.
  explicit Mapper(int layers = 1);

  /// Maps `bits`, as Scrambler::encode makes them, around the reserved elements, and adds the pilots.
  /// The result lasts until the next call.
  PointGrid map(const PdschPdu& pdu, BitPlanes bits);

 private:
  AlignedVector<Point> points_;
  /// A symbol's data before they are dealt to three layers, and before they are spread among other elements.
  AlignedVector<Point> in_transit_;
};

}  // namespace ranpool::nr
