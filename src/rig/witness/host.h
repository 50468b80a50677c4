#pragma once

#include "rig/sim/machine.h"
#include "rig/witness/application.h"
#include "rig/witness/site.h"

namespace ranpool::rig::witness {

/// All that is on a host and outlives a crash of its node.
struct Snapshot {
  sim::Machine::StateFolder folder;
  std::shared_ptr<SiteMemory> memory;  ///< a site's
  std::shared_ptr<Storage> storage;    ///< an upper node's
};

/// One of the machines that have had a node's name.
class Host {
 public:
  struct Around {
    const Scenario& scenario;
    sim::Lane& lane;
    sim::MapLog& map;
    phy::Phy& phy;
    Record& record;
    std::map<Boot, Host*>& starts;
    std::shared_ptr<Storage> storage;  ///< of all upper nodes, if they share one
  };

  /// `serial` tells it from the node's other hosts. Those around it outlive it.
  Host(const Around& around, NodeId id, std::uint64_t serial);

  /// These do nothing if it is so already.
  void start();
  void kill();
  void pause();
  void resume();
  /// Its follower reads the map's store, if it can.
  void look();
  void receive(sim::Happening& happening) { static_cast<sim::Actor&>(*machine_).happen(happening); }

  Snapshot snapshot() const;
  /// Kills it. It starts from that next, and with a site's memory empty if that has none. A storage is used
  /// as it is, so that two hosts can share one, and none leaves the host's own. One that all upper nodes
  /// share is put back for them all.
  void put_back(const Snapshot& snapshot);
  /// For good, with its disk.
  void destroy();

  NodeId id() const { return id_; }
  bool is_alive() const { return is_alive_; }
  /// In this life, it has learnt that another has its place.
  bool is_replaced() const { return is_alive_ && counter(node::Counter::replaced) > replaced_before_; }
  /// It is replaced, and a live process would now exit with status 4.
  bool would_exit();
  std::int64_t counter(node::Counter which) const { return machine_->counters().get(which); }
  const std::vector<std::string>& logged() const { return machine_->logged(); }
  SiteMemory* memory() const { return memory_.get(); }
  const std::shared_ptr<Storage>& storage() const { return storage_; }

  bool reaches_store = true;

 private:
  std::unique_ptr<node::Node> make_node(node::Host& host);

  Around around_;
  NodeId id_;
  std::filesystem::path no_folder_;
  sim::MapClient map_;
  std::shared_ptr<SiteMemory> memory_;
  std::shared_ptr<Storage> storage_;
  std::unique_ptr<sim::Machine> machine_;
  std::int64_t replaced_before_ = 0;
  int pauses_ = 0;
  bool is_alive_ = false;
  bool is_destroyed_ = false;
};

}  // namespace ranpool::rig::witness
