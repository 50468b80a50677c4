#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "history/part_recorder.h"
#include "live/hosted_node.h"
#include "node/part_counters.h"
#include "node/scheduler.h"

namespace ranpool::live {

struct ServerCores {
  int count = 1;
  /// Called once for each core.
  std::function<std::unique_ptr<phy::Phy>()> make_phy;
  Nanos window = kNever;  ///< as in node::Scheduler::Shape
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
  /// What one call took from a queue.
  struct Haul {
    Nanos asked = 0;
    std::span<const Received> burst;
    bool has_more = false;
  };
  /// One of node::Readers, which says who has it.
  struct alignas(64) Reader {
    std::unique_ptr<PortReader> port;
    Haul haul = {};
    std::vector<std::optional<node::Envelope>> opened = {};  ///< for each of the burst
    Nanos spent = 0;
  };
  /// Whichever core has its round has all of it.
  struct alignas(64) Part {
    Part(const Environment& environment, Port& its_port, node::Counters& total,
         history::PartRecorder::Whole& whole);

    Port& port;
    std::vector<Reader> readers;
    node::Sealer sealer;
    Outbox outbox;
    node::PartCounters counters;
    history::PartRecorder history;
    std::optional<HostedNode> node;
    std::vector<node::Job*> done;
    Nanos overhead = 0;
    Nanos emptied = kLongAgo;     ///< when the queue was last found empty
    Nanos read_until = kLongAgo;  ///< all that came before has been handed in
    bool has_backlog = false;
    Nanos folded = kLongAgo;
    std::atomic<bool> hurried = false;
  };

  void work(int core, const std::atomic<bool>& stop);
  void round(int core, int index, Nanos start);
  /// Hands in what the part's readers have, or else what its queue has. False if there was nothing.
  bool read(int index, Nanos start, Nanos asked);
  bool read_queue(int index, Nanos start, Nanos asked);
  /// `reader` is the one that took it, if any did.
  void hand_in(int index, const Haul& haul, const Reader* reader);
  bool must_end_read(int index, Nanos start) const;
  void read_beside(int core, const node::Scheduler::Work& work, Nanos start);
  /// These return the time that they took, which for steps is without their breaks.
  Nanos run_steps(int core, node::Scheduler::Work work, Nanos start);
  Nanos take_break(int core);
  void sleep(int core, std::uint32_t rings_seen);
  Nanos clock(Instant time) const { return parts_.front().node->own_time(timebase_.at(time.wall)); }

  const Environment* environment_;
  node::Counters* counters_;
  std::atomic<bool> has_failed_ = false;
  Timebase timebase_;
  std::vector<std::unique_ptr<phy::Phy>> phys_;
  std::deque<node::Sealer> sealers_;  ///< by core, for its reads and jobs
  alignas(64) history::PartRecorder::Whole history_;
  alignas(64) std::deque<Part> parts_;
  std::optional<node::Scheduler> scheduler_;
  std::unique_ptr<node::Node> server_;
  int sleepers_to_wake_ = 1;
  alignas(64) Bell bell_;
};

}  // namespace ranpool::live
