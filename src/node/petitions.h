#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "base/time.h"

namespace ranpool::node {

/// A DU's host may only read the map's store. What its upper node would write, it sends to a server as a
/// *petition*. These pass between a process's nodes and its follower, on any threads.
class Petitions {
 public:
  struct Heard {
    std::string text;  ///< of a membership::Petition
    Nanos now = 0;     ///< the pool's time
    Nanos steady = 0;
  };
  using BySender = std::map<int, Heard>;

  // In a DU.

  /// An empty one withdraws it.
  void make(const std::string& text) {
    const std::scoped_lock lock(lock_);
    if (std::exchange(own_, text) != text) ++changes_;
  }
  std::string own() const {
    const std::scoped_lock lock(lock_);
    return own_;
  }
  /// Moves with `own`, and takes no lock.
  std::uint64_t changes() const { return changes_; }

  // In a server.

  /// It takes the place of that sender's last.
  void hear(int upper, Heard heard, bool wakes_follower) {
    const std::scoped_lock lock(lock_);
    heard_[upper] = std::move(heard);
    has_heard_any_ = true;
    if (wakes_follower) wake_();
  }
  BySender take() {
    const std::scoped_lock lock(lock_);
    return std::exchange(heard_, {});
  }
  bool has_heard_any() const { return has_heard_any_; }
  /// `wake` must not block or call these.
  void on_heard(std::function<void()> wake) {
    const std::scoped_lock lock(lock_);
    wake_ = std::move(wake);
  }

 private:
  mutable std::mutex lock_;
  std::string own_;
  BySender heard_;
  std::function<void()> wake_ = [] {};
  std::atomic<std::uint64_t> changes_ = 0;
  std::atomic<bool> has_heard_any_ = false;
};

}  // namespace ranpool::node
