#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "live/system.h"

namespace ranpool::ops {

/// Does something once a second on a thread of low priority, and a last time when it is destroyed.
class Chore {
 public:
  /// `work` does not throw.
  explicit Chore(std::function<void(bool last)> work)
      : thread_([work = std::move(work)](const std::stop_token& stop) {
          live::yield_to_others(kNiceness);
          std::mutex mutex;
          std::condition_variable_any stopped;
          std::unique_lock lock(mutex);
          for (bool last = false; !last;) {
            last =
                stopped.wait_for(lock, stop, std::chrono::seconds(1), [&] { return stop.stop_requested(); });
            work(last);
          }
        }) {}

  static constexpr int kNiceness = 10;

 private:
  std::jthread thread_;
};

}  // namespace ranpool::ops
