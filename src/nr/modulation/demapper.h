#pragma once

#include <cstddef>
#include <span>

#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/equaliser.h"

namespace ranpool::nr {

/// A stretch of a block's data elements. The first antenna's are at `samples`, and each next one's `stride`
/// later. They are shifted by the equaliser's gain, and followed by kPadding.
struct DataElements {
  int first = 0;
  int count = 0;
  const Iq* samples = nullptr;
  std::size_t stride = 0;
};

/// Equalises, combines the antennas, demaps and descrambles. An instance is one thread's scratch
/// memory, and only the constructor allocates.
class Demapper {
 public:
  Demapper();

  /// Writes qm planes as the decoder takes them. `stride` leaves kPadding after each.
  void demap(const Placement& placement, int qm, const Equaliser& equaliser, const DataElements& elements,
             std::int8_t* planes, std::size_t stride);

 private:
  AlignedVector<std::uint64_t> scrambling_;
  /// For a channel that is not flat: each element's I, Q and step, in the units of soft bits.
  AlignedVector<std::int16_t> equalised_;
};

}  // namespace ranpool::nr
