#pragma once

#include <filesystem>
#include <mutex>
#include <thread>

#include "rig/wire/memif_link.h"

namespace ranpool::rig {

/// The switch's link to each server's present life, as the launcher's MemifPeer tells of them. A thread of
/// its own maps and unmaps their memory, so that no forwarding thread waits for that.
class MemifLinks {
 public:
  /// By server. Null for one that is dead.
  using All = std::vector<std::shared_ptr<MemifLink>>;

  /// Returns once it has those of the servers that are running.
  MemifLinks(const Wire& wire, const std::filesystem::path& run_folder, bool prefault);

  /// Brings a thread's copy up to date, if anything has changed since `version`.
  void refresh(All& copy, std::uint64_t& version) const {
    if (version_.load(std::memory_order_relaxed) == version) return;
    const std::scoped_lock lock(lock_);
    copy = links_;
    version = version_;
  }

 private:
  /// False if it told of no server.
  bool hear();
  void run(const std::stop_token& stop);

  int queues_;
  bool prefault_;
  live::Descriptor launcher_;
  All links_;
  All dead_;  ///< until no other thread has them
  mutable SpinLock lock_;
  std::atomic<std::uint64_t> version_ = 1;
  std::jthread thread_;
};

}  // namespace ranpool::rig
