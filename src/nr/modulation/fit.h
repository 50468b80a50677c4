#pragma once

#include <array>
#include <span>

#include "nr/modulation/channel_modes.h"
#include "nr/modulation/pilots.h"

namespace ranpool::nr {

/// Windows of one length, which lie side by side.
struct Windows {
  const ChannelModes* modes;
  int first_prb;
  int prbs;
  int count;
  /// The first modes, which alone stand out of the noise.
  int used;
  Reading* coefficients;
  /// Wiener's, for each mode's mean.
  alignas(64) std::array<float, ChannelModes::kMost> gains;

  /// From one window's coefficients to the next one's.
  std::ptrdiff_t step() const { return used; }
  /// By mode. A `path` is one comb of one CDM group.
  Reading* of(int path, int window) const { return coefficients + (path * count + window) * step(); }
};

/// The whitened channel in the modes of one delay spread. In place of an early and a late symbol, the
/// coefficients have the filtered mean and drift, divided by the number of combs.
struct Fit {
  std::array<Windows, 2> windows;
  int length_count;
  /// What the filter fitted, for each reading.
  float unknown_share;
  /// The turn from the middle of the pilots to the late ones.
  Complex half_turn;
  /// At all pilots of both symbols.
  PerAntenna energy;

  std::span<const Windows> lengths() const { return std::span(windows).first(length_count); }
};

}  // namespace ranpool::nr
