#include "live/idler.h"

#include "live/environment.h"

namespace ranpool::live {
namespace {

// A look at the socket takes its cache lines from whoever is sending to it, so looks are spaced.
constexpr WallNanos kPollInterval = 2'000;
// About 0.4 us. A thread that pauses leaves its core to the other hardware thread.
constexpr int kPausesPerLook = 16;
// One is no sign of more: a site's two servers answer at the same moment.
constexpr int kShortWaitsBeforeNaps = 2;

}  // namespace

void Idler::idle(const Timebase& timebase, Nanos until) {
  if (polls_) {
    const WallNanos end = wall_now() + timebase.wall_until(until, kPollInterval);
    for (WallNanos now = wall_now(); now < end; now = wall_now()) {
      for (int pause = 0; pause < kPausesPerLook; ++pause) spin_pause();
    }
    return;
  }
  if (!std::exchange(worked_, false)) short_waits_ = 0;
  if (short_waits_ == kShortWaitsBeforeNaps) return sleep_for(timebase.wall_span(kNap));
  const Nanos began = timebase.now();
  wait_(timebase.wall_until(until, kLongestSleep));
  short_waits_ = timebase.now() - began < kNap ? short_waits_ + 1 : 0;
}

}  // namespace ranpool::live
