#pragma once

#include <set>
#include <vector>

#include "membership/turn_keeper.h"
#include "node/counters.h"
#include "node/duty.h"
#include "protocol/write_ration.h"

namespace ranpool::membership {

/// Keeps one process's known map, duties and turns up to date with the store. It writes there when one of its
/// nodes, or a site of its upper nodes, has drained, and when one has a new folder. A DU's follower has a
/// server's write for it. It has no thread and no clock: a FollowerThread or the simulator says when to look.
class Follower {
 public:
  struct Hosted {
    NodeId id;
    node::Counters* counters;
    node::FolderId folder = 0;
  };
  struct Process {
    /// None for a process whose orders come from another's follower.
    std::vector<Hosted> nodes;
    node::KnownMap* known_map = nullptr;
    std::function<node::Duty&(NodeId)> duty = {};
    /// Called for each version that changes a followed node, and when the store goes or comes back.
    std::function<void(bool trouble, const std::string& text)> log = [](bool, const std::string&) {};
    /// Called with each new version, before the nodes see it.
    std::function<void(const PoolMap&)> on_pool_map = {};
    /// Those of the address book.
    std::vector<NodeId> spares = {};
    /// An upper node's.
    node::Turns* turns = nullptr;
    /// Gives the nodes that version of the configuration or a later one, whose settings outlive the follower.
    std::function<const protocol::Settings&(protocol::Revision least, const std::stop_token&)>
        take_configuration = {};
    /// Called at each look that finds a map of this pool, with the configuration that it names.
    std::function<void(protocol::Revision named, const std::stop_token&)> keep_configuration = {};
    /// Called at each look before a DU reads its turns. It gets none while this throws.
    std::function<void(const std::stop_token&)> before_turns = {};
  };

  /// `settings`, the known map and the turns outlive it.
  Follower(const protocol::Settings& settings, Stores stores, Process process);

  /// Returns the map that it read, unless that was of no use. The nodes then keep their last orders.
  std::optional<MapStore::Stored> look(const std::stop_token& stop);
  /// One of its nodes has been ordered out and has not finished, or it awaits the outcome of a petition.
  bool is_to_look_soon() const { return draining_ || petition_.to != TurnBook(); }
  /// From any thread, of a look that does not end.
  void note_stuck() const { set_gauge(node::Counter::map_unreachable, 1); }

 private:
  /// One spell of it, in which each cause is logged once. The first may pass, and another keep the store
  /// away.
  class Trouble {
   public:
    bool is_news(std::string cause);
    bool lasts() const { return !causes_.empty(); }
    /// Whether there was any.
    bool end() { return !std::exchange(causes_, {}).empty(); }

   private:
    std::set<std::string> causes_;
  };

  std::optional<MapStore::Stored> follow_map(const std::stop_token& stop);
  void follow_configuration(const MapStore::Stored& map, const std::stop_token& stop);
  /// With the store.
  void log_trouble(const std::string& text) const;
  void keep_turns(bool has_map, const std::stop_token& stop);
  bool has_server() const;
  bool is_in_du() const { return settings_->dus && process_.turns != nullptr; }
  void take_petitions();
  void grant_petitions(bool has_map, const std::stop_token& stop);
  void read_warrants(const std::stop_token& stop);
  void check_turns(const std::set<int>& sites, const TurnBook& book);
  void enter_server(const std::stop_token& stop);
  void stop_retired();
  bool is_retired(NodeId node) const { return retired_.contains(node); }
  void obey(const PoolMap& pool_map);
  void report_drained(const MapStore::Stored& stored, PoolMap pool_map, const std::stop_token& stop);
  void set_gauge(node::Counter gauge, std::int64_t value) const;

  const protocol::Settings* settings_;
  std::shared_ptr<MapStore> store_;
  std::shared_ptr<MapStore> turn_store_;
  TurnKeeper keeper_;
  Process process_;
  std::vector<NodeId> followed_;  ///< its own servers and sites, or those that its upper node may speak for
  std::optional<PoolMap> obeyed_;
  std::set<NodeId> retired_;         ///< of its own
  node::Start offered_;              ///< to the store
  node::Start entered_;              ///< as last read
  bool has_entered_folder_ = false;  ///< in this process
  bool has_any_turn_ = false;        ///< as last read
  bool has_warned_of_stores_ = false;
  bool has_read_warrants_ = false;  ///< since the map last changed
  std::int64_t heard_ = 0;          ///< datagrams, at the last look
  bool draining_ = false;
  Petition petition_;                  ///< a DU's own
  std::map<int, Petition> petitions_;  ///< by site: those that a server has for this look
  Nanos petitioned_ = kLongAgo;        ///< last, on its steady clock
  std::map<int, protocol::WriteRation> rations_;
  Trouble map_trouble_;
  Trouble turn_trouble_;
};

}  // namespace ranpool::membership
