#pragma once

#include "base/arena.h"
#include "node/node.h"
#include "protocol/edition.h"
#include "protocol/incarnations.h"
#include "protocol/invariant.h"
#include "protocol/key_scope.h"
#include "protocol/placement.h"
#include "protocol/planted.h"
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
  /// Whether a peer may rightly name a node that this one does not know yet. Such a message is skipped, and
  /// the rest of its datagram is read.
  bool may_be_behind() const { return settings.may_grow; }
  /// The process's configuration, if it is later than `settings`.
  const Edition* later_edition() const {
    const Edition* newest = settings.may_grow ? host.known_map().edition() : nullptr;
    return newest != nullptr && newest->exact.revision() > settings.revision() ? newest : nullptr;
  }
  /// Changes `settings`. All that was sized by them must follow in the same turn.
  void adopt(const Settings& later);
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

  /// A part that may grow has a copy of its own, since each changes in a turn of its own.
  const std::unique_ptr<Settings> own_settings;
  const Settings& settings;
  /// The same and unchanging, for a server's jobs.
  const Settings* job_settings;
  const Timing timing;
  const NodeId self;
  /// The part of a server that this is, or that a site belongs to.
  const std::uint8_t shard;
  const bool checks_invariants;
  const Boot boot;
  const std::uint32_t fingerprint;
  node::Host& host;
  node::Counters& counters;
  Arena arena;
  Incarnations incarnations;
  KeyScope key_scope{host};
  Nanos now = kLongAgo;
};

}  // namespace ranpool::protocol
