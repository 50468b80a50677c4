#pragma once

#include <span>

#include "node/known_map.h"
#include "protocol/settings.h"

namespace ranpool::upper {

/// What one server said of a site. It is intact if its boot is older than any block that is not safe.
enum class Witness : std::uint8_t { kSilent, kHarmed, kIntact };

/// Each acknowledged block had holders in two failure domains. So while the servers that are harmed or silent
/// lie in one, every block that is not safe is on a server that has answered.
struct Harm {
  bool two_domains = false;
  bool unaccounted = false;  ///< a server that may hold blocks has neither answered nor been removed
  /// Whether the answers show all that is left.
  bool is_proof() const { return !two_domains || !unaccounted; }
};

/// A server that has been out since version `closed` holds nothing. A later removal is an operator's word
/// that it is dead, but only if `is_fresh`: the map was read after the blocks in question were acknowledged.
inline Harm weigh(const protocol::Settings& settings, const node::Members& members, bool is_fresh,
                  node::MapVersion closed, std::span<const Witness> servers) {
  Harm harm;
  NodeId harmed;
  for (int index = 0; index < settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    if (servers[index] == Witness::kIntact || members.is_out_since(server, closed)) continue;
    harm.unaccounted |= servers[index] == Witness::kSilent && !(members.of(server).is_out && is_fresh);
    harm.two_domains |= harmed && settings.apart(harmed, server);
    if (!harmed) harmed = server;
  }
  return harm;
}

}  // namespace ranpool::upper
