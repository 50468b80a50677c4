#pragma once

#include "membership/follower.h"
#include "rig/sim/growth.h"
#include "rig/sim/lane.h"

namespace ranpool::rig::sim {

/// The store of the pool map, with all that it has ever held, so that a copy of it can lag.
struct MapLog {
  struct Entry {
    Nanos written;
    std::string text;
  };
  explicit MapLog(const Scenario& scenario) : growth(scenario) {}

  Growth growth;
  std::vector<Entry> entries;
  std::vector<Entry> turns;    ///< of the TurnBook
  std::vector<NodeId> spares;  ///< as an address book would have them
};

/// One way to the store: the operator's, or a node's, which `cut_map` and `lag_map` events disturb.
class ModelledStore final : public membership::MapStore {
 public:
  /// The arguments outlive it.
  ModelledStore(std::vector<MapLog::Entry>& log, std::function<Nanos()> now,
                std::vector<const Event*> faults = {})
      : log_(log), now_(std::move(now)), faults_(std::move(faults)) {}

  std::string name() const override { return "the simulated store"; }
  Stored read(const std::stop_token& stop) override;
  bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) override;
  void wait(const Stored& /*known*/, membership::Millis /*limit*/, const std::stop_token& /*stop*/) override {
  }

 private:
  std::vector<MapLog::Entry>& log_;
  std::function<Nanos()> now_;
  std::vector<const Event*> faults_;
};

/// What one node's host has of the pool map: the live follower, and what that keeps up to date.
class MapClient final : private Actor {
 public:
  /// From an upper node's wish to its follower's look. It is longer than lanes play ahead.
  static constexpr Nanos kWishDelay = millis(1);

  /// The arguments outlive it. `on_wish` is to have it look.
  MapClient(const Scenario& scenario, NodeId id, MapLog& log, Lane& lane, std::function<void()> on_wish);

  /// For a new process, whose last node has been destroyed. It knows nothing, and takes its first look.
  void start(node::Counters& counters, node::FolderId folder);
  /// The duties are in the state folder, which a crash leaves.
  void reboot() { duties_.clear(); }
  /// The version of the configuration that its folder has, and that its next process starts with.
  std::uint32_t saved_version() const { return saved_; }
  void put_back(std::uint32_t version) { saved_ = version; }
  /// What a server's folder has as NODE.folders.
  const std::vector<MapLog::Entry>& known_folders() const { return known_folders_; }
  void put_back(const std::vector<MapLog::Entry>& known_folders) { known_folders_ = known_folders; }
  const protocol::Settings& settings_at_start() const { return *settings_; }
  void look() { follower_->look({}); }
  bool has_started() const { return follower_.has_value(); }
  bool is_to_look_soon() const { return follower_ && follower_->is_to_look_soon(); }

  node::Duty& duty(NodeId node) { return duties_[node]; }
  node::KnownMap& known_map() { return *known_map_; }
  node::Turns& turns() { return *turns_; }

 private:
  void happen(Happening& happening) override;

  const protocol::Settings* settings_ = nullptr;
  std::uint32_t saved_;
  NodeId id_;
  const MapLog& log_;
  Lane& lane_;
  std::function<void()> on_wish_;
  bool has_wish_ = false;
  std::vector<MapLog::Entry> known_folders_;
  membership::Stores stores_;
  std::optional<node::Turns> turns_;
  std::map<NodeId, node::Duty> duties_;
  std::optional<node::KnownMap> known_map_;
  std::optional<membership::Follower> follower_;
};

}  // namespace ranpool::rig::sim
