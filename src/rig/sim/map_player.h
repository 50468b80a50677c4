#pragma once

#include <set>

#include "rig/sim/map_client.h"

namespace ranpool::rig::sim {

using MapHistory = std::vector<std::pair<Nanos, membership::PoolMap>>;

/// Plays the operator of the pool map, whose word is true, and has the nodes' followers look at the store.
class MapPlayer {
 public:
  /// Of a follower's looks. It also hears of each change within half of that, if it can.
  static constexpr Nanos kPeriod = millis(10);

  /// What it needs of the simulator.
  struct Hosts {
    std::function<Nanos()> now;
    std::function<void(Nanos, std::function<void()>)> at;
    std::function<bool(NodeId)> is_running;
    /// Just after the map has changed for this node.
    std::function<void(NodeId, Event::Change, bool forced)> on_change;
  };

  /// `scenario` outlives it.
  MapPlayer(const Scenario& scenario, Hosts hosts);

  MapClient& add_client(NodeId id, Lane& lane);
  MapClient& client(NodeId id) { return clients_.at(id); }
  /// For a client that is not its own.
  MapLog& log() { return log_; }
  /// Once all clients have been added.
  void start();
  void play(const Event& event);
  /// Writes what the operator would not, and every node that can sees it at once.
  void edit(const std::function<void(membership::PoolMap&)>& change);
  /// As `ranpool pool adopt` and `accept` do.
  void edit_turns(const std::function<void(membership::TurnBook&)>& change);

  /// Each version with when it was written, from version 0.
  MapHistory history() const;
  /// By an event. Such a node is not started.
  bool is_out(NodeId node) const { return out_.contains(node); }
  bool has_a_site_out() const { return std::ranges::count(out_, NodeKind::kSite, &NodeId::kind) > 0; }
  std::int64_t changes() const { return std::ssize(log_.entries); }
  std::int64_t refused() const { return refused_; }

 private:
  const protocol::Settings& settings() const { return log_.growth.settings(applied_); }
  void change(membership::PoolMap& pool_map, const Event& event) const;
  void look(NodeId id);
  void look_around();
  void spread_news();

  const Scenario& scenario_;
  Hosts hosts_;
  MapLog log_;
  std::uint32_t applied_ = 0;
  ModelledStore store_;
  std::map<NodeId, MapClient> clients_;
  std::set<NodeId> out_;
  std::set<NodeId> due_to_report_;
  Random random_;
  std::int64_t spread_ = 0;  ///< changes that the followers have been told of
  std::int64_t refused_ = 0;
};

}  // namespace ranpool::rig::sim
