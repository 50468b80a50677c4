#pragma once

#include "daemon/state/node_memory.h"
#include "membership/follower_thread.h"
#include "ops/monitor.h"

namespace ranpool::daemon {

/// A follower's process that logs to `monitor`, and gives these nodes their orders. The arguments outlive it.
inline membership::Follower::Process following(const NodeMemory& memory, const std::vector<NodeId>& nodes,
                                               node::KnownMap& known_map, const ops::Monitor& monitor) {
  membership::Follower::Process process{{},
                                        &known_map,
                                        [&memory](NodeId node) -> node::Duty& { return memory.duty(node); },
                                        [&monitor](bool trouble, const std::string& text) {
                                          monitor.log(trouble ? spdlog::level::warn : spdlog::level::info,
                                                      text);
                                        }};
  for (const NodeId node : nodes) process.nodes.push_back({node, &memory.counters(node)});
  return process;
}

}  // namespace ranpool::daemon
