#include "live/clock.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <limits>

#if defined(__x86_64__)
#include <cpuid.h>
#include <x86intrin.h>
#endif

namespace ranpool::live {
namespace {

WallNanos ask_host(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return from_timespec(time);
}

// A stamp that is older may be from the other side of a step, if there has been one within a second.
constexpr WallNanos kDoubtfulAge = 5'000'000;

alignas(64) constinit std::atomic<WallNanos> steps = 0;
constinit std::atomic<WallNanos> last_step_at = -kWallSecond;

// Slewing moves both clocks, so only a step changes the lead. CLOCK_MONOTONIC stands while a host is
// suspended, and old slots would then seem due.
Instant ask_host() {
  static const Lead first = measure_lead(CLOCK_REALTIME);
  WallNanos known = steps.load(std::memory_order_relaxed);
  const auto differs = [&](Lead lead) {
    return std::abs(lead.value - first.value - known) > kLeastStep + first.doubt + lead.doubt;
  };
  const WallNanos wall = ask_host(CLOCK_REALTIME);
  WallNanos monotonic = ask_host(CLOCK_BOOTTIME);
  if (differs({wall - monotonic, 0})) {
    const Lead lead = measure_lead(CLOCK_REALTIME);
    monotonic = ask_host(CLOCK_BOOTTIME);
    if (differs(lead)) {
      last_step_at = monotonic;
      steps.compare_exchange_strong(known, lead.value - first.value);
    }
  }
  return {monotonic + first.value, monotonic};
}

#if defined(__x86_64__)

bool has_invariant_tsc() {
  std::array<unsigned, 4> leaf{};
  return __get_cpuid(0x8000'0007, leaf.data(), &leaf[1], &leaf[2], &leaf[3]) != 0 && (leaf[3] >> 8 & 1) != 0;
}

/// The host's clock waits for all of a thread's loads before it reads the time stamp counter, and a slot
/// path is mostly loads in flight. So a thread counts on from its last reading of the host's, for a short
/// while.
class Extrapolator {
 public:
  Instant now() {
    const std::uint64_t ticks = __rdtsc() - anchor_ticks_;
    if (ticks >= lasts_ticks_) return anchor();
    const auto since = static_cast<WallNanos>(static_cast<double>(static_cast<std::int64_t>(ticks)) * rate_);
    latest_ = std::max(latest_, anchor_.monotonic + since);
    return {anchor_.wall + (latest_ - anchor_.monotonic), latest_};
  }

 private:
  /// How soon a step of the host's clock shows. At NTP's greatest slew the error is 25 ns.
  static constexpr WallNanos kLasts = 50'000;
  static constexpr WallNanos kRateMeasuredOver = 5'000'000;
  static constexpr double kRatesAgree = 1e-3;
  /// A reading that takes longer was interrupted.
  static constexpr std::uint64_t kLongestReadingTicks = 2'000;

  [[gnu::noinline]] Instant anchor() {
    static const bool usable = has_invariant_tsc();
    const std::uint64_t before = __rdtsc();
    anchor_ = ask_host();
    anchor_ticks_ = __rdtsc();
    lasts_ticks_ = 0;
    if (usable && anchor_ticks_ - before < kLongestReadingTicks) {
      measure_rate();
      if (is_steady_) lasts_ticks_ = static_cast<std::uint64_t>(kLasts / rate_);
    }
    latest_ = std::max(latest_, anchor_.monotonic);
    return {anchor_.wall + (latest_ - anchor_.monotonic), latest_};
  }

  // It is believed only when two in a row agree, so a suspended or migrated host does no harm.
  void measure_rate() {
    if (anchor_.monotonic - measured_at_ < kRateMeasuredOver) return;
    const double rate = static_cast<double>(anchor_.monotonic - measured_at_) /
                        static_cast<double>(anchor_ticks_ - measured_ticks_);
    is_steady_ = std::abs(rate - rate_) < kRatesAgree * rate_;
    rate_ = rate;
    measured_at_ = anchor_.monotonic;
    measured_ticks_ = anchor_ticks_;
  }

  Instant anchor_;
  std::uint64_t anchor_ticks_ = 0;
  std::uint64_t lasts_ticks_ = 0;
  double rate_ = 0;  ///< nanoseconds a tick
  WallNanos latest_ = 0;
  WallNanos measured_at_ = 0;
  std::uint64_t measured_ticks_ = 0;
  bool is_steady_ = false;
};

#endif

}  // namespace

// The best of a few, since a thread may be interrupted between two readings.
Lead measure_lead(clockid_t clock) {
  Lead best{.doubt = std::numeric_limits<WallNanos>::max()};
  for (int tries = 0; tries < 4; ++tries) {
    const WallNanos before = ask_host(CLOCK_BOOTTIME);
    const WallNanos other = ask_host(clock);
    const WallNanos doubt = (ask_host(CLOCK_BOOTTIME) - before) / 2;
    if (doubt < best.doubt) best = {other - before - doubt, doubt};
  }
  return best;
}

Instant read_clocks() {
#if defined(__x86_64__)
  constinit thread_local Extrapolator extrapolator;
  return extrapolator.now();
#else
  return ask_host();
#endif
}

WallNanos host_steps() { return steps.load(std::memory_order_relaxed); }

WallNanos from_stamp(WallNanos stamp, WallNanos now) {
  const WallNanos time = stamp - host_steps();
  if (now - time <= kDoubtfulAge) return std::min(time, now);
  const WallNanos monotonic = ask_host().monotonic;
  return monotonic - last_step_at < kWallSecond ? now : time;
}

}  // namespace ranpool::live
