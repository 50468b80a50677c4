#pragma once

#include <cstdint>
#include <ctime>

#include "base/time.h"

namespace ranpool::live {

/// Nanoseconds of CLOCK_REALTIME, the clock that PTP disciplines, less its steps since this process began.
using WallNanos = std::int64_t;

inline constexpr WallNanos kWallSecond = 1'000'000'000;
/// Smaller steps of the host's clock show once they add up to this.
inline constexpr WallNanos kLeastStep = 5'000;

constexpr WallNanos from_timespec(const timespec& time) { return time.tv_sec * kWallSecond + time.tv_nsec; }
constexpr timespec to_timespec(WallNanos time) { return {time / kWallSecond, time % kWallSecond}; }

struct Instant {
  WallNanos wall = 0;
  WallNanos monotonic = 0;  ///< the same for all of the host's processes
};

/// Within some tens of nanoseconds of the host's clocks.
Instant read_clocks();
inline WallNanos wall_now() { return read_clocks().wall; }
inline WallNanos monotonic_now() { return read_clocks().monotonic; }
/// The sum of those steps. One shows within 50 us, if the clocks are being read.
WallNanos host_steps();
/// How far one of the host's clocks is ahead of CLOCK_BOOTTIME, give or take `doubt`.
struct Lead {
  WallNanos value = 0;
  WallNanos doubt = 0;
};
Lead measure_lead(clockid_t clock);
/// When a packet came that the kernel stamped with CLOCK_REALTIME, and that was read at `now`.
WallNanos from_stamp(WallNanos stamp, WallNanos now);

/// Air time, as the host's clock gave it when this process began. It is never stepped.
class Timebase {
 public:
  Timebase() = default;
  /// Slot 0 starts at `epoch`, and an air second lasts `time_scale` wall seconds.
  Timebase(WallNanos epoch, double time_scale) : epoch_(epoch), scale_(time_scale), rate_(1 / time_scale) {}

  Nanos now() const { return at(wall_now()); }
  /// Runs at the rate of air time, from the host's boot.
  Nanos steady() const { return steady(read_clocks()); }
  Nanos steady(Instant time) const { return static_cast<Nanos>(static_cast<double>(time.monotonic) * rate_); }
  Nanos at(WallNanos time) const { return static_cast<Nanos>(static_cast<double>(time - epoch_) * rate_); }
  /// `steady() - now()`.
  Nanos steady_lead() const {
    const Instant time = read_clocks();
    return steady({.monotonic = epoch_ - (time.wall - time.monotonic)});
  }
  /// How far the host's clock has been stepped ahead of `now`.
  Nanos host_lead() const { return steady({.monotonic = host_steps()}); }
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
