#pragma once

#include <functional>
#include <vector>

#include "protocol/outbox.h"

namespace ranpool::server {

/// The servers that this one may have to work with: who is there, and the batches that go to them.
///
/// Nothing here is a fence. A *suspect* has missed two heartbeats and is covered for, which is harmless if it
/// was only slow. One that is *lost*, by long silence or a new life, no longer counts as holding anything.
class Peers {
 public:
  enum class Change : std::uint8_t { kSuspect, kCleared, kDown, kRestarted };
  using Listener = std::function<void(NodeId, Change)>;

  Peers(protocol::Context& context, Listener listener);

  const protocol::PoolMap& map() const { return map_; }
  /// The servers that get beacons: this one's partners and dealers, and any other that it has dealt with.
  std::span<const NodeId> contacts() const { return contacts_; }
  /// A plan has named the other server beside this one.
  void work_with(NodeId server) { outbox(server); }

  /// Whether to read the datagram: not if it is from a life known to be dead.
  bool on_datagram(const node::Datagram& datagram);
  void on_hello(const node::Datagram& datagram, const protocol::Hello& hello);
  /// At the start of a turn's end: finds silent peers. Returns when to look again.
  Nanos watch();
  /// At its very end: sends the batches that are due. Returns when the next is.
  Nanos flush();

  /// Lasts until it is destroyed or replaced.
  struct Untie {
    void operator()(int* count) const { --*count; }
  };
  using Tie = std::unique_ptr<int, Untie>;
  /// This server has work in flight that the other would have to take over, and so keeps up heartbeats.
  Tie assure(NodeId server);
  /// The other way round: the other server becomes a suspect if it falls silent.
  Tie rely_on(NodeId server);
  /// It has not answered in time. If it has said nothing else since then either, it is a suspect.
  void doubt(NodeId server, Nanos since);

  /// Messages wait for company until `by`, or by default until a heartbeat after the last batch.
  protocol::Outbox& to(NodeId server, Nanos by);
  protocol::Outbox& to(NodeId server) { return to(server, peer(server).flushed + context_.timing.heartbeat); }

  /// A retiring server says that it hears nobody, so that its peers look elsewhere for a holder or a dealer.
  void set_retiring(bool retiring) { retiring_ = retiring; }

  bool knows(NodeId server) const { return context_.is_server(server) && server != context_.self; }
  bool is_down(NodeId server) const { return peer(server).down; }
  bool is_absent(NodeId server) const { return peer(server).down || peer(server).suspect; }
  /// Heard from, and hearing this server.
  bool is_reachable(NodeId server) const {
    return knows(server) && !is_absent(server) && peer(server).hears_me;
  }
  /// Reachable, and in another failure domain.
  bool can_hold(NodeId server) const {
    return is_reachable(server) && context_.settings.apart(context_.self, server);
  }
  bool any_up() const;
  /// Where a block's second copy should go: `preferred` if it can, and `avoided` only if no other can.
  NodeId holder_for(int site, NodeId preferred, NodeId avoided) const;
  /// How much longer than usual to wait for it. Wrong suspicions raise this for a while, since covering
  /// for a busy partner makes both busier.
  Nanos patience(NodeId server) const { return patience(peer(server)); }
  Nanos heard(NodeId server) const { return peer(server).heard; }
  /// Changes whenever the peer is lost.
  std::uint32_t epoch(NodeId server) const { return peer(server).epoch; }

  /// A dense number for each known server.
  static std::size_t place(NodeId server) { return server.index(); }
  std::size_t size() const { return peers_.size(); }

 private:
  struct Peer {
    std::unique_ptr<protocol::Outbox> outbox;
    Life life = 0;
    std::uint32_t epoch = 1;
    Nanos newest_sent = kLongAgo;  ///< by its clock, so that a replay does not pass for a sign of life
    Nanos heard = kLongAgo;
    Nanos relied_since = kLongAgo;
    double wariness = 0;  ///< of suspecting it wrongly again, in heartbeats
    Nanos flushed = kLongAgo;
    Nanos flush_due = kLongAgo;
    int assured = 0;
    int relied = 0;
    bool hears_me = false;
    bool more_follow = false;
    bool suspect = false;
    bool down = true;
  };

  Nanos patience(const Peer& other) const;
  Nanos suspect_time(const Peer& other) const;
  void suspect(NodeId server);
  void calm_down();
  /// Makes it a contact.
  protocol::Outbox& outbox(NodeId server);
  void greet_a_stranger();
  Peer& peer(NodeId server) { return peers_[place(server)]; }
  const Peer& peer(NodeId server) const { return peers_[place(server)]; }

  protocol::Context& context_;
  Listener listener_;
  protocol::PoolMap map_;
  std::vector<Peer> peers_;
  std::vector<NodeId> contacts_;
  int stranger_ = 0;
  Nanos greeted_ = kLongAgo;
  bool retiring_ = false;
  Nanos last_turn_ = kLongAgo;
  Nanos calmed_ = kLongAgo;
  Nanos watch_due_ = kLongAgo;
  Nanos flush_due_ = kLongAgo;
  Nanos last_flush_ = kLongAgo;
  Nanos turn_gap_ = 0;
};

}  // namespace ranpool::server
