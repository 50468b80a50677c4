#pragma once

#include <vector>

#include "membership/map_store.h"
#include "node/counters.h"
#include "node/duty.h"

namespace ranpool::membership {

/// Keeps one process's known map and duties up to date with the store, and writes into the map when one of
/// its nodes, or a site of its upper nodes, has drained. It has no thread and no clock: a FollowerThread or
/// the simulator says when to look.
class Follower {
 public:
  struct Hosted {
    NodeId id;
    node::Counters* counters;
  };
  struct Process {
    /// None for a process whose orders come from another's follower.
    std::vector<Hosted> nodes;
    node::KnownMap* known_map = nullptr;
    std::function<node::Duty&(NodeId)> duty = {};
    /// Called for each version that changes a followed node, and when the store goes or comes back.
    std::function<void(bool trouble, const std::string& text)> log = [](bool, const std::string&) {};
    /// Called with each new version, before the nodes see it.
    std::function<void(const Roster&)> on_roster = {};
    /// Those of the address book.
    std::vector<NodeId> spares = {};
  };

  /// `settings`, the store and the known map outlive it.
  Follower(const protocol::Settings& settings, MapStore& store, Process process);

  /// Returns what it read, unless that was of no use. The nodes then keep their last orders.
  std::optional<MapStore::Stored> look(const std::stop_token& stop);
  /// One of its nodes has been ordered out and has not finished, so a look may have something to write.
  bool is_draining() const { return draining_; }

 private:
  void obey(const Roster& roster);
  void report_drained(const MapStore::Stored& stored, Roster roster, const std::stop_token& stop);
  void set_gauge(node::Counter gauge, std::int64_t value) const;

  const protocol::Settings* settings_;
  MapStore* store_;
  Process process_;
  std::vector<NodeId> followed_;  ///< its own servers and sites, and the sites of its upper nodes
  std::optional<Roster> obeyed_;
  bool reads_a_copy_ = false;
  bool draining_ = false;
  enum class Trouble : std::uint8_t { kNone, kUnreadable, kGoneBack } trouble_ = Trouble::kNone;
};

}  // namespace ranpool::membership
