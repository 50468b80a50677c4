#pragma once

#include <span>

#include "nr/modulation/robust_tracker.h"

namespace ranpool::nr {

/// Combines an allocation's antennas into one stream, for a radio unit that cannot send them all. A receiver
/// takes the result for one antenna's, with nearly the SNRs of all added up. An instance is one thread's
/// scratch memory, and only the constructor allocates.
class Combiner {
 public:
  Combiner();

  /// `samples` are the 14 symbols of 2 or 4 antennas in turn, followed by kPadding, and `pdu` has one layer.
  /// The result has garbage outside the allocated symbols, and lasts until the next call.
  std::span<const Iq> combine(const PuschPdu& pdu, std::span<const Iq> samples);

 private:
  AlignedVector<PilotReadings> readings_;
  RobustTracker tracker_;
  AlignedVector<float> planes_;
  AlignedVector<Iq> combined_;
};

}  // namespace ranpool::nr
