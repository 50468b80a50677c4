#pragma once

#include <future>
#include <vector>

#include "rig/launch/run_memory.h"

namespace ranpool::rig {

/// A thread that moves some nodes' histories from their rings to RUN_DIR/history.
class Archivist {
 public:
  Archivist(const RunMemory& memory, const std::vector<NodeId>& nodes, const std::filesystem::path& run_dir,
            bool durable = false);
  ~Archivist() { stop_ = true; }

  /// Whether it has given up, on a full disk for one. `finish` throws the cause.
  bool has_failed() const { return thread_.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }
  /// Moves what is left. Call it once the nodes have stopped.
  void finish();

 private:
  std::vector<history::RingDrain> drains_;
  std::atomic<bool> stop_ = false;
  std::future<void> thread_;
};

}  // namespace ranpool::rig
