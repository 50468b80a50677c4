#include "live/idler.h"

#include "live/environment.h"

namespace ranpool::live {
namespace {

// A look at the socket takes its cache lines from whoever is sending to it, so looks are spaced.
constexpr WallNanos kPollInterval = 2'000;
// About 0.4 us. A thread that pauses leaves its core to the other hardware thread.
constexpr int kPausesPerLook = 16;

}  // namespace

void Idler::idle(const Timebase& timebase, Nanos until) {
  if (polls_) {
    const WallNanos end = wall_now() + timebase.wall_until(until, kPollInterval);
    for (WallNanos now = wall_now(); now < end; now = wall_now()) {
      for (int pause = 0; pause < kPausesPerLook; ++pause) spin_pause();
    }
  } else if (std::exchange(worked_, false)) {
    sleep_for(timebase.wall_span(kNap));
  } else {
    wait_(timebase.wall_until(until, kLongestSleep));
  }
}

}  // namespace ranpool::live
