#pragma once

#include <deque>

#include "rig/sim/map_player.h"
#include "rig/witness/host.h"

namespace ranpool::rig::witness {

/// Plays a scenario's events on hosts, of which a node may have two at a time, and plays their operator. That
/// one starts a node again that has exited with status 4: an upper node after `pool adopt`, and any other
/// from a new folder.
class Estate final : private sim::Actor {
 public:
  /// `scenario` outlives it. Throws InputError for an event that it cannot play.
  explicit Estate(const Scenario& scenario);

  Nanos now() const { return agenda_.now(); }
  void run_until(Nanos time) { agenda_.run_until(time); }
  /// Whether any node still has two hosts.
  bool has_twins() const;
  bool is_in_service(NodeId node) const;
  /// As the map's store shows the operator.
  bool has_page(int site);
  /// The one that has the node's address.
  Host& host(NodeId node) { return *addresses_.at(node).holder; }
  const std::deque<Host>& hosts() const { return hosts_; }
  Record& record() { return record_; }
  std::int64_t map_changes() const { return map_.changes(); }
  std::uint64_t adoptions() const { return adoptions_; }

 private:
  /// Passes each datagram for a node to the host that its sender reaches.
  struct Address final : sim::Actor {
    explicit Address(Estate& of) : estate(of) {}
    void happen(sim::Happening& happening) override;
    Host* reached_by(NodeId other) const;

    Estate& estate;
    Host* holder = nullptr;
    Host* hidden = nullptr;     ///< it runs on, without the address
    bool is_visited = false;    ///< the holder is the old host, and the new one is hidden
    std::vector<NodeId> stale;  ///< those that reach that one instead
  };

  void happen(sim::Happening& happening) override;
  void at(Nanos time, std::function<void()> action);
  Host& add_host(NodeId node);
  void watch(const sim::Packet& packet);
  void begin(const Event& event);
  void replace(const Event& event);
  void end_replacement(const Event& event);
  /// The hidden host has the address for a while, and a site for longer if it has learnt that it must hand
  /// over.
  void end_visit(Address& address, Nanos from);
  void operate();
  void adopt(NodeId upper);
  void give_word(const Event& event);
  void revive(Host& host);

  const Scenario& scenario_;
  Record record_;
  sim::Agenda agenda_;
  sim::Fabric fabric_;
  sim::Lane lane_;
  sim::MapPlayer map_;
  std::unique_ptr<phy::Phy> phy_;
  std::map<Boot, Host*> starts_;
  std::shared_ptr<Storage> storage_ = shares_storage_in(scenario_) ? std::make_shared<Storage>() : nullptr;
  std::map<NodeId, Address> addresses_;
  std::deque<Host> hosts_;
  std::map<const Event*, Snapshot> snapshots_;
  std::deque<std::function<void()>> actions_;
  Random random_;
  std::uint64_t adoptions_ = 0;
};

}  // namespace ranpool::rig::witness
