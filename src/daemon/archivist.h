#pragma once

#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <vector>

#include "daemon/state/node_memory.h"
#include "history/syncer.h"

namespace ranpool::daemon {

/// A thread that moves some nodes' histories from their rings to RUN_DIR/history.
class Archivist {
 public:
  /// For nodes in service, whose history comes second to everything else.
  struct Limits {
    std::uint64_t bytes = 0;     ///< for each node; 0 keeps none
    std::chrono::seconds age{};  ///< 0 for any
    /// What to leave free on the disk. Histories are deleted for it, oldest first.
    std::function<std::uint64_t()> keep_free;
    /// Told why records are being dropped, at most once a minute.
    std::function<void(const std::string&)> on_trouble;
  };

  /// Without limits it keeps everything, in memory while the disk stalls, and gives up at the first failure.
  /// A node whose ring is full then waits for it.
  Archivist(const NodeMemory& memory, const std::vector<NodeId>& nodes, const std::filesystem::path& run_dir,
            std::optional<Limits> limits = {});
  ~Archivist() {
    stop_ = true;
    patience_.note_stop();
  }

  /// Whether it has given up. `finish` throws the cause.
  bool has_failed() const { return thread_.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }
  /// Moves what is left. Call it once the nodes have stopped.
  void finish();

 private:
  struct Kept {
    history::RingDrain drain;
    node::Counters* counters;
  };

  void take_all();
  void write_taken();
  void move_all();
  void move_within(const Limits& limits, Kept& node);
  void drop(const Limits& limits, Kept& node, const std::string& why);

  std::filesystem::path run_dir_;
  std::optional<Limits> limits_;
  std::vector<Kept> nodes_;
  std::optional<std::chrono::steady_clock::time_point> told_;
  std::atomic<bool> stop_ = false;
  history::SyncPatience patience_;
  history::Syncer syncer_{patience_};
  std::mutex mutex_;
  std::deque<std::pair<Kept*, history::RingDrain::Taken>> taken_;  ///< under the mutex
  std::atomic<std::size_t> taken_bytes_ = 0;
  std::future<void> thread_;
  std::future<void> taker_;  ///< only without limits
};

}  // namespace ranpool::daemon
