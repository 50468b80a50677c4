#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "live/hosted_node.h"

namespace ranpool::live {

/// Runs nodes that submit no jobs, sites or an upper node, on one thread and one port. The node that has
/// been owed a turn longest goes first.
class SharedRuntime {
 public:
  /// Makes the nodes. `environment` outlives it.
  SharedRuntime(const Environment& environment, const std::vector<NodeSetup>& nodes);

  /// Runs on the calling thread until `stop`.
  void run(const Timebase& timebase, const std::atomic<bool>& stop);

 private:
  std::optional<std::size_t> find(NodeId id) const;
  /// Leaves the rest unread once it is `until`.
  void receive(Nanos until);
  bool hand_in(const Received& received, Nanos now);
  /// Returns the time at its end.
  Nanos flush(Nanos start);

  const Environment* environment_;
  Port* port_;
  Timebase timebase_;
  node::Sealer sealer_;
  Outbox outbox_;
  std::deque<HostedNode> nodes_;
  std::vector<std::pair<NodeId, std::size_t>> by_id_;  ///< sorted
  /// Each node's HostedNode::due, side by side, because every turn looks for the least.
  std::vector<Nanos> dues_;
  /// The nodes that have had a turn since the last flush, each with when that was due.
  std::vector<std::pair<HostedNode*, Nanos>> unsent_;
  std::span<const Received> unread_;  ///< of the port's last burst
  Nanos first_unsent_ = kNever;
  Nanos busy_ = 0;
};

}  // namespace ranpool::live
