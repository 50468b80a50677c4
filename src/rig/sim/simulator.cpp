#include "rig/sim/simulator.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "protocol/clock_check.h"
#include "rig/assembly/assembly.h"
#include "rig/scenario/model_limits.h"
#include "rig/sim/timed_phy.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

constexpr std::uint64_t kFaultSeed = 0x6661756C74;
// The real physical layer takes about a tenth of a second for a carrier's second.
constexpr double kMostRealCarrierSeconds = 50;
constexpr int kMostRealCarriers = 48;
// The last slots' verdicts and downlink are still on their way when the traffic ends.
constexpr Nanos kSettle = millis(5);
// Nothing shows that a removed site's users have yet to be ended.
constexpr Nanos kSettleRemoval = millis(150);
constexpr Nanos kDrainPoll = millis(1);

bool sites_can_move(const Scenario& scenario) {
  return scenario.settings.uppers > 1 && scenario.simulation.shared_storage;
}

Scenario prepared(Scenario scenario) {
  scenario.mac = scenario.simulation.mac;
  check_simulable(scenario);
  if (scenario.simulation.ends != Simulation::Ends::kRig)
    throw InputError("only `ranpool simulate` and `search` play simulation.ends: witness");
  scenario.settings.phy.modelled = models_phy(scenario);
  return scenario;
}

double seconds(Nanos time) { return static_cast<double>(time) * 1e-9; }

Nanos shortest_delay(const protocol::Settings& settings) {
  Nanos least = kOfficeDelay;
  for (int site = 0; site < settings.sites; ++site) least = std::min(least, settings.fibre_of(site));
  return least;
}

}  // namespace

std::string why_not_modelled(const Scenario& scenario) {
  const std::optional<ModelLimit> limit = beyond_the_model(scenario);
  if (!limit) return {};
  return fmt::format("{} needs simulation.phy: real or auto, since {}", limit->setting, limit->cause);
}

void check_simulable(const Scenario& scenario) {
  if (const std::string cause = why_not_modelled(scenario); models_phy(scenario) && !cause.empty())
    throw InputError(cause);
}

Nanos standstill_after(Nanos offset) { return std::min(std::abs(offset), protocol::ClockCheck::kNear); }

bool models_phy(const Scenario& scenario) {
  if (scenario.simulation.phy != Simulation::PhyMode::kAuto)
    return scenario.simulation.phy == Simulation::PhyMode::kModelled;
  const int carriers = scenario.settings.real_carriers();
  return why_not_modelled(scenario).empty() &&
         (carriers > kMostRealCarriers || carriers * seconds(scenario.duration) > kMostRealCarrierSeconds);
}

Simulator::Simulator(Scenario scenario, std::filesystem::path run_dir, int threads)
    : scenario_(prepared(std::move(scenario))),
      run_dir_(std::move(run_dir)),
      agenda_(-kWarmUp),
      fabric_(scenario_, run_dir_, agenda_, [this](NodeId to) -> Actor& { return machine(to); }),
      map_(scenario_,
           {[this] { return now(); }, [this](Nanos time, auto action) { at(time, std::move(action)); },
            [this](NodeId node) { return states_[node].alive && states_[node].pauses == 0; },
            [this](NodeId node, Event::Change change, bool forced) { on_map_change(node, change, forced); }}),
      crew_(agenda_, fabric_, threads, shortest_delay(scenario_.settings)),
      random_(mix(scenario_.seed, kFaultSeed)),
      quiet_from_(scenario_.duration + scenario_.settings.deadline) {
  const protocol::Settings& settings = scenario_.settings;
  for (int lane = 0; lane < crew_.lanes(); ++lane) phys_.push_back(make_timed_phy(settings.phy));
  const auto add = [this](NodeId node) {
    // Dealt in turn, from the last lane: the first is the caller's, which also has the agenda.
    // Nodes that share storage share a lane.
    const bool shares = node.kind() == NodeKind::kUpper && sites_can_move(scenario_);
    const int lane = crew_.lanes() - 1 - (shares ? 0 : static_cast<int>(states_.size()) % crew_.lanes());
    World world{scenario_, run_dir_, crew_.lane(lane), map_.add_client(node, crew_.lane(lane))};
    if (shares) world.storage = &storage_;
    auto& of_kind = machines_[static_cast<std::size_t>(node.kind())];
    if (node.kind() == NodeKind::kServer) {
      of_kind.push_back(std::make_unique<ServerMachine>(world, node, *phys_[lane]));
    } else {
      of_kind.push_back(std::make_unique<RigMachine>(world, node));
    }
    if (map_.is_out(node)) {
      states_[node].waits_for_add = true;
      return;
    }
    // Real processes do not start in step, and their timers would stay in step if these did.
    of_kind.back()->start_at(now() + static_cast<Nanos>(random_() % kSlotTime));
    states_[node] = {.life = 1, .alive = true};
  };
  for (int i = 0; i < settings.servers; ++i) add(NodeId::server(i));
  for (int i = 0; i < settings.sites; ++i) add(NodeId::site(i));
  for (int i = 0; i < settings.uppers; ++i) add(NodeId::upper(i));
  start(NodeId::the_switch());

  for (const Event& event : scenario_.events) {
    if (event.action == Event::Action::kReboot && event.state == Event::State::kOld)
      at(std::max(now(), event.start - event.age), [this, &event] { keep_state_for(event); });
    at(event.start, [this, &event] { begin(event); });
    if (event.end != kNever) quiet_from_ = std::max(quiet_from_, event.end);
  }
  map_.start();
  at(0, [this] { note_busy_time(); });
}

void Simulator::at(Nanos time, std::function<void()> action) {
  if (time >= kNever) return;
  agenda_.add({time, this, actions_.size(), {}});
  actions_.push_back(std::move(action));
}

void Simulator::happen(Happening& happening) { std::exchange(actions_[happening.tag], {})(); }

Machine& Simulator::machine(NodeId node) {
  return *machines_.at(static_cast<std::size_t>(node.kind())).at(node.index());
}

Process& Simulator::process(NodeId node) {
  if (node.kind() == NodeKind::kSwitch) return fabric_;
  return machine(node);
}

void Simulator::start(NodeId node) {
  State& state = states_[node];
  state.waits_for_add = map_.is_out(node);
  if (Fault* death = last_fault(node, ends_a_life); death != nullptr && death->life == state.life)
    death->end = state.waits_for_add ? kNever : now();
  if (state.waits_for_add) return;
  if (state.after_reboot) machine(node).reboot(*state.after_reboot);
  state = {.life = state.life + 1, .alive = true};
  process(node).start();
  if (ordered_out_.contains(node)) duty(node).set_leaving(true);
}

NodeId Simulator::busiest() {
  NodeId found = NodeId::server(0);
  std::int64_t most = -1;
  for (int i = 0; i < scenario_.settings.servers; ++i) {
    const NodeId server = NodeId::server(i);
    const std::int64_t in_flight = counter(server, Counter::code_blocks_in_flight);
    if (!states_[server].alive || in_flight <= most) continue;
    found = server;
    most = in_flight;
  }
  return found;
}

// The other events belong to the network and the cells, which read them from the scenario.
void Simulator::begin(const Event& event) {
  const NodeId node = event.node ? event.node : busiest();
  if (event.action == Event::Action::kKill) {
    in_its_turn(node, event.end, [this, node, &event] { kill(node, event.end); });
  } else if (event.action == Event::Action::kReboot) {
    in_its_turn(node, event.end, [this, node, &event] {
      reboot(node, event.end, std::move(old_states_[{&event, node}]));
    });
  } else if (event.action == Event::Action::kPause) {
    pause(node, event.end);
  } else if (event.action == Event::Action::kClock) {
    shift_clock(node, event.offset, event.end);
  } else if (event.action == Event::Action::kDrain) {
    drain(node, event.end);
  } else if (event.action == Event::Action::kPool) {
    map_.play(event);
  }
}

void Simulator::on_map_change(NodeId node, Event::Change change, bool forced) {
  quiet_from_ = std::max(quiet_from_, now());
  // The operator makes sure of it.
  if (forced) kill(node, now());
  Fault* drain = last_fault(node, [](Event::Action action) { return action == Event::Action::kDrain; });
  const bool is_leaving = drain != nullptr && drain->end == kNever;
  if (change == Event::Change::kDrain && !is_leaving && node.kind() == NodeKind::kServer)
    note_fault(Event::Action::kDrain, node, kNever);
  if (change != Event::Change::kAdd) return;
  if (is_leaving) drain->end = now();
  if (states_[node].waits_for_add) start(node);
}

void Simulator::keep_state_for(const Event& reboot) {
  const auto keep = [&](NodeId node) { old_states_[{&reboot, node}] = machine(node).state_folder(); };
  if (reboot.node == NodeId::the_switch()) return;
  if (reboot.node) return keep(reboot.node);
  for (int i = 0; i < scenario_.settings.servers; ++i) keep(NodeId::server(i));  // any may be the busiest
}

void Simulator::kill(NodeId node, Nanos restart_at) { stop(Event::Action::kKill, node, restart_at); }

void Simulator::reboot(NodeId node, Nanos restart_at, Machine::StateFolder found) {
  stop(Event::Action::kReboot, node, restart_at);
  if (node != NodeId::the_switch()) states_[node].after_reboot = std::move(found);
}

void Simulator::stop(Event::Action action, NodeId node, Nanos restart_at) {
  State& state = states_[node];
  if (!state.alive) return;
  state.alive = false;
  note_fault(action, node, restart_at);
  process(node).kill();
  at(restart_at, [this, node] { start(node); });
}

// The turns of sites and upper nodes take no time, so half of the blows wait up to a slot for one to cut
// short.
void Simulator::in_its_turn(NodeId node, Nanos latest, const std::function<void()>& strike) {
  const State& state = states_[node];
  const bool has_turns_without_time = node.kind() == NodeKind::kSite || node.kind() == NodeKind::kUpper;
  if (!has_turns_without_time || !state.alive || random_() % 2 == 0) return strike();
  const auto once = [strike, &state, life = state.life, struck = std::make_shared<bool>()] {
    if (state.life == life && !std::exchange(*struck, true)) strike();
  };
  crew_.keep_together_until(now() + kSlotTime);
  static_cast<RigMachine&>(machine(node)).cut_next_turn(random_(), once);
  at(std::min(now() + kSlotTime, latest), once);
}

void Simulator::pause(NodeId node, Nanos resume_at) {
  State& state = states_[node];
  if (!state.alive) return;
  note_fault(Event::Action::kPause, node, resume_at);
  if (state.pauses++ == 0) process(node).pause();
  at(resume_at, [this, node, &state, life = state.life] {
    if (state.alive && state.life == life && --state.pauses == 0) process(node).resume();
  });
}

void Simulator::drain(NodeId node, Nanos return_at) {
  if (duty(node).is_leaving()) return;
  note_fault(Event::Action::kDrain, node, return_at);
  duty(node).set_leaving(true);
  ordered_out_.insert(node);
  at(return_at, [this, node] {
    ordered_out_.erase(node);
    duty(node).set_leaving(false);
  });
  stop_once_drained(node, return_at);
}

void Simulator::stop_once_drained(NodeId node, Nanos return_at) {
  if (now() >= return_at) return;
  State& state = states_[node];
  if (!state.alive || !duty(node).has_left()) {
    return at(now() + kSlotTime, [this, node, return_at] { stop_once_drained(node, return_at); });
  }
  facts_.counters["drains_completed"] += 1;
  state.alive = false;
  process(node).kill();
  at(return_at, [this, node] { start(node); });
}

void Simulator::shift_clock(NodeId node, Nanos offset, Nanos until) {
  note_fault(Event::Action::kClock, node, until);
  if (node.kind() == NodeKind::kSwitch) return;  // it measures only intervals
  // A clock never goes back, so one that was ahead stands still until true time has caught up.
  quiet_from_ = std::max(quiet_from_, until + standstill_after(offset));
  machine(node).shift_clock(offset);
  at(until, [this, node, offset] { machine(node).shift_clock(-offset); });
}

void Simulator::note_fault(Event::Action action, NodeId node, Nanos end) {
  facts_.faults.push_back({action, node, states_[node].life, now(), end});
  if (end != kNever) quiet_from_ = std::max(quiet_from_, end);
}

Fault* Simulator::last_fault(NodeId node, bool (*is_one)(Event::Action)) {
  const auto found = std::find_if(facts_.faults.rbegin(), facts_.faults.rend(), [&](const Fault& fault) {
    return fault.node == node && is_one(fault.action);
  });
  return found == facts_.faults.rend() ? nullptr : &*found;
}

void Simulator::note_busy_time() {
  std::int64_t busy = 0;
  for (int i = 0; i < scenario_.settings.servers; ++i) busy += counter(NodeId::server(i), Counter::busy_ns);
  if (now() > 0) facts_.pool_busy_ns_by_interval.push_back(busy - busy_noted_);
  busy_noted_ = busy;
  at(now() + FronthaulFacts::kInterval, [this] { note_busy_time(); });
}

bool Simulator::drained() {
  const protocol::Settings& settings = scenario_.settings;
  SiteProgress sites;
  for (int i = 0; i < settings.sites; ++i) {
    // Its devices have gone with it.
    if (map_.is_out(NodeId::site(i)) && !states_[NodeId::site(i)].alive) continue;
    const SiteProgress site = site_progress(machine(NodeId::site(i)).surviving());
    sites.blocks_created += site.blocks_created;
    sites.blocks_acked += site.blocks_acked;
  }
  for (int i = 0; i < settings.servers; ++i)
    if (counter(NodeId::server(i), Counter::held_blocks) != 0) return false;
  for (int i = 0; i < settings.uppers; ++i)
    if (counter(NodeId::upper(i), Counter::orphaned_users) != 0) return false;
  return sites.blocks_created == sites.blocks_acked;
}

// Nobody counts its orphans meanwhile.
bool Simulator::is_a_site_moving() {
  std::int64_t held = 0;
  bool has_upper = false;
  for (int i = 0; i < scenario_.settings.uppers; ++i) {
    if (!states_[NodeId::upper(i)].alive) continue;
    has_upper = true;
    held += counter(NodeId::upper(i), Counter::sites_held);
  }
  return sites_can_move(scenario_) && has_upper && held < scenario_.settings.sites;
}

RunFacts Simulator::finish() {
  for (bool was_drained = false;; run_until(now() + kDrainPoll)) {
    // Two looks, since an upper node that loses a site says so only at its next tick.
    const bool is_drained = drained() && !is_a_site_moving();
    const bool stays_drained =
        (std::exchange(was_drained, is_drained) || !sites_can_move(scenario_)) && is_drained;
    if (now() >= quiet_from_ + (map_.has_a_site_out() ? kSettleRemoval : kSettle) &&
        (stays_drained || now() >= quiet_from_ + kDrainLimit))
      break;
  }

  const protocol::Settings& settings = scenario_.settings;
  facts_.drained = drained();
  if (map_.changes() + map_.refused() > 0) {
    facts_.counters["map_changes"] = map_.changes();
    facts_.counters["map_changes_refused"] = map_.refused();
  }
  facts_.phy_modelled = settings.phy.modelled;
  facts_.fronthaul = fabric_.facts();
  facts_.pool_cpu_s = seconds(now() + kWarmUp) * settings.servers * settings.cores_per_server;
  for (int i = 0; i < settings.servers; ++i)
    facts_.server_busy_s.push_back(seconds(counter(NodeId::server(i), Counter::busy_ns)));
  for (const auto& of_kind : machines_) {
    for (const auto& one : of_kind) {
      facts_.add_counters(one->counters());
      facts_.counters["socket_drops"] += static_cast<std::int64_t>(one->socket_drops());
      streams_.push_back(one->finish_history());
    }
  }
  if (auto of_switch = fabric_.finish_history()) streams_.push_back(*std::move(of_switch));
  return facts_;
}

Report Simulator::check() {
  const RunFacts facts = finish();
  return check_run(scenario_, facts, streams_, 1);
}

}  // namespace ranpool::rig::sim
