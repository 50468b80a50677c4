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
  enum class Change : std::uint8_t { kSuspect, kDown, kRestarted };
  using Listener = std::function<void(NodeId, Change)>;

  Peers(protocol::Context& context, Listener listener);

  /// Whether to read the datagram: not if it is from a life known to be dead.
  bool on_datagram(const node::Datagram& datagram);
  void on_hello(const node::Datagram& datagram, const protocol::Hello& hello);
  /// At the start of a turn's end: finds silent peers. Returns when to look again.
  Nanos watch();
  /// At its very end: sends the batches that are due. Returns when the next is.
  Nanos flush();

  /// Both servers have work for one site until then, and so keep up fast heartbeats.
  void engage(NodeId server, Nanos until);
  /// Messages wait for the next heartbeat, unless they are urgent.
  protocol::Outbox& to(NodeId server, bool urgent = false);

  bool knows(NodeId server) const { return context_.is_server(server) && places_[server.index()] >= 0; }
  bool is_down(NodeId server) const { return peer(server).down; }
  bool is_absent(NodeId server) const { return peer(server).down || peer(server).suspect; }
  /// Heard from, and hearing this server.
  bool is_reachable(NodeId server) const {
    return knows(server) && !is_absent(server) && peer(server).hears_me;
  }
  bool any_up() const;
  /// Changes whenever the peer is lost.
  std::uint32_t epoch(NodeId server) const { return peer(server).epoch; }

  /// A dense number for each known server.
  std::size_t place(NodeId server) const { return places_[server.index()]; }
  std::size_t size() const { return peers_.size(); }

 private:
  struct Peer {
    Life life = 0;
    std::uint32_t epoch = 1;
    Nanos newest_sent = kLongAgo;  ///< by its clock, so that a replay does not pass for a sign of life
    Nanos heard = kLongAgo;
    Nanos engaged_since = kLongAgo;
    Nanos engaged_until = kLongAgo;
    Nanos flushed = kLongAgo;
    bool hears_me = false;
    bool suspect = false;
    bool down = true;
    bool waiting = false;
    bool urgent = false;
  };

  Peer& peer(NodeId server) { return peers_[place(server)]; }
  const Peer& peer(NodeId server) const { return peers_[place(server)]; }

  protocol::Context& context_;
  Listener listener_;
  std::vector<int> places_;
  std::vector<Peer> peers_;
  std::vector<protocol::Outbox> outboxes_;
  Nanos last_turn_ = kLongAgo;
  Nanos watch_due_ = kLongAgo;
  Nanos flush_due_ = kLongAgo;
};

}  // namespace ranpool::server
