#pragma once

#include <filesystem>
#include <optional>

#include "live/system.h"
#include "rig/launch/deployment.h"

/// How `ranpool run` hands an outside program what its own children inherit: through a Unix socket,
/// DIR/outside/NODE, that only the folder's owner can reach. Keys stay off the disk, the node's port stays
/// bound through the program's crashes, and each side sees the other's end as the connection's.
namespace ranpool::rig {

/// Reads the names given to --outside. Throws InputError unless each is a server or an upper node of the
/// scenario that no event would signal.
std::vector<NodeId> outside_nodes(const Scenario& scenario, const std::vector<std::string>& names);

/// The launcher's side.
class Door {
 public:
  /// The descriptors, in a child's order, outlive it. `cpus` are those kept for the node to poll on, if any.
  Door(const std::filesystem::path& folder, NodeId node, std::vector<int> descriptors, std::vector<int> cpus);
  Door(const Door&) = delete;
  Door& operator=(const Door&) = delete;
  ~Door();

  /// Lets a waiting program in, unless the last one is still there. Never blocks.
  void answer();

 private:
  std::filesystem::path path_;
  std::vector<int> descriptors_;
  std::vector<int> cpus_;
  live::Descriptor listener_;
  std::optional<live::Descriptor> guest_;
};

}  // namespace ranpool::rig
