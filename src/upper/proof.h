#pragma once

#include <span>

#include "node/known_map.h"
#include "protocol/spread.h"

namespace ranpool::upper {

/// What one server said of a site. It is intact if its boot is older than any block that is not safe. One
/// that is harmed and could not read its spool has not shown all that it has. One that was cut off for a
/// moment is intact, unless another took its place.
enum class Witness : std::uint8_t { kSilent, kUnread, kHarmed, kCutOff, kLongCutOff, kIntact };

/// Each acknowledged block had holders in two failure domains. So while the servers that are harmed or silent
/// lie in one, every block that is not safe is on a server that has answered.
struct Harm {
  bool two_domains = false;
  bool unaccounted = false;         ///< a server that may hold blocks has neither answered nor been removed
  bool two_in_doubt = two_domains;  ///< counting those that were cut off
  /// Whether the answers show all that is left.
  bool is_proof() const { return !two_in_doubt || !unaccounted; }
};

/// A server that has been out since version `closed` holds nothing. A later removal is an operator's word
/// that it is dead, but only if `is_fresh`: the map was read after the blocks in question were acknowledged.
inline Harm weigh(const protocol::Settings& settings, const node::Members& members, bool is_fresh,
                  node::MapVersion closed, std::span<const Witness> servers) {
  Harm harm;
  protocol::Spread harmed(settings);
  protocol::Spread in_doubt(settings);
  for (int index = 0; index < settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    if (servers[index] == Witness::kIntact || members.is_out_since(server, closed)) continue;
    in_doubt.add(server);
    if (servers[index] >= Witness::kCutOff) continue;
    harm.unaccounted |= servers[index] != Witness::kHarmed && !(members.of(server).is_out && is_fresh);
    harmed.add(server);
  }
  // A long absence counts beside real harm, but an outage of the office's network alone raises no alarm.
  for (int index = 0; index < settings.servers && !harmed.is_empty(); ++index) {
    if (servers[index] == Witness::kLongCutOff) harmed.add(NodeId::server(index));
  }
  harm.two_domains = harmed.has_two_domains();
  harm.two_in_doubt = in_doubt.has_two_domains();
  return harm;
}

}  // namespace ranpool::upper
