#pragma once

#include <tuple>
#include <vector>

#include "protocol/settings.h"

namespace ranpool::protocol {

/// When the sites send one tick's samples. Each spreads its own evenly, so the window's length says how many
/// bytes the tick may have of the link and of each port.
struct SampleWindow {
  Nanos start = 0;  ///< from Timing::samples_ready. Before that, only its first kEarlySymbols are sent
  Nanos length = kSlotTime;

  Nanos end() const { return start + length; }
  double slots() const { return static_cast<double>(length) / kSlotTime; }
  constexpr auto fields() { return std::tie(start, length); }
  bool operator==(const SampleWindow&) const = default;
};

/// With `Settings::by_symbol`, a window may start once this many symbols have ended. Fewer would not keep the
/// link busy until the slot's end.
inline constexpr int kEarlySymbols = 6;
inline constexpr Nanos kMostEarly = kSlotTime * (kSymbolsPerSlot - kEarlySymbols) / kSymbolsPerSlot;

/// Server, before its first grant of a slot whose window is not the plain one.
struct Pace {
  static constexpr std::uint8_t kType = 79;
  Slot slot = 0;
  SampleWindow window;
  constexpr auto fields() { return std::tie(slot, window); }
};

/// Owner, once the dealer has told it what all sites ask: the link and the ports have room for the slot's
/// samples in this much of their window (journal/early-samples.md).
struct Haste {
  static constexpr std::uint8_t kType = 163;
  Slot slot = 0;
  Nanos time = 0;
  constexpr auto fields() { return std::tie(slot, time); }
};

/// How far the pool's windows are on the way from the plain ones to the longest.
using Stretch = std::uint8_t;
inline constexpr Stretch kUnknownStretch = 0;  ///< no load has been seen yet, so it counts as full
inline constexpr Stretch kNoStretch = 1;
inline constexpr Stretch kFullStretch = 255;

/// Shares the link's time among the ticks. A tick that may have more samples than those after it, as under
/// TDD, takes of their time, as far as the deadline lets it. At any one stretch, no two windows overlap.
class SampleWindows {
 public:
  explicit SampleWindows(const Settings& settings);

  SampleWindow at(Slot tick, Stretch stretch) const;
  /// The most by which any tick's last sample is later than in the plain window.
  Nanos delay(Stretch stretch) const;
  /// Whether the link may idle after the tick's plain window. So may the cores before it.
  bool stands_out(Slot tick) const { return full(tick).length > kSlotTime; }
  /// The least at which the tick's window is this long, or as long as it gets.
  Stretch stretch_for(Slot tick, Nanos length) const;

 private:
  const SampleWindow& full(Slot tick) const {
    const Slot period = std::ssize(full_);
    return full_[(tick % period + period) % period];
  }

  std::vector<SampleWindow> full_;  ///< of each tick until the carriers' patterns repeat
};

}  // namespace ranpool::protocol
