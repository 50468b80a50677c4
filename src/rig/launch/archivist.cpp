#include "rig/launch/archivist.h"

namespace ranpool::rig {
namespace {
constexpr live::WallNanos kInterval = live::kWallSecond / 50;
}

Archivist::Archivist(const RunMemory& memory, const std::vector<NodeId>& nodes,
                     const std::filesystem::path& run_dir, bool durable) {
  drains_.reserve(nodes.size());
  for (const NodeId node : nodes) drains_.emplace_back(memory.ring(node), run_dir, node, durable);
  thread_ = std::async(std::launch::async, [this] {
    // It may share a core with the thread that plays faults on time.
    live::yield_to_others(5);
    while (!stop_) {
      for (history::RingDrain& drain : drains_) drain.drain();
      live::sleep_for(kInterval);
    }
  });
}

void Archivist::finish() {
  stop_ = true;
  thread_.get();
  for (history::RingDrain& drain : drains_) drain.drain();
}

}  // namespace ranpool::rig
