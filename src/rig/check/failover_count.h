#pragma once

#include <map>

#include "rig/check/run_context.h"

namespace ranpool::rig {

/// What each server kill did to one carrier. It takes events in SortedHistory's order.
class FailoverCount {
 public:
  FailoverCount(const RunContext& run, Findings& findings)
      : run_(run), findings_(findings), affected_(run.kills.size()) {}

  void on(const history::StoredAttempt& attempt, NodeId node);
  void on(const history::Ending& ending, NodeId node);
  void on(const history::Takeover& takeover, NodeId node);
  void on(const history::Combine& combine, NodeId node);
  void finish(std::span<const Slot> blank_downlink_slots);

 private:
  struct InFlight {
    std::size_t kill = 0;
    history::Attempt attempt;
    Nanos queued = kNever;  ///< first, on a survivor
  };
  /// A block's attempts that were decoded in time, from its first failure on, and who combined for them.
  struct Retried {
    std::vector<history::Attempt> decoded;
    std::vector<std::pair<NodeId, history::Combine>> combines;
  };

  void follow_retries(const history::Attempt& attempt);
  void count_in_flight(const InFlight& block);
  void count_soft_buffer(const Retried& block, std::size_t kill);

  const RunContext& run_;
  Findings& findings_;
  std::vector<bool> affected_;  ///< by kill
  std::multimap<std::pair<Slot, UserId>, InFlight> in_flight_;
  std::map<BlockId, Retried> retried_;  ///< those still open, and those that were open at a kill
};

}  // namespace ranpool::rig
