#pragma once

#include <future>
#include <thread>

#include "membership/follower.h"

namespace ranpool::membership {

/// Has a Follower look at least once a second, on a thread of low priority, so that a store that is slow or
/// away delays no slot.
class FollowerThread {
 public:
  /// A node that starts should know its orders, but a store that hangs must not keep it from serving.
  static constexpr Millis kFirstWait{250};

  /// Returns once it has tried to read the map, or after `first_wait`. `settings` outlives it.
  /// Given `cpus`, the thread keeps out of the way by running there, and keeps its priority.
  FollowerThread(const protocol::Settings& settings, std::unique_ptr<MapStore> store,
                 Follower::Process process, Millis first_wait = kFirstWait, std::vector<int> cpus = {});

 private:
  void follow(std::promise<void>& looked, const std::stop_token& stop);

  std::unique_ptr<MapStore> store_;
  Follower follower_;
  std::vector<int> cpus_;
  std::jthread thread_;
};

}  // namespace ranpool::membership
