#pragma once

#include "membership/follower.h"
#include "rig/sim/lane.h"

namespace ranpool::rig::sim {

/// The store of the pool map, with all that it has ever held, so that a copy of it can lag.
struct MapLog {
  struct Entry {
    Nanos written;
    std::string text;
  };
  std::vector<Entry> entries;
  std::vector<NodeId> spares;  ///< as an address book would have them
};

/// One way to the store: the operator's, or a node's, which `cut_map` and `lag_map` events disturb.
class ModelledStore final : public membership::MapStore {
 public:
  /// The arguments outlive it.
  ModelledStore(MapLog& log, std::function<Nanos()> now, std::vector<const Event*> faults = {})
      : log_(log), now_(std::move(now)), faults_(std::move(faults)) {}

  std::string name() const override { return "the simulated store"; }
  Stored read(const std::stop_token& stop) override;
  bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) override;
  void wait(const Stored& /*known*/, membership::Millis /*limit*/, const std::stop_token& /*stop*/) override {
  }

 private:
  MapLog& log_;
  std::function<Nanos()> now_;
  std::vector<const Event*> faults_;
};

/// What one node's host has of the pool map: the live follower, and what that keeps up to date.
class MapClient {
 public:
  /// The arguments outlive it.
  MapClient(const Scenario& scenario, NodeId id, MapLog& log, const Lane& lane);

  /// For a new process, whose last node has been destroyed. It knows nothing, and takes its first look.
  void start(node::Counters& counters);
  /// The duties are in the state folder, which a crash leaves.
  void reboot() { duties_.clear(); }
  void look() { follower_->look({}); }
  bool has_started() const { return follower_.has_value(); }
  bool is_draining() const { return follower_ && follower_->is_draining(); }

  node::Duty& duty(NodeId node) { return duties_[node]; }
  node::KnownMap& known_map() { return *known_map_; }

 private:
  const protocol::Settings& settings_;
  NodeId id_;
  const MapLog& log_;
  ModelledStore store_;
  std::map<NodeId, node::Duty> duties_;
  std::optional<node::KnownMap> known_map_;
  std::optional<membership::Follower> follower_;
};

}  // namespace ranpool::rig::sim
