#pragma once

#include <future>
#include <thread>
#include <vector>

#include "membership/map_store.h"
#include "node/counters.h"
#include "node/duty.h"

namespace ranpool::membership {

/// Keeps one process's duties up to date with the map, and writes into the map when one of its nodes has
/// drained. It has a thread of low priority to itself, so a store that is slow or away delays no slot: the
/// nodes just keep their last orders.
class Follower {
 public:
  struct Hosted {
    NodeId id;
    node::Counters* counters;
  };
  struct Process {
    std::vector<Hosted> nodes;
    std::function<node::Duty&(NodeId)> duty;
    /// Called for each version that changes a followed node, and when the store goes or comes back.
    std::function<void(bool trouble, const std::string& text)> log;
    /// Called with each new version.
    std::function<void(const Roster&)> on_roster = {};
    /// A node that starts should know its orders, but a store that hangs must not keep it from serving.
    Millis first_wait{250};
    /// Those of the address book.
    std::vector<NodeId> spares = {};
  };

  /// Returns once it has tried to read the map, or after `first_wait`. `settings` outlives it.
  Follower(const protocol::Settings& settings, std::unique_ptr<MapStore> store, Process process);

 private:
  /// Returns what it read, unless it failed.
  std::optional<MapStore::Stored> look(const std::stop_token& stop);
  void follow(std::promise<void>& looked, const std::stop_token& stop);
  void obey(const Roster& roster);
  void report_drained(const MapStore::Stored& stored, Roster roster, const std::stop_token& stop);
  void set_gauge(node::Counter gauge, std::int64_t value) const;

  const protocol::Settings* settings_;
  std::unique_ptr<MapStore> store_;
  Process process_;
  std::vector<NodeId> followed_;  ///< its own servers and sites, and the sites of its upper nodes
  std::optional<Roster> obeyed_;
  bool draining_ = false;
  bool troubled_ = false;
  std::jthread thread_;
};

}  // namespace ranpool::membership
