#pragma once

#include <functional>
#include <vector>

#include "node/scheduler.h"
#include "protocol/outbox.h"
#include "server/liveness/newcomer.h"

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

  Liveness& host() { return liveness_; }
  Newcomer& newcomer() { return newcomer_; }
  const protocol::PoolMap& map() const { return liveness_.map(); }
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
  /// Reachable, and in another failure domain.
  bool can_hold(NodeId server) const {
    return is_reachable(server) && context_.settings.apart(context_.self, server);
  }
  /// The site's upper node has saved this version of the map. Returns whether this server may then work for
  /// the site: not while it is out, nor before that node knows that it has been added, nor as a Newcomer.
  bool on_version(int site, node::MapVersion version);
  node::MapVersion version_of(int site) const { return sites_[site].saved; }
  /// The version of the last view in which this shard has worked for the site.
  node::MapVersion served(int site) const { return sites_[site].served; }
  /// `version_of`, or that of this process's own map.
  node::MapVersion newest_version(int site) const {
    return std::max({version_of(site), map_version_, context_.host.known_map().required()});
  }
  /// The same for the version of a site's own view. Nor may it work for one from before the site's removal.
  bool on_view(int site, node::MapVersion version);
  /// The upper node is ending the site's users from before that version.
  void on_removed(int site, node::MapVersion version) {
    sites_[site].removed = std::max(sites_[site].removed, version);
  }
  bool is_ended(int site, node::MapVersion version) const;
  /// Whether that holds for `served`.
  bool has_ended(int site) const { return is_ended(site, served(site)); }
  /// Whether the server is in the site's view, as far as this process's map tells.
  bool is_in_view(int site, NodeId server) const;
  /// Whether that map is as new as the view.
  bool knows_view(int site) const { return map_version_ >= version_of(site); }
  /// A newer one does not tell who was drained in it.
  bool is_surely_in_view(int site, NodeId server) const {
    return map_version_ == version_of(site) && is_in_view(site, server);
  }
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
    node::Members::Term term;
    Nanos flushed = kLongAgo;
    Nanos flush_due = kNever;
  };

  /// Each site's own, so that none can change what another gets.
  struct Versions {
    node::MapVersion saved = 0;
    node::MapVersion served = 0;
    node::MapVersion removed = 0;
  };

  Peer& peer(NodeId server) { return peers_[place(server)]; }
  const Peer& peer(NodeId server) const { return peers_[place(server)]; }

  protocol::Context& context_;
  Liveness& liveness_;
  Newcomer newcomer_;
  Listener listener_;
  std::vector<Peer> peers_;
  std::vector<Peer*> waiting_;  ///< those with a batch
  std::uint64_t version_ = 0;
  std::vector<Versions> sites_;
  std::uint64_t map_changes_ = UINT64_MAX;
  node::MapVersion map_version_ = 0;
  bool has_read_map_ = false;
};

}  // namespace ranpool::server
