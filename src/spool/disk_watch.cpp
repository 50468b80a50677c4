#include "spool/disk_watch.h"

#include <algorithm>
#include <utility>

namespace ranpool::spool {
namespace {

// With these, one slow write of a good disk refuses nothing once it is over, and two in a row do.
constexpr int kWritesAveraged = 8;
constexpr int kWorstSample = 4;
// A move of a site costs some of its soft state, so a short stall is only refused through.
constexpr Nanos kSickDebt = millis(10);
// So a disk becomes sick in the end if it lags for more than a fifth of the time.
constexpr int kSlowerRepayment = 4;
constexpr Nanos kProbeWhileSick = millis(2);
constexpr Nanos kProbeWhileIdle = millis(250);

}  // namespace

DiskWatch::DiskWatch(const protocol::Timing& timing)
    : longest_sync_(timing.longest_sync),
      longest_wait_(timing.last_result - timing.samples_due),
      usual_sync_(longest_sync_ + longest_sync_ / 4) {}

void DiskWatch::on_synced(Nanos now, Nanos took) {
  synced_ = now;
  allowance_.on_write(now, took > longest_sync_);
  usual_sync_ += (std::min(took, kWorstSample * longest_sync_) - usual_sync_) / kWritesAveraged;
}

void DiskWatch::look(Nanos now, Sight sight) {
  allowance_.refill(now);
  const bool lags =
      sight.is_faulty || usual_sync_ > longest_sync_ || !is_in_time(now, std::min(sight.oldest, now));
  // A stall of this server, or a step of its clock, says nothing of the disk.
  const Nanos passed = std::min(now - std::min(std::exchange(looked_, now), now), 2 * kSlotTime);
  debt_ = std::clamp<Nanos>(debt_ + (lags ? passed : -passed / kSlowerRepayment), 0, kSickDebt);
  if (!lags && !std::exchange(has_kept_up_, true)) debt_ = 0;
  if (debt_ == kSickDebt || (debt_ == 0 && !lags)) is_sick_.store(lags, std::memory_order_relaxed);
  lags_.store(lags, std::memory_order_relaxed);
}

bool DiskWatch::wants_probe(Nanos now) const {
  if (lags() && debt_ < kSickDebt) return true;
  return now >= synced_ + (is_sick() ? kProbeWhileSick : kProbeWhileIdle);
}

}  // namespace ranpool::spool
