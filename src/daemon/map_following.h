#pragma once

#include <unistd.h>

#include "daemon/state/node_memory.h"
#include "membership/follower_thread.h"
#include "ops/monitor.h"

namespace ranpool::daemon {

/// Follows the folder's pool map for these nodes. The other arguments outlive it.
inline membership::FollowerThread follow_map(const protocol::Settings& settings,
                                             const std::filesystem::path& folder, const NodeMemory& memory,
                                             const std::vector<NodeId>& nodes, node::KnownMap& known_map,
                                             const ops::Monitor& monitor,
                                             std::function<void(const membership::Roster&)> on_roster = {},
                                             std::vector<NodeId> spares = {}) {
  membership::Follower::Process process{
      {},
      &known_map,
      [&memory](NodeId node) -> node::Duty& { return memory.control(node).duty; },
      [&monitor](bool trouble, const std::string& text) {
        monitor.log(trouble ? spdlog::level::warn : spdlog::level::info, text);
      },
      std::move(on_roster),
      std::move(spares)};
  for (const NodeId node : nodes) process.nodes.push_back({node, &memory.counters(node)});
  return {settings, membership::open_store(folder), std::move(process)};
}

/// For a process of `ranpool run`, whose launcher gives the orders and keeps the log. It reads on the
/// launcher's CPUs, since its own may all poll.
inline membership::FollowerThread follow_map_supervised(const protocol::Settings& settings,
                                                        const std::filesystem::path& folder,
                                                        node::KnownMap& known_map) {
  return {settings,
          membership::open_store(folder),
          {{}, &known_map},
          membership::FollowerThread::kFirstWait,
          live::allowed_cpus(getppid())};
}

}  // namespace ranpool::daemon
