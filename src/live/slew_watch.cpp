#include "live/slew_watch.h"

#include <cstdlib>
#include <utility>

namespace ranpool::live {
namespace {

// A node that is this close to its host's time goes with it, since all hosts may be slewing a leap second
// away.
constexpr Nanos kAtHostsTime = millis(10);
// One that has been waiting for its host meets it within this.
constexpr Nanos kMet = micros(250);
// Below one part in this many, the daemon may only be correcting the oscillator, by 500 ppm at most.
constexpr WallNanos kSlowestSlew = 500;
// Linux slews by a tenth at most. CLOCK_BOOTTIME gains more only in a suspension, and that time has passed.
constexpr WallNanos kFastestSlew = 8;
constexpr WallNanos kShortestSuspension = 50'000'000;
constexpr Nanos kOverAfter = millis(20);
// Peers correct a node by less than this for other reasons.
constexpr Nanos kLeastJudged = millis(1);
// A slew that goes on so far beyond the host's error mends none.
constexpr Nanos kMostBeyondError = millis(250);

}  // namespace

// Taking a slew out changes the host's lead by as much, unless the node's peers put it back.
bool SlewWatch::is_raw_clock_wrong(Nanos host_lead) const {
  const Nanos taken_out = std::abs(hidden());
  return (taken_out > kLeastJudged && std::abs(host_lead - lead_before_) < taken_out / 2) ||
         taken_out > std::abs(lead_before_) + kMostBeyondError;
}

Nanos SlewWatch::look(const Timebase& timebase, Nanos time, Nanos host_lead) {
  const Nanos since = time - std::exchange(looked_, time);
  const bool has_arrived = std::abs(host_lead) <= (hidden() == 0 ? kAtHostsTime : kMet);
  const std::optional<Lead> before =
      std::exchange(raw_, has_arrived ? std::nullopt : std::optional(measure_lead(CLOCK_MONOTONIC_RAW)));
  Nanos slewed = 0;
  if (before && raw_) {
    const WallNanos elapsed = timebase.wall_span(since);
    const WallNanos gained = before->value - raw_->value;
    if (std::abs(gained) > elapsed / kSlowestSlew + before->doubt + raw_->doubt &&
        std::abs(gained) < kShortestSuspension + std::abs(elapsed - gained) / kFastestSlew) {
      slewed = timebase.steady({.monotonic = gained});
      last_slewed_ = time;
    }
  }
  if (hidden() == 0) lead_before_ = host_lead;
  const bool is_over = has_arrived || time > last_slewed_ + kOverAfter;
  goes_with_host_ = !is_over && (goes_with_host_ || is_raw_clock_wrong(host_lead));
  if (goes_with_host_) slewed = 0;
  hidden_ = is_over || goes_with_host_ ? 0 : hidden() + slewed;
  return -slewed;
}

}  // namespace ranpool::live
