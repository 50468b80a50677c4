#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "history/part_recorder.h"
#include "live/hosted_node.h"
#include "live/unopened.h"
#include "node/part_counters.h"
#include "node/scheduler.h"

namespace ranpool::live {

struct ServerCores {
  int count = 1;
  /// Called once for each core.
  std::function<std::unique_ptr<phy::Phy>()> make_phy;
};

/// Runs one server on its cores: a thread for each, which does what node::Scheduler says. The server has a
/// part for each of the environment's ports, and with several the last is for its heartbeats.
class ServerRuntime {
 public:
  /// Makes the node. `environment` outlives it.
  ServerRuntime(const Environment& environment, const NodeSetup& setup, const ServerCores& cores);
  ~ServerRuntime();

  /// Runs until `stop`, with the calling thread as core 0. What any core throws stops all, and comes out
  /// here.
  void run(const Timebase& timebase, const std::atomic<bool>& stop);

 private:
  /// Whichever core has its round has all of it.
  struct alignas(64) Part {
    Part(const Environment& environment, Port& its_port, node::Counters& total,
         history::PartRecorder::Whole& whole);

    Port& port;
    node::Sealer sealer;
    Unopened unopened;
    Outbox outbox;
    node::PartCounters counters;
    history::PartRecorder history;
    std::optional<HostedNode> node;
    std::vector<node::Job*> done;
    Nanos overhead = 0;
    Nanos emptied = kLongAgo;  ///< when the queue was last found empty
    Nanos folded = kLongAgo;
    std::atomic<bool> hurried = false;
  };

  void work(int core, const std::atomic<bool>& stop);
  void round(int core, int index, Nanos start);
  /// Returns the time up to which all datagrams have been handed in, or nothing if there were none.
  std::optional<Nanos> read(int index, Nanos start);
  /// Returns the time that it took.
  Nanos run_steps(int core, node::Scheduler::Work work, Nanos start);
  void sleep(int core, std::uint32_t rings_seen);
  Nanos clock(Instant time) const { return parts_.front().node->own_time(timebase_.at(time.wall)); }

  const Environment* environment_;
  node::Counters* counters_;
  std::atomic<bool> has_failed_ = false;
  Timebase timebase_;
  std::vector<std::unique_ptr<phy::Phy>> phys_;
  alignas(64) history::PartRecorder::Whole history_;
  alignas(64) std::deque<Part> parts_;
  std::optional<node::Scheduler> scheduler_;
  std::unique_ptr<node::Node> server_;
  int sleepers_to_wake_ = 1;
  alignas(64) Bell bell_;
};

}  // namespace ranpool::live
