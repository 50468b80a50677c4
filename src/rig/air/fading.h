#pragma once

#include "base/random.h"
#include "nr/modulation/grid.h"
#include "phy/transmitter.h"
#include "rig/air/propagation.h"

/// Channels that change across the band or through the slot. They are applied to subcarriers, so an offset or
/// a late echo turns each element, and does not leak into its neighbours.
namespace ranpool::rig {

struct FadingPath {
  Propagation propagation;
  int antennas = 1;
  /// The user's. With the slot it gives every tap, so a channel has no state.
  std::uint64_t seed = 0;
  /// Of all layers' data together, as the root of the mean power over all fades.
  float amplitude = 0;
};

/// A flat channel's gain at the next antenna. `random` starts from the path's seed.
nr::Complex draw_flat_gain(float amplitude, Random& random);

/// Writes each antenna's 14 symbols in turn: `noise` plus what became of `signal`. Both are followed by
/// nr::kPadding.
void fade(const FadingPath& path, const phy::Pusch& pusch, const phy::Signal& signal, const nr::Iq* noise,
          nr::Iq* out);

}  // namespace ranpool::rig
