#pragma once

#include <algorithm>
#include <cstdint>

namespace ranpool::connector {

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
