#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "node/task_queue.h"

namespace ranpool::live {

/// The task queue as a server's cores share it. Idle cores poll flags that change only when a lane fills or
/// empties, so they leave the lock's cache line to those that work.
class JobBoard {
 public:
  explicit JobBoard(int lanes);

  bool has_waiting(int lane) const { return waiting_[lane].value.load(std::memory_order_relaxed); }
  bool has_done() const { return done_.value.load(std::memory_order_relaxed); }

  /// Takes the jobs away.
  void post(std::vector<node::Job*>& jobs);
  /// Appends the jobs that are done.
  void collect(std::vector<node::Job*>& jobs);

  /// Nothing if the lane is empty or another core is at the board.
  std::optional<node::Step> take(int lane, Nanos now);
  /// Returns the job's `finish` if that is next; otherwise, if `take_more`, the lane's most urgent step.
  std::optional<node::Step> complete(const node::Step& step, Nanos spent, Nanos now, bool take_more);

 private:
  struct alignas(64) Flag {
    std::atomic<bool> value = false;
    void set(bool wanted);
  };

  bool try_lock();
  void lock();
  void unlock(int changed_lane);

  std::vector<Flag> waiting_;
  Flag done_;
  alignas(64) std::atomic<bool> locked_ = false;
  node::TaskQueue queue_;
};

}  // namespace ranpool::live
