#pragma once

#include <array>
#include <span>
#include <utility>
#include <vector>

#include "base/random.h"
#include "node/envelope.h"
#include "rig/network/link.h"
#include "rig/scenario/scenario.h"

/// The network between the nodes, for both the simulator and the live switch. Times are air time.
namespace ranpool::rig {

inline constexpr Nanos kOfficeDelay = micros(5);

/// Whether a datagram crosses the fronthaul, or stays inside the office.
constexpr bool crosses_fronthaul(NodeId from, NodeId to) {
  return from.kind() == NodeKind::kSite || to.kind() == NodeKind::kSite;
}

/// Whether an `impair` event meets the packets from and to this node, whoever is at the other end.
bool impairs(const Event& event, NodeId node);

/// Of the packets that an event meets, those that it loses, corrupts or misroutes.
inline double lost_share(const Event& event) {
  return event.action == Event::Action::kImpair ? event.loss + event.corrupt + event.misroute : 0;
}

/// Whether a partition, while it lasts, loses what one node sends to another.
bool cuts(const Event& partition, NodeId from, NodeId to);

/// One copy of a datagram that reaches a node.
struct Delivery {
  NodeId to;  ///< not among the envelope's receivers if it was misrouted
  Nanos at = 0;
  std::uint64_t damage = 0;  ///< 0 if intact; otherwise for `apply_damage`
  bool replayed = false;     ///< an extra copy, due up to a replay event's age from now
};

/// Changes between one and eight bits of a sealed datagram. A `damage` of 0 changes none.
void apply_damage(std::uint64_t damage, MutableBytes datagram);

struct NetworkStats {
  std::uint64_t uplink_bytes = 0;  ///< carried by the shared link, with framing
  std::uint64_t downlink_bytes = 0;
  std::uint64_t peak_queue_bytes = 0;  ///< in front of the shared link, either way
  std::uint64_t dropped = 0;           ///< by that queue
  std::uint64_t port_dropped = 0;      ///< by the queue of a site's link or an office port
  std::uint64_t unroutable = 0;        ///< longer than the MTU, or naming a node that does not exist
  std::uint64_t lost = 0;              ///< copies taken by a partition or an impair event

  void merge(const NetworkStats& other);
};

/// Every link of one network. Shared by all of its Routers, on any threads.
class Links {
 public:
  explicit Links(const protocol::Settings& settings);

 private:
  friend class Router;
  struct Port {
    Link from_node;
    Link to_node;
  };

  Link uplink_;
  Link downlink_;
  std::array<std::vector<Port>, 3> ports_;  ///< by NodeKind
};

/// Decides the fate of datagrams. One for each thread.
class Router {
 public:
  /// The scenario and the links outlive it. Routers of one network need different seeds.
  Router(const Scenario& scenario, Links& links, std::uint64_t seed);

  /// The copies that arrive of a datagram of `bytes`, tag included, that leaves its sender at `now`. They
  /// are valid until the next call. The links serve datagrams in the order of the calls, so `now` should
  /// not go back by much. Does not allocate.
  std::span<const Delivery> route(const node::Envelope& envelope, std::size_t bytes, Nanos now);

  /// Whether an event lost, corrupted or misrouted a copy of the last datagram.
  bool harmed() const { return harmed_; }

  const NetworkStats& stats() const { return stats_; }
  /// Returns them and starts again from zero.
  NetworkStats take_stats() { return std::exchange(stats_, {}); }

 private:
  Links::Port* port_of(NodeId node);
  Link::Rate rate_of(double gbps, bool fronthaul, NodeId node, Nanos now) const;
  std::optional<Nanos> cross_port(Link& link, NodeId node, std::size_t bytes, Nanos now);
  std::optional<Nanos> cross_shared(bool uplink, std::size_t bytes, Nanos now);
  void deliver(NodeId from, NodeId to, std::size_t bytes, Nanos now, Nanos at);
  bool is_cut(NodeId from, NodeId to, Nanos time) const;
  void impair(const Event& event, std::size_t bytes, std::size_t first);

  const Scenario* scenario_;
  Links* links_;
  Random random_;
  std::vector<const Event*> partitions_;
  std::vector<const Event*> impairments_;
  std::vector<const Event*> replays_;
  std::vector<Delivery> deliveries_;
  bool harmed_ = false;
  NetworkStats stats_;
};

}  // namespace ranpool::rig
