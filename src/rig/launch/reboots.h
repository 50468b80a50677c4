#pragma once

#include <filesystem>
#include <map>

#include "rig/launch/run_memory.h"

namespace ranpool::rig {

/// What a `reboot` event does to a node of a live run, beyond the kill: it loses its state, or gets an old
/// one. Its history is the run's, and stays.
class Reboots {
 public:
  /// The first two outlive it.
  Reboots(const Scenario& scenario, const RunMemory& memory, std::filesystem::path run_dir)
      : scenario_(&scenario), memory_(&memory), run_dir_(std::move(run_dir)) {}
  Reboots(const Reboots&) = delete;
  Reboots& operator=(const Reboots&) = delete;
  ~Reboots();

  /// At the moment that the event's old state is from.
  void keep_state_for(const Event& event);
  void begin(const Event& event, NodeId node);
  /// Between two of the node's processes. Does nothing unless a reboot has begun.
  void finish(NodeId node);

 private:
  struct State {
    Life life = 0;
    std::filesystem::path spool = {};  ///< links to the files that it had; empty leaves the spool as it is
    std::map<std::filesystem::path, std::uintmax_t> lengths = {};
  };

  State keep(NodeId node);
  std::filesystem::path spool_of(NodeId node) const;

  const Scenario* scenario_;
  const RunMemory* memory_;
  std::filesystem::path run_dir_;
  std::map<std::pair<const Event*, NodeId>, State> kept_;
  std::map<NodeId, State> due_;
};

}  // namespace ranpool::rig
