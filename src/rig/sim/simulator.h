#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "rig/report/report.h"
#include "rig/sim/crew.h"
#include "rig/sim/map_player.h"
#include "rig/sim/rig_machine.h"
#include "rig/sim/server_machine.h"

/// The second runtime: the same nodes as in a live run, on a virtual clock and network. One seed, one result.
namespace ranpool::rig::sim {

/// Plays one scenario. A test may step it, watch and tamper with datagrams, and add faults of its own:
///
///     Simulator simulator(parse_scenario("..."));
///     simulator.set_tap([&](const Packet& packet, Delivery& delivery) { ... simulator.kill(...); });
///     const Report report = simulator.check();
class Simulator final : private Actor {
 public:
  /// Nodes start this long before slot 0, to find each other.
  static constexpr Nanos kWarmUp = millis(20);
  /// How long the pool gets to drain, after the traffic and the last event have ended.
  static constexpr Nanos kDrainLimit = millis(2000);

  /// Histories go to `run_dir`, or without one stay in memory. `threads` changes only the speed.
  explicit Simulator(Scenario scenario, std::filesystem::path run_dir = {}, int threads = 1);

  Nanos now() const { return agenda_.now(); }
  void run_until(Nanos time) { crew_.run_until(time); }
  /// Plays the rest, lets the pool drain and completes the histories. Call it once.
  RunFacts finish();
  /// `finish`, then the check of the histories in memory on this thread.
  Report check();

  void set_tap(Tap tap) {
    crew_.keep_together_until(kNever);
    fabric_.set_tap(std::move(tap));
  }
  void capture_to(CaptureBuffer capture) { fabric_.capture_to(capture); }
  void at(Nanos time, std::function<void()> action);
  /// Now, to the datagram: from a tap, the sender's later datagrams never leave. Ignored for a dead node.
  void kill(NodeId node, Nanos restart_at = kNever);
  /// As `kill`, and its host comes back with `found` as its state. A node that is dead already loses its
  /// state too, and starts when it was going to.
  void reboot(NodeId node, Nanos restart_at, Machine::StateFolder found = {});
  void pause(NodeId node, Nanos resume_at);
  /// Orders the server out, stops it once it has left, and has it back in service at `return_at`.
  void drain(NodeId node, Nanos return_at);
  /// The node's own, for a test that gives the orders itself.
  node::Duty& duty(NodeId node) { return map_.client(node).duty(node); }
  /// For a test whose operator may be wrong: no node is stopped or started. All that can see it at once.
  void edit_map(const std::function<void(membership::PoolMap&)>& change) { map_.edit(change); }
  void edit_turns(const std::function<void(membership::TurnBook&)>& change) { map_.edit_turns(change); }
  MapHistory map_history() const { return map_.history(); }
  /// Of the node's latest life.
  const node::KnownMap& known_map(NodeId node) { return map_.client(node).known_map(); }

  /// Summed over the node's lives; a dead node's gauges are 0.
  std::int64_t counter(NodeId node, node::Counter which) { return machine(node).counters().get(which); }
  /// What the node has logged, in all of its lives.
  const std::vector<std::string>& log_of(NodeId node) { return machine(node).logged(); }
  /// The living server with the most code blocks in flight.
  NodeId busiest();
  const Scenario& scenario() const { return scenario_; }
  /// After `finish`, and only in memory.
  const std::vector<history::Stream>& streams() const { return streams_; }

 private:
  struct State {
    Life life = 0;
    bool alive = false;
    int pauses = 0;
    bool waits_for_add = false;                          ///< it would have started, but is out of the map
    std::optional<Machine::StateFolder> after_reboot{};  ///< for its next start
  };

  void happen(Happening& happening) override;
  Machine& machine(NodeId node);
  Process& process(NodeId node);
  void start(NodeId node);
  void begin(const Event& event);
  void on_map_change(NodeId node, Event::Change change, bool forced);
  void keep_state_for(const Event& reboot);
  void stop(Event::Action action, NodeId node, Nanos restart_at);
  /// Calls `strike` unless the node's life has ended first.
  void in_its_turn(NodeId node, Nanos latest, const std::function<void()>& strike);
  void stop_once_drained(NodeId node, Nanos return_at);
  void shift_clock(NodeId node, Nanos offset, Nanos until);
  void note_fault(Event::Action action, NodeId node, Nanos end);
  /// Of the node's latest fault that is one of these, if it has one.
  Fault* last_fault(NodeId node, bool (*is_one)(Event::Action));
  void note_busy_time();
  bool drained();
  bool is_a_site_moving();

  Scenario scenario_;
  std::filesystem::path run_dir_;
  Agenda agenda_;
  Fabric fabric_;
  MapPlayer map_;
  Crew crew_;
  SharedStorage storage_;
  std::vector<std::unique_ptr<phy::Phy>> phys_;                    ///< by lane
  std::array<std::vector<std::unique_ptr<Machine>>, 3> machines_;  ///< by NodeKind
  std::map<NodeId, State> states_;
  std::set<NodeId> ordered_out_;  ///< by `drain` events, which the map knows nothing of
  std::map<std::pair<const Event*, NodeId>, Machine::StateFolder> old_states_;
  std::deque<std::function<void()>> actions_;
  Random random_;
  Nanos quiet_from_;  ///< the end of the traffic and of every fault that ends
  std::int64_t busy_noted_ = 0;
  RunFacts facts_;
  std::vector<history::Stream> streams_;
};

/// Throws InputError for what cannot be simulated.
void check_simulable(const Scenario& scenario);
/// How long a node's clock may stand still after a `clock` event with this offset has ended.
Nanos standstill_after(Nanos offset);
/// Whether the simulator takes outcomes and costs from tables rather than doing the arithmetic.
bool models_phy(const Scenario& scenario);
/// Empty if those tables can stand in for the real physical layer.
std::string why_not_modelled(const Scenario& scenario);

}  // namespace ranpool::rig::sim
