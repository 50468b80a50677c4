#pragma once

#include <functional>
#include <vector>

#include "node/scheduler.h"
#include "protocol/outbox.h"
#include "server/liveness/liveness.h"

namespace ranpool::server {

/// One shard's view of the other servers, which changes only when it looks, and the batches that go to the
/// same shard on each.
class Peers {
 public:
  enum class Change : std::uint8_t { kSuspect, kCleared, kDown, kRestarted };
  using Listener = std::function<void(NodeId, Change)>;

  /// A batch that is due this soon goes now, since the next round would be well past its time.
  static constexpr Nanos kSoon = node::Scheduler::kShortestInterval / 2;

  Peers(protocol::Context& context, Liveness& liveness, Listener listener);

  Liveness& host() const { return liveness_; }
  const protocol::Placement& placement() const { return *placement_; }
  void grow(const protocol::Placement& placement) {
    placement_ = &placement;
    map_changes_ = UINT64_MAX;
  }
  std::span<const NodeId> contacts() const { return liveness_.contacts(); }
  /// From now on the two exchange beacons.
  void work_with(NodeId server) { liveness_.add_contact(server); }
  /// The two share a slot that has work in it, so each gets the other's heartbeats until that is over.
  void assure(NodeId server) {
    liveness_.assure(server, context_.now + context_.timing.deadline - context_.timing.plan_sent);
  }

  /// Whether to read the datagram: not if it is from a life known to be dead.
  bool on_datagram(const node::Datagram& datagram);
  /// Tells the listener what the host has learnt since the last look.
  void look();
  /// At the very end of a turn: sends the batches that are due. Returns when the next is.
  Nanos flush();

  /// Messages wait for company until `by`, or by default until a heartbeat after the last batch. A datagram
  /// goes then even if nothing is added.
  protocol::Outbox& to(NodeId server, Nanos by);
  protocol::Outbox& to(NodeId server) { return to(server, peer(server).flushed + context_.timing.heartbeat); }

  bool knows(NodeId server) const { return context_.is_server(server) && server != context_.self; }
  bool is_down(NodeId server) const { return peer(server).state.down; }
  bool is_absent(NodeId server) const { return is_down(server) || peer(server).state.suspect; }
  /// Heard from, and hearing this server.
  bool is_reachable(NodeId server) const {
    return knows(server) && !is_absent(server) && peer(server).state.hears_me;
  }
  /// One of the two has given the other up.
  bool is_cut_from(NodeId server) const {
    return server && knows(server) && (is_down(server) || !peer(server).state.hears_me);
  }
  /// Reachable, and in another failure domain.
  bool can_hold(NodeId server) const {
    return is_reachable(server) && context_.settings.apart(context_.self, server);
  }
  /// Neither out of the pool nor drained, by this process's map.
  bool is_in_service(NodeId server) const { return !peer(server).is_idle; }
  /// Once a slot.
  void follow_map();
  /// Whether any server could hold a second copy, or is only suspected.
  bool any_up() const;
  /// Where a block's second copy should go: `preferred` if it can, and `avoided` only if no other can.
  NodeId holder_for(int site, NodeId preferred, NodeId avoided) const;
  Nanos heard(NodeId server) const { return liveness_.heard(server); }
  /// Changes whenever the peer is lost.
  std::uint32_t epoch(NodeId server) const { return peer(server).state.epoch; }

  static std::size_t place(NodeId server) { return server.index(); }
  std::size_t size() const { return peers_.size(); }

 private:
  struct Peer {
    Liveness::State state;
    std::unique_ptr<protocol::Outbox> outbox;
    bool is_idle = false;
    Nanos flushed = kLongAgo;
    Nanos flush_due = kNever;
  };

  Peer& peer(NodeId server) { return peers_[place(server)]; }
  const Peer& peer(NodeId server) const { return peers_[place(server)]; }

  protocol::Context& context_;
  Liveness& liveness_;
  const protocol::Placement* placement_ = &liveness_.placement();
  Listener listener_;
  /// Another part of the server may make a contact of one that this shard does not know yet.
  std::vector<Peer> peers_;
  std::vector<Peer*> waiting_;  ///< those with a batch
  std::uint64_t version_ = 0;
  std::uint64_t map_changes_ = UINT64_MAX;
};

}  // namespace ranpool::server
