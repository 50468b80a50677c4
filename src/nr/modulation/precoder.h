#pragma once

#include <cstdint>
#include <span>

#include "nr/modulation/mapper.h"

/// The last of the site's half of the transmitter: from each layer's points to each antenna port's samples,
/// as in an O-RAN radio unit of category B. Nothing here has state or allocates. A grid is 14 symbols of the
/// allocated subcarriers, and grids lie back to back, followed by kPadding.
namespace ranpool::nr {

inline constexpr int kMaxPorts = 4;

/// Data have their constellation's odd integers, a pilot has 1 or -1, and an element that sends nothing has
/// 0.
struct Level {
  std::int8_t i;
  std::int8_t q;
  bool operator==(const Level&) const = default;
};

/// Writes a grid for each layer.
void points_to_levels(const PdschPdu& pdu, const PointGrid& points, Level* out);

/// One matrix for the whole band.
struct Precoding {
  int ports = 1;
  /// By port and layer.
  std::array<std::array<Complex, kMaxLayers>, kMaxPorts> weights = {{{1}}};
  /// The root mean square of a layer's data, and of its pilots, before the weights.
  float data_amplitude = 1;
  float dmrs_amplitude = 1;
};

/// Writes a grid for each port. It rounds and saturates.
void precode(const PdschPdu& pdu, const Precoding& precoding, const Level* levels, Iq* out);

}  // namespace ranpool::nr
