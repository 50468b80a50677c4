#include "spool/disk_allowance.h"

#include <algorithm>
#include <utility>

namespace ranpool::spool {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
constexpr std::int64_t kLeastLimit = 2048;
constexpr int kMostWaited = 32;
constexpr int kSlotsAveraged = 8;
// What is admitted reaches the disk about this much later.
constexpr Nanos kTimeToShow = millis(2);
// It doubles in about 90 ms.
constexpr int kRaisedByOneIn = 256;

}  // namespace

bool DiskAllowance::take(std::int64_t bytes, int waited) {
  if (balance_.load(kRelaxed) <= -limit_.load(kRelaxed) * std::min(waited, kMostWaited) / kMostWaited) {
    has_refused_.store(true, kRelaxed);
    return false;
  }
  balance_.fetch_sub(bytes, kRelaxed);
  return true;
}

// Any disk has a slow write now and then. One that gets too many bytes has them in a row.
void DiskAllowance::on_write(Nanos now, bool was_slow) {
  if (!std::exchange(was_slow_, was_slow) || !was_slow || now < cut_ + kTimeToShow) return;
  // An idle disk that is slow would be so with any limit.
  if (usually_taken_ < kLeastLimit) return;
  cut_ = now;
  limit_.store(std::max(std::min(limit_.load(kRelaxed), usually_taken_) * 3 / 4, kLeastLimit), kRelaxed);
}

void DiskAllowance::refill(Nanos now) {
  if (std::exchange(refilled_, slot_at(now)) == slot_at(now)) return;
  std::int64_t limit = limit_.load(kRelaxed);
  if (has_refused_.exchange(false, kRelaxed) && !was_slow_)
    limit_.store(limit = std::min(limit + limit / kRaisedByOneIn, kNoLimit), kRelaxed);
  const std::int64_t left = balance_.load(kRelaxed);
  usually_taken_ += (refilled_to_ - left - usually_taken_) / kSlotsAveraged;
  refilled_to_ = std::min(left + limit, limit);
  balance_.fetch_add(refilled_to_ - left, kRelaxed);
}

}  // namespace ranpool::spool
