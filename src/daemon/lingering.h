#pragma once

#include <thread>

#include "daemon/state/node_memory.h"

namespace ranpool::daemon {

/// Whether a server or a site has a copy that the application may still need.
bool has_unsynced_blocks(const node::Counters& counters);
/// The same for an upper node that stops after its sites. It cannot know whether a disk has those blocks.
bool leaves_blocks_unsynced(const node::Counters& counters);

/// Stands between a request to stop and the runtime, so that a pool whose nodes are all told at once leaves
/// no block open. A site starts no new block and waits until its last ones are safe. A server or an upper
/// node waits for the traffic to end, and the latter for its sites' seals. It also stops nodes that have been
/// replaced, once they have handed over.
class Lingering {
 public:
  /// A node stops after this much air time or this much wall time, whatever is left.
  static constexpr Nanos kLongest = millis(250);
  static constexpr live::WallNanos kLongestOnTheWall = 10 * live::kWallSecond;

  /// A replaced node that can hand over nothing for this long, and for kLongest, stops, if its copies outlive
  /// the process.
  static constexpr live::WallNanos kLongestStall = 3 * live::kWallSecond;

  /// `asked`, `memory` and `nodes` outlive it. Once `must_stop()`, they stop unasked and at once.
  /// `replaced` is the sum of that counter before they read the map.
  Lingering(
      const std::atomic<bool>& asked, const NodeMemory& memory, const std::vector<NodeId>& nodes,
      live::Timebase timebase, std::int64_t replaced, std::function<void()> on_asked,
      std::function<bool()> must_stop = [] { return false; });
  Lingering(const Lingering&) = delete;
  Lingering& operator=(const Lingering&) = delete;
  /// Once the nodes have stopped: their next lives serve again.
  ~Lingering();

  const std::atomic<bool>& stop() const { return stop_; }
  /// Whether they have stopped unasked, since another has taken their place.
  bool are_replaced() const { return sum(node::Counter::replaced) > replacements_; }

 private:
  void linger(const std::stop_token& ended);
  void bar_sites();
  void unbar_sites();
  bool is_quiet();
  bool has_handed_over();
  std::int64_t sum(node::Counter counter) const;

  // Every polling core reads it.
  alignas(64) std::atomic<bool> stop_ = false;
  alignas(64) const NodeMemory& memory_;
  const std::vector<NodeId>& nodes_;
  live::Timebase timebase_;
  std::int64_t replacements_;            ///< of earlier lives
  std::int64_t least_left_ = INT64_MAX;  ///< of what there is to hand over
  live::WallNanos last_progress_ = 0;
  std::int64_t work_ = -1;
  Nanos last_work_ = 0;
  std::jthread thread_;
};

}  // namespace ranpool::daemon
