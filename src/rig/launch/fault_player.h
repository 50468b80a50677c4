#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "rig/check/run_facts.h"
#include "rig/launch/fleet.h"
#include "rig/launch/reboots.h"

namespace ranpool::rig {

/// Plays the events that happen to a process: kill, reboot, pause, clock and drain. Sites and the switch play
/// the others.
class FaultPlayer {
 public:
  /// A killed node's next life is spawned `start_up` ahead, and held until the event ends.
  FaultPlayer(const Scenario& scenario, Fleet& fleet, const std::filesystem::path& run_dir,
              const live::Timebase& timebase, Nanos start_up);

  /// Does what is due, and returns when more will be.
  Nanos play();
  /// Nothing is left to do, and only servers that stay dead are down.
  bool is_finished() const { return agenda_.empty(); }
  bool is_down(NodeId node) const { return down_.contains(&fleet_->member(node)); }

  const std::vector<Fault>& faults() const { return faults_; }
  int drains_completed() const { return drains_completed_; }

 private:
  void begin(const Event& event);
  NodeId busiest_server() const;
  void kill(const Event& event, NodeId node);
  void stop(Member& member, std::size_t fault, Nanos until);
  void revive(Member& member, std::size_t fault);
  void pause(NodeId node, Nanos until);
  void drain(NodeId node, Nanos until);
  void stop_once_drained(NodeId node, std::size_t fault, Nanos until);
  void shift_clock(NodeId node, Nanos offset, Nanos until);
  std::size_t note(Event::Action action, NodeId node);

  const Scenario* scenario_;
  Fleet* fleet_;
  Reboots reboots_;
  live::Timebase timebase_;
  Nanos start_up_;
  std::multimap<Nanos, std::function<void()>> agenda_;
  std::vector<Fault> faults_;
  int drains_completed_ = 0;
  /// Killed and not running again yet, each with whether its next life has been spawned.
  std::map<const Member*, bool> down_;
  std::map<const Member*, Nanos> paused_until_;
};

}  // namespace ranpool::rig
