#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "history/buffer_recorder.h"
#include "live/senders.h"
#include "live/system.h"
#include "node/node.h"
#include "protocol/planted.h"
#include "rig/application/modelled_ledgers.h"
#include "rig/sim/damage.h"
#include "rig/sim/lane.h"
#include "rig/sim/map_client.h"
#include "rig/sim/modelled_disk.h"

namespace ranpool::rig::sim {

/// What a machine has of the simulation around it.
struct World {
  const Scenario& scenario;
  const std::filesystem::path& run_dir;  ///< empty keeps the histories in memory
  Lane& lane;
  MapClient& map;
  std::uint64_t serial = 0;  ///< tells apart the machines that have one node's name
  /// In place of the rig's ends.
  std::function<std::unique_ptr<node::Node>(node::Host&)> make_node = {};
  SharedStorage* storage = nullptr;  ///< for an upper node, if they share one
};

/// One node through all of its lives, with its clock, socket, history and surviving state. A subclass
/// decides when the node gets a turn, and what that costs.
class Machine : public Actor, public Process, protected node::Host {
 public:
  /// What a host finds on its disk after a reboot.
  struct StateFolder {
    Life life = 0;
    std::optional<ModelledDisk::Files> spool{};                 ///< empty leaves the spool as it is
    node::FolderId folder = 0;                                  ///< 0 leaves its id as it is
    std::optional<std::uint32_t> configuration{};               ///< its version; empty leaves it as it is
    std::optional<std::vector<MapLog::Entry>> known_folders{};  ///< the same
  };

  Machine(const World& world, NodeId id);

  void start() override;
  void kill() override;
  void pause() override;
  void resume() override;
  /// Steps its host's clock.
  void shift_clock(Nanos by);
  StateFolder state_folder() const {
    return {life_, disk_.snapshot(), folder_, world_.map.saved_version(), world_.map.known_folders()};
  }
  /// For a dead machine: its host comes back with this.
  void reboot(const StateFolder& found);
  /// The first life, on its own lane: making thousands of nodes takes seconds.
  void start_at(Nanos time);

  node::Counters& counters() final { return counters_; }
  Bytes surviving() const { return surviving_; }
  history::Stream finish_history() { return recorder_.finish(); }
  const std::vector<std::string>& logged() const { return logged_; }
  std::uint64_t socket_drops() const { return socket_drops_; }

 protected:
  /// There may be something to do: a datagram has come, the timer is due or a pause has ended.
  virtual void wake() = 0;
  /// A happening that the subclass asked for with `expect`.
  virtual void on_expected(std::uint32_t what) = 0;
  /// Forgotten if the machine is killed or paused first.
  void expect(Nanos at, std::uint32_t what);

  /// False if there is no room for it.
  virtual bool enqueue(Arrival arrival) { return socket_.push(std::move(arrival)); }

  // The parts of a turn, in order.
  void begin_turn();
  void hand_in(const Arrival& arrival, node::Node& node);
  void end_turn();

  /// Events that the node records from here on are dated this much later in the turn.
  void date_events(Nanos elapsed) { recorder_.set_clock_offset(clock_ - now() - elapsed); }
  bool running() const { return alive_ && !paused_; }
  bool timer_due() const { return air_clock_.at(now()) >= timer_; }
  Nanos now() const { return world_.lane.now(); }
  /// What the node's clock shows.
  Nanos clock() const { return std::max(clock_, air_clock_.at(now())); }
  const World& world() const { return world_; }
  NodeId id() const { return id_; }
  node::Node& node() { return *node_; }
  Nanos clock_offset() const { return air_clock_.at(0); }
  Socket& socket() { return socket_; }
  std::vector<PacketRef>& outbox() { return outbox_; }
  /// For a subclass's destructor: the node may use its host as it goes.
  void destroy_node() { node_.reset(); }

  void send(Bytes datagram) override;
  node::Sealer* sealer() final { return damaged_ ? &damaged_->sealer() : nullptr; }

 private:
  Life life() const final { return life_; }
  void raise_life(Life to) final { life_ = to; }
  Boot boot() const final { return boot_; }
  void step_clock(Nanos by) final { air_clock_.step(by); }
  Nanos host_clock_lead() const final { return host_offset_ - clock_offset(); }
  std::optional<node::LastLead> last_lead() const final { return last_lead_; }
  Nanos steady_lead() const final { return clock_ - now(); }
  bool prefault() const final { return false; }
  // A planted bug is there for the checker to find.
  bool checks_invariants() const final {
    return !protocol::is_in_the_nodes(world_.scenario.settings.planted_bug);
  }
  history::Recorder& history() final { return recorder_; }
  node::Duty& duty(NodeId node) final { return world_.map.duty(node); }
  node::KnownMap& known_map() final { return world_.map.known_map(); }
  node::Turns& turns() final { return world_.map.turns(); }
  node::FolderId folder_id() const final { return folder_; }
  std::uint64_t memory_id() const final { return world_.serial; }
  std::atomic<std::uint64_t>* memory_age() final { return &memory_age_; }
  void log(bool /*is_trouble*/, const std::string& text) final { logged_.push_back(text); }
  node::Disk* disk() final { return &disk_; }
  void happen(Happening& happening) final;
  void receive(Arrival arrival);
  /// Whether a damaged packet gets past the check that comes before the node.
  bool lend_damaged(const Packet& packet, Buffer& memory, node::Datagram& datagram);
  void arm_timer();
  void save_lead();

  World world_;
  NodeId id_;
  history::BufferRecorder recorder_;
  node::Counters counters_;
  live::Mapping pages_;  ///< which cost nothing until they are touched
  MutableBytes surviving_;
  ModelledDisk disk_;
  node::FolderId folder_ = mix(world_.scenario.seed, id_.raw() + (world_.serial << 16)) | 1;
  std::atomic<std::uint64_t> memory_age_ = 0;
  std::vector<std::string> logged_;
  Socket socket_;
  std::uint64_t socket_drops_ = 0;
  std::vector<PacketRef> outbox_;
  std::optional<live::Senders> senders_;
  std::optional<DamagedParcels> damaged_;  ///< from the first that this life gets

  Life life_ = 0;    ///< as the node has it, from its state folder
  Life starts_ = 0;  ///< as the history has it, which is the rig's and outlives reboots
  Boot boot_ = 0;
  bool alive_ = false;
  bool paused_ = false;
  std::uint32_t epoch_ = 0;  ///< of the happenings that still count

  Nanos host_offset_ = 0;
  node::AirClock air_clock_;
  std::optional<node::LastLead> last_lead_;
  Nanos lead_saved_from_ = kLongAgo;
  Nanos clock_ = kLongAgo;  ///< the node's time in its latest turn
  Nanos timer_ = kNever;    ///< by the node's clock
  Nanos alarm_ = kNever;    ///< the earliest timer happening on the agenda

  std::unique_ptr<node::Node> node_;
};

}  // namespace ranpool::rig::sim
