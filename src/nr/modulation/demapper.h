#pragma once

#include <cstddef>
#include <span>

#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/equaliser.h"

namespace ranpool::nr {

/// Equalises, demaps and descrambles in one pass over 16-bit integers. An instance is one thread's scratch
/// memory, and only the constructor allocates.
class Demapper {
 public:
  Demapper();

  /// `samples` are the block's data elements from number `first` on, shifted by the equaliser's gain and
  /// followed by kPadding. Writes qm planes as the decoder takes them. `stride` leaves kPadding after each.
  void demap(const Placement& placement, int qm, const Equaliser& equaliser, int first,
             std::span<const Iq> samples, std::int8_t* planes, std::size_t stride);

 private:
  AlignedVector<std::uint64_t> scrambling_;
  /// The equaliser's fields, laid out element by element.
  AlignedVector<std::int16_t> fields_;
};

}  // namespace ranpool::nr
