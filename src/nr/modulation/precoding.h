#pragma once

#include "nr/modulation/pdu.h"

namespace ranpool::nr {

inline constexpr int kMaxPorts = 4;

/// One matrix for the whole band.
struct Precoding {
  int ports = 1;
  /// By port and layer.
  std::array<std::array<Complex, kMaxLayers>, kMaxPorts> weights = {{{1}}};
  /// The root mean square of a layer's data, and of its pilots, before the weights.
  float data_amplitude = 1;
  float dmrs_amplitude = 1;
};

}  // namespace ranpool::nr
