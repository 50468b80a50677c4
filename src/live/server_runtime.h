#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "live/hosted_node.h"
#include "live/job_board.h"

namespace ranpool::live {

struct ServerCores {
  int count = 1;
  /// Core 0 does every round and no job, and the others only jobs.
  bool network_core = false;
  /// Called once for each core.
  std::function<std::unique_ptr<phy::Phy>()> make_phy;
};

/// Runs one server on its cores. Between tasks, a core looks whether a *round* is due: receive and verify,
/// take the node's turn, seal and send. Only the turn is exclusive, and no core waits for it: one that finds
/// it taken leaves its datagrams for the next. The core that did the last round has the first claim on the
/// next, since the node's state is in its cache.
class ServerRuntime {
 public:
  /// Makes the node. `environment` outlives it.
  ServerRuntime(const Environment& environment, const NodeSetup& setup, const ServerCores& cores);
  ~ServerRuntime();

  /// Runs until `stop`, with the calling thread as core 0.
  void run(const Timebase& timebase, const std::atomic<bool>& stop);

 private:
  struct Batch;
  struct Core;

  void work(Core& core, const std::atomic<bool>& stop);
  Nanos round_due(const Core& core, Nanos last_round) const;
  bool claim_round(const Core& core, Nanos now);
  void do_round(Core& core, Nanos start);
  bool receive(Core& core);
  void take_turn(Core& core, Nanos received);
  bool hand_in_batches();
  void publish_busy_time(Nanos now);
  bool run_steps(Core& core, Nanos now);
  void sleep(const Core& core, std::uint32_t rings_seen);
  Nanos overhead_time() const;

  // Fixed while running.
  const Environment* environment_;
  Timebase timebase_;
  std::vector<std::unique_ptr<Core>> cores_;
  std::optional<HostedNode> node_;
  std::optional<JobBoard> board_;
  int sleepers_to_wake_ = 1;

  alignas(64) std::atomic<Nanos> last_round_ = kLongAgo;
  std::atomic<const Core*> last_core_ = nullptr;
  alignas(64) Bell bell_;
  alignas(64) std::atomic<Batch*> batches_ = nullptr;  ///< waiting for a turn, newest first
  std::atomic<bool> turn_taken_ = false;
  std::atomic<bool> put_off_ = false;  ///< the last turn still lacks its Node::on_time

  // The turn's.
  std::vector<node::Job*> done_;
  int jobs_out_ = 0;
  int turns_put_off_ = 0;
  Nanos busy_published_ = 0;
  Nanos overhead_published_ = 0;
  Nanos next_publication_ = kLongAgo;
};

}  // namespace ranpool::live
