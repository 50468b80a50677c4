#pragma once

#include "daemon/state/node_memory.h"
#include "rig/capture/buffer.h"
#include "rig/scenario/scenario.h"
#include "rig/switch/port_stats.h"

namespace ranpool::rig {

using daemon::all_nodes;

inline constexpr std::size_t kMaxSwitchPorts = 16;

/// What the switch keeps beside the parts of any node.
std::vector<daemon::Need> switch_needs(const Scenario& scenario, std::size_t capture_bytes);
PortStats port_stats(const daemon::NodeMemory& memory, std::size_t port);
CaptureBuffer capture_of(const daemon::NodeMemory& memory);

/// The memory of all of a live run's nodes.
class RunMemory : public daemon::NodeMemory {
 public:
  /// Lays out an empty file.
  RunMemory(const Scenario& scenario, const live::Descriptor& file);

  PortStats port_stats(std::size_t port) const { return rig::port_stats(*this, port); }
  CaptureBuffer capture() const { return capture_of(*this); }
};

}  // namespace ranpool::rig
