#include "rig/launch/fault_player.h"

#include <algorithm>
#include <csignal>

namespace ranpool::rig {
namespace {

// A start-up's page faults are kept away from the failover that is being measured.
constexpr Nanos kQuietAfterKill = millis(10);
constexpr Nanos kRevivalPoll = millis(1);

}  // namespace

FaultPlayer::FaultPlayer(const Scenario& scenario, Fleet& fleet, const std::filesystem::path& run_dir,
                         const live::Timebase& timebase, Nanos start_up)
    : scenario_(&scenario),
      fleet_(&fleet),
      reboots_(scenario, fleet.memory(), run_dir),
      timebase_(timebase),
      start_up_(start_up) {
  for (const Event& event : scenario.events) {
    if (event.action == Event::Action::kReboot && event.state == Event::State::kOld)
      agenda_.emplace(event.start - event.age, [this, &event] { reboots_.keep_state_for(event); });
    if (ends_a_life(event.action) || event.action == Event::Action::kPause ||
        event.action == Event::Action::kClock || event.action == Event::Action::kDrain) {
      agenda_.emplace(event.start, [this, &event] { begin(event); });
    }
  }
}

Nanos FaultPlayer::play() {
  while (!agenda_.empty() && agenda_.begin()->first <= timebase_.now()) {
    agenda_.extract(agenda_.begin()).mapped()();
  }
  return agenda_.empty() ? kNever : agenda_.begin()->first;
}

void FaultPlayer::begin(const Event& event) {
  const NodeId node = event.node ? event.node : busiest_server();
  if (!node) return;
  if (ends_a_life(event.action)) kill(event, node);
  if (event.action == Event::Action::kPause) pause(node, event.end);
  if (event.action == Event::Action::kClock) shift_clock(node, event.offset, event.end);
  if (event.action == Event::Action::kDrain) drain(node, event.end);
}

NodeId FaultPlayer::busiest_server() const {
  NodeId busiest;
  std::int64_t most = -1;
  for (int index = 0; index < scenario_->settings.servers; ++index) {
    const NodeId server = NodeId::server(index);
    const auto blocks = fleet_->memory().counters(server).get(node::Counter::code_blocks_in_flight);
    if (blocks > most && !is_down(server)) std::tie(busiest, most) = std::pair(server, blocks);
  }
  return busiest;
}

std::size_t FaultPlayer::note(Event::Action action, NodeId node) {
  faults_.push_back({action, node, fleet_->member(node).life(), timebase_.now()});
  return faults_.size() - 1;
}

void FaultPlayer::kill(const Event& event, NodeId node) {
  Member& member = fleet_->member(node);
  std::atomic<Nanos>& start_at = fleet_->memory().control(node).start_at;
  if (event.action == Event::Action::kReboot) reboots_.begin(event, node);
  if (!is_down(node)) return stop(member, note(event.action, node), event.end);
  start_at = std::max(start_at.load(), event.end);
  if (event.action != Event::Action::kReboot) return;
  std::ranges::find(faults_.rbegin(), faults_.rend(), node, &Fault::node)->action = event.action;
  // A life that is waiting to start has read the state that is to be lost.
  if (std::exchange(down_.at(&member), false)) member.kill();
}

void FaultPlayer::stop(Member& member, std::size_t fault, Nanos until) {
  member.kill();
  fleet_->memory().control(member.id()).start_at = until;
  down_[&member] = false;
  paused_until_.erase(&member);
  if (until == kNever) return;
  agenda_.emplace(std::max(timebase_.now() + kQuietAfterKill, until - start_up_),
                  [this, &member, fault] { revive(member, fault); });
}

// Comes back to itself until the next life runs.
void FaultPlayer::revive(Member& member, std::size_t fault) {
  const RunMemory::Control& control = fleet_->memory().control(member.id());
  bool& spawned = down_.at(&member);
  if (spawned && fleet_->has_started(member)) {
    faults_[fault].end = control.started_at;
    down_.erase(&member);
    return;
  }
  if (control.start_at == kNever) return;
  // The last life must be gone before the next touches what survives it.
  fleet_->reap(member);
  if (!spawned && !member.has_process()) {
    reboots_.finish(member.id());
    member.spawn(fleet_->memory());
    spawned = true;
  }
  agenda_.emplace(timebase_.now() + kRevivalPoll, [this, &member, fault] { revive(member, fault); });
}

void FaultPlayer::pause(NodeId node, Nanos until) {
  if (is_down(node)) return;
  Member& member = fleet_->member(node);
  const std::size_t fault = note(Event::Action::kPause, node);
  member.signal(SIGSTOP);
  paused_until_[&member] = std::max(paused_until_[&member], until);
  agenda_.emplace(until, [this, &member, fault, until] {
    if (paused_until_[&member] <= until) member.signal(SIGCONT);
    faults_[fault].end = timebase_.now();
  });
}

void FaultPlayer::drain(NodeId node, Nanos until) {
  node::Duty& duty = fleet_->memory().control(node).duty;
  if (duty.is_leaving()) return;
  const std::size_t fault = note(Event::Action::kDrain, node);
  duty.set_leaving(true);
  agenda_.emplace(until, [this, &duty, fault] {
    duty.set_leaving(false);
    faults_[fault].end = timebase_.now();
  });
  stop_once_drained(node, fault, until);
}

void FaultPlayer::stop_once_drained(NodeId node, std::size_t fault, Nanos until) {
  if (timebase_.now() >= until) return;
  if (is_down(node) || !fleet_->memory().control(node).duty.has_left()) {
    agenda_.emplace(timebase_.now() + kRevivalPoll,
                    [this, node, fault, until] { stop_once_drained(node, fault, until); });
    return;
  }
  ++drains_completed_;
  stop(fleet_->member(node), fault, until);
}

void FaultPlayer::shift_clock(NodeId node, Nanos offset, Nanos until) {
  const std::size_t fault = note(Event::Action::kClock, node);
  fleet_->memory().control(node).clock_offset += offset;
  agenda_.emplace(until, [this, node, offset, fault] {
    fleet_->memory().control(node).clock_offset -= offset;
    faults_[fault].end = timebase_.now();
  });
}

}  // namespace ranpool::rig
