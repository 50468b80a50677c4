#pragma once

#include "base/arena.h"
#include "node/node.h"
#include "protocol/incarnations.h"
#include "protocol/planted.h"
#include "protocol/pool_map.h"
#include "protocol/settings.h"
#include "protocol/timing.h"

namespace ranpool::protocol {

/// What all parts of one node share.
struct Context {
  Context(const Settings& node_settings, NodeId node, node::Host& node_host, std::size_t arena_bytes,
          std::size_t prefault_bytes, int server_shard = 0);

  /// Whether the sender is the present life of a node of this pool that has the same settings. Counts it if
  /// its settings differ.
  bool accepts(const node::Datagram& datagram);
  /// The same of any life, for the blocks that a replaced server hands over.
  bool is_of_this_pool(const node::Envelope& envelope) const;
  bool is_server(NodeId node) const {
    return node.kind() == NodeKind::kServer && node.index() < settings.servers;
  }
  /// Keeps a part of a datagram beyond the call that brought it. False if the arena is full.
  Slice keep(const node::Datagram& datagram, Bytes part);
  /// For a datagram that this node sends now.
  node::Envelope envelope(NodeId to, NodeId also_to = {}) const {
    return {self, to, also_to, host.life(), fingerprint, now, shard, boot};
  }
  template <bool CompiledIn = RANPOOL_PLANTS_BUGS>
  bool planted(PlantedBug bug) const {
    return is_planted<CompiledIn>(settings, bug);
  }
  /// A recent time of this node's clock, on one that nobody steps. For spans.
  Nanos steady(Nanos time) const { return time - host.steady_lead(); }
  void count(node::Counter counter, std::int64_t amount = 1) { counters.add(counter, amount); }

  const Settings& settings;
  const Timing timing;
  const NodeId self;
  /// The part of a server that this is, or that a site belongs to.
  const std::uint8_t shard;
  const Boot boot;
  const std::uint32_t fingerprint;
  node::Host& host;
  node::Counters& counters;
  Arena arena;
  Incarnations incarnations;
  Nanos now = kLongAgo;
};

}  // namespace ranpool::protocol
