#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <vector>

#include "protocol/messages.h"

namespace ranpool::server {

/// Finds the faults of this server that a site's pings can miss: packets that are lost only between servers,
/// and stalls that an overload or their timing hides. It compares itself with its peers by their Hellos, so a
/// fault that all share is nobody's. See journal/sick-servers.md.
class SelfExam {
 public:
  explicit SelfExam(int servers) : links_(servers) {}

  /// For each turn of the heartbeats, with when it was due.
  void on_turn(Nanos now, Nanos due);
  /// For each Hello of a peer's present life, in any order.
  void on_hello(NodeId from, const protocol::Hello& hello);
  void forget(NodeId server) { links_[server.index()] = {.sent = links_[server.index()].sent}; }
  /// Numbers a Hello, and adds what the receiver compares itself with.
  void fill(NodeId to, protocol::Hello& hello);
  /// Returns this server's Presence::signs of sickness, by the peers that are up.
  std::uint8_t judge(std::span<const NodeId> peers);

 private:
  struct Link {
    std::uint8_t sent = 0;
    std::optional<std::uint8_t> newest = {};
    std::bitset<128> missing = {};  ///< of the peer's latest Hellos, from the newest back
    protocol::Hello told = {};

    /// In both directions.
    int lost() const { return static_cast<int>(missing.count()) + told.lost; }
  };

  std::vector<Link> links_;  ///< by server
  NodeId best_;              ///< whose link loses least
  int least_lost_ = UINT8_MAX;
  int next_least_lost_ = UINT8_MAX;
  Nanos last_turn_ = kLongAgo;
  Nanos arrears_ = 0;  ///< the time that it has stalled, less a share of all time
};

}  // namespace ranpool::server
