#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

namespace ranpool::connector {

/// How far the pool's frames are off those of OCUDU's Open Fronthaul, which start on the host's whole 10 ms.
/// The pool's clock was read between two readings of the host's. Nothing if that may explain the difference.
inline std::optional<std::chrono::microseconds> frame_error(std::chrono::nanoseconds host_before,
                                                            std::chrono::nanoseconds pool,
                                                            std::chrono::nanoseconds host_after) {
  constexpr std::chrono::milliseconds kFrame{10};
  constexpr std::chrono::microseconds kHarmless{100};
  const auto doubt = (host_after - host_before) / 2;
  const auto phase = std::chrono::abs((host_before + doubt - pool) % kFrame);
  const auto error = std::min(phase, kFrame - phase);
  if (error <= kHarmless + doubt) return std::nullopt;
  return std::chrono::round<std::chrono::microseconds>(error);
}

/// Finds the pool's frame for each slot of a radio that has its own clock. A slot is never announced early,
/// so the earliest match is the true one. But only recent ones count, since either clock may be stepped, and
/// OCUDU's numbers may wrap in a pause.
class FrameMatcher {
 public:
  using Slot = std::int64_t;

  /// It follows the last `window` slots at least, and twice as many at most.
  explicit FrameMatcher(Slot window) : window_(window) {}

  /// `next_like` is the pool's next slot that has the same place in its frame, and `in_step` is the one that
  /// follows from the last answer.
  Slot match(Slot next_like, Slot in_step) {
    const Slot lag = next_like - in_step;
    least_lag_ = std::min(least_lag_, lag);
    if (lag >= 0 && next_like < window_end_) return in_step;
    const Slot chosen = in_step + least_lag_;
    least_lag_ = next_like - chosen;
    window_end_ = next_like + window_;
    return chosen;
  }

 private:
  Slot window_;
  Slot window_end_ = INT64_MIN;
  Slot least_lag_ = 0;  ///< in this window
};

}  // namespace ranpool::connector
