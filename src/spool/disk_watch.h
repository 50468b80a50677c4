#pragma once

#include <atomic>

#include "protocol/timing.h"
#include "spool/disk_allowance.h"

namespace ranpool::spool {

/// Judges a disk that ACKs wait for (journal/ack-after-disk.md). Only `admits` and `is_sick` need no lock.
class DiskWatch {
 public:
  explicit DiskWatch(const protocol::Timing& timing);

  /// What the log shows at one of its steps.
  struct Sight {
    Nanos oldest = kNever;   ///< since when a block or a write has waited for its sync
    bool is_faulty = false;  ///< the latest write failed, files may be lost, or the spool is full
  };
  void on_synced(Nanos now, Nanos took);
  void look(Nanos now, Sight sight);
  /// A server that refuses writes no blocks, so only an empty write can show that its disk is well again.
  bool wants_probe(Nanos now) const;
  /// Whether a write that began then can still lead to an ACK.
  bool is_in_time(Nanos now, Nanos began) const { return now <= began + longest_wait_; }

  /// Whether blocks of these bytes would be synced in time. If so, they are booked. `waited` is as in
  /// PlanEntry.
  bool admits(std::int64_t bytes, int waited) { return !lags() && allowance_.take(bytes, waited); }
  /// It has lagged so much of late that sites should use other servers. So it is until it has first kept up.
  bool is_sick() const { return is_sick_.load(std::memory_order_relaxed); }

 private:
  bool lags() const { return lags_.load(std::memory_order_relaxed); }

  DiskAllowance allowance_;
  const Nanos longest_sync_;
  const Nanos longest_wait_;
  Nanos usual_sync_;
  Nanos synced_ = kLongAgo;
  Nanos looked_ = kNever;
  Nanos debt_ = 0;  ///< rises while it lags, and falls more slowly while it does not
  bool has_kept_up_ = false;
  std::atomic<bool> lags_ = true;
  std::atomic<bool> is_sick_ = true;
};

}  // namespace ranpool::spool
