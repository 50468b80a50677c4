#pragma once

#include <cstdint>
#include <ctime>

#include "base/time.h"

namespace ranpool::live {

/// Nanoseconds of CLOCK_REALTIME: the clock that PTP disciplines, and that the kernel stamps packets with.
using WallNanos = std::int64_t;

inline constexpr WallNanos kWallSecond = 1'000'000'000;

constexpr WallNanos from_timespec(const timespec& time) { return time.tv_sec * kWallSecond + time.tv_nsec; }
constexpr timespec to_timespec(WallNanos time) { return {time / kWallSecond, time % kWallSecond}; }

struct Instant {
  WallNanos wall = 0;
  WallNanos monotonic = 0;  ///< for lengths of time, since the host may step its real-time clock
};

/// Within some tens of nanoseconds of the host's clocks. A step of those shows within 50 us.
Instant read_clocks();
inline WallNanos wall_now() { return read_clocks().wall; }
inline WallNanos monotonic_now() { return read_clocks().monotonic; }

/// True air time, which all nodes share.
class Timebase {
 public:
  Timebase() = default;
  /// Slot 0 starts at `epoch`, and an air second lasts `time_scale` wall seconds.
  Timebase(WallNanos epoch, double time_scale) : epoch_(epoch), scale_(time_scale), rate_(1 / time_scale) {}

  Nanos now() const { return at(wall_now()); }
  /// Runs at the rate of air time, from any start, and is never stepped.
  Nanos steady() const { return steady(read_clocks()); }
  Nanos steady(Instant time) const { return static_cast<Nanos>(static_cast<double>(time.monotonic) * rate_); }
  Nanos at(WallNanos time) const { return static_cast<Nanos>(static_cast<double>(time - epoch_) * rate_); }
  WallNanos wall_span(Nanos span) const { return static_cast<WallNanos>(static_cast<double>(span) * scale_); }
  /// How long to sleep for `time`: never negative, and at most `limit`.
  WallNanos wall_until(Nanos time, WallNanos limit) const {
    const double span = static_cast<double>(time - now()) * scale_;
    return span <= 0 ? 0 : span < static_cast<double>(limit) ? static_cast<WallNanos>(span) : limit;
  }

 private:
  WallNanos epoch_ = 0;
  double scale_ = 1;
  double rate_ = 1;
};

}  // namespace ranpool::live
