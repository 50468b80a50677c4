#pragma once

#include <atomic>

#include "base/time.h"

namespace ranpool::spool {

/// The bytes of blocks that a server admits in a slot, if ACKs wait for its disk. There is no limit until
/// writes grow too long. It is then cut quickly, and raised slowly while it binds. Only `take` needs no lock.
class DiskAllowance {
 public:
  /// Whether to admit the bytes. Those that have `waited` through more refusals may run further into debt, so
  /// the order in which plans arrive starves nobody.
  bool take(std::int64_t bytes, int waited);
  void on_write(Nanos now, bool was_slow);
  void refill(Nanos now);

 private:
  static constexpr std::int64_t kNoLimit = std::int64_t{1} << 30;

  std::atomic<std::int64_t> limit_ = kNoLimit;
  std::atomic<std::int64_t> balance_ = kNoLimit;
  std::atomic<bool> has_refused_ = false;
  std::int64_t refilled_to_ = kNoLimit;
  std::int64_t usually_taken_ = 0;  ///< in a slot
  Slot refilled_ = slot_at(kLongAgo);
  Nanos cut_ = kLongAgo;
  bool was_slow_ = false;
};

}  // namespace ranpool::spool
