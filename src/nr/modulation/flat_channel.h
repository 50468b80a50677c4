#pragma once

#include <optional>

#include "nr/modulation/aligned_vector.h"
#include "nr/modulation/pusch_samples.h"

namespace ranpool::nr {

/// A lone antenna's channel that is the same on every element.
struct FlatChannel {
  Complex channel;
  /// On a resource element.
  float noise;
};

/// A shortcut past the tracker. An instance is one thread's scratch memory, and only the constructor
/// allocates.
class FlatFinder {
 public:
  /// It takes two pilot symbols with empty subcarriers to tell. A flat channel is missed about twice in a
  /// hundred times, which only costs time.
  std::optional<FlatChannel> find(const PuschPdu& pdu, const PuschSamples& samples);

 private:
  AlignedVector<Iq> symbols_ = AlignedVector<Iq>(2 * (kMaxSubcarriers + kPadding));
};

}  // namespace ranpool::nr
