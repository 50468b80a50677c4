#pragma once

#include "daemon/state/node_memory.h"
#include "membership/follower.h"
#include "ops/monitor.h"

namespace ranpool::daemon {

/// Follows the folder's pool map for these nodes. The other arguments outlive it.
inline membership::Follower follow_map(const protocol::Settings& settings,
                                       const std::filesystem::path& folder, const NodeMemory& memory,
                                       const std::vector<NodeId>& nodes, const ops::Monitor& monitor,
                                       std::function<void(const membership::Roster&)> on_roster = {},
                                       std::vector<NodeId> spares = {}) {
  membership::Follower::Process process{
      {},
      [&memory](NodeId node) -> node::Duty& { return memory.control(node).duty; },
      [&monitor](bool trouble, const std::string& text) {
        monitor.log(trouble ? spdlog::level::warn : spdlog::level::info, text);
      },
      std::move(on_roster)};
  process.spares = std::move(spares);
  for (const NodeId node : nodes) process.nodes.push_back({node, &memory.counters(node)});
  return {settings, membership::open_store(folder), std::move(process)};
}

}  // namespace ranpool::daemon
