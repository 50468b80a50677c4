#pragma once

#include <optional>

#include "daemon/node_options.h"
#include "live/system.h"

/// How a program takes a node's place under a launcher: through a Unix socket, DIR/outside/NODE, it is handed
/// what the launcher's own children inherit.
namespace ranpool::daemon {

std::filesystem::path door_of(const std::filesystem::path& folder, NodeId node);
bool has_hung_up(const live::Descriptor& connection, int wait_ms);
/// The one message is a number that is not a CPU, and then the CPUs, since an empty message would read as the
/// connection's end.
MutableBytes bytes_of(std::vector<int>& numbers);

class Visit {
 public:
  static bool has_door(const std::filesystem::path& folder, NodeId node);

  /// Throws InputError if the run is over, or another program plays the node.
  Visit(const std::filesystem::path& folder, NodeId node);

  /// All descriptors but the keys' are the caller's to close.
  const Handed& handed() const { return handed_; }
  const std::vector<int>& cpus() const { return cpus_; }
  /// Waits this long for the run to end.
  bool has_ended(int wait_ms) const;

 private:
  live::Descriptor connection_;
  Handed handed_;
  std::optional<live::Descriptor> keys_;
  std::vector<int> cpus_;
};

}  // namespace ranpool::daemon
