#pragma once

#include <future>
#include <thread>

#include "membership/follower.h"

namespace ranpool::membership {

/// Has a Follower look at least once a second, and at once when an upper node has a wish. It has a thread of
/// its own, so that a store that is slow or away delays no slot.
class FollowerThread {
 public:
  /// A node that starts should know its orders, but a store that hangs must not keep it from serving.
  static constexpr Millis kFirstWait{250};

  /// Returns once it has tried to read the map, or after `first_wait`. `settings` outlives it.
  /// Given `cpus`, the thread keeps out of the way by running there. Otherwise it does so by a low priority,
  /// unless an upper node waits for it.
  FollowerThread(const protocol::Settings& settings, Stores stores, Follower::Process process,
                 Millis first_wait = kFirstWait, std::vector<int> cpus = {});
  FollowerThread(const FollowerThread&) = delete;
  FollowerThread& operator=(const FollowerThread&) = delete;
  ~FollowerThread();

  /// Call it once a second. A look at a hung mount never ends, and so cannot say that the map is out of
  /// reach.
  void watch();

 private:
  void follow(std::promise<void>& looked, const std::stop_token& stop);
  /// For the next wait, which a wish from now on cuts short.
  std::stop_source begin_round();
  void wake();
  std::optional<MapStore::Stored> look(const std::stop_token& stop);

  Stores stores_;
  node::Turns* turns_;
  node::KnownMap& known_map_;
  Follower follower_;
  std::vector<int> cpus_;
  std::mutex lock_;
  std::stop_source round_;
  std::atomic<int> seconds_in_look_ = 0;
  std::jthread thread_;
};

}  // namespace ranpool::membership
