#pragma once

#include "live/clock.h"
#include "live/system.h"

namespace ranpool::test {

/// For a small pool on two CPUs that must have no late slot. Under ThreadSanitizer its bursts of large blocks
/// would take nearly all of both at the usual stretch.
#ifdef __SANITIZE_THREAD__
inline constexpr int kOnTimeScale = 300;
#else
inline constexpr int kOnTimeScale = 100;
#endif

/// Sleeps until this air time, and on for as long as the host stood still meanwhile. A pool that must have
/// drained by then so gets the same time to run on any host.
inline void let_run_until(const live::Timebase& timebase, Nanos time) {
  constexpr live::WallNanos kStep = live::kWallSecond / 100;
  constexpr live::WallNanos kStall = live::kWallSecond / 10;
  live::WallNanos now = live::wall_now();
  for (live::WallNanos end = now + timebase.wall_until(time, kNever); now < end;) {
    live::sleep_for(kStep);
    const live::WallNanos slept = live::wall_now() - now;
    if (slept > kStall) end += slept;
    now += slept;
  }
}

}  // namespace ranpool::test
