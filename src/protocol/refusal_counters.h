#pragma once

#include <array>

#include "node/counters.h"
#include "protocol/messages.h"

namespace ranpool::protocol {

/// Where a refusal is counted. Both servers of a pair may refuse one attempt, and its site counts it once.
struct RefusalCounters {
  node::Counter at_server;
  node::Counter at_site;
};

/// By Refusal::Cause.
inline constexpr std::array<RefusalCounters, 8> kRefusalCounters = {{
    {node::Counter::refused_cores, node::Counter::refused_for_cores},
    {node::Counter::refused_link, node::Counter::refused_for_link},
    {node::Counter::refused_site_link, node::Counter::refused_for_site_link},
    {node::Counter::refused_port, node::Counter::refused_for_port},
    {node::Counter::refused_memory, node::Counter::refused_for_memory},
    {node::Counter::refused_alone, node::Counter::refused_for_alone},
    {node::Counter::refused_warrant, node::Counter::refused_for_warrant},
    {node::Counter::refused_disk, node::Counter::refused_for_disk},
}};

constexpr bool is_valid(Refusal::Cause cause) {
  return static_cast<std::size_t>(cause) < kRefusalCounters.size();
}
constexpr RefusalCounters counters_of(Refusal::Cause cause) {
  return kRefusalCounters.at(static_cast<std::size_t>(cause));
}

/// All that a server has refused.
inline std::int64_t refusals(const node::Counters& of_server) {
  std::int64_t sum = 0;
  for (const RefusalCounters& cause : kRefusalCounters) sum += of_server.get(cause.at_server);
  return sum;
}

}  // namespace ranpool::protocol
