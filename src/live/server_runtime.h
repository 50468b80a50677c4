#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "live/hosted_node.h"
#include "live/job_board.h"
#include "node/rounds.h"

namespace ranpool::live {

struct ServerCores {
  int count = 1;
  /// Called once for each core.
  std::function<std::unique_ptr<phy::Phy>()> make_phy;
};

/// Runs one server on its cores. A *round* has three stages: read and verify, the node's turn, seal and send.
/// One core, the *home*, takes the turns, so that the node's state stays in its cache. The others read just
/// before a turn and send just after it, between their tasks. No core waits for another: whoever finds a
/// stage overdue does it, and one that takes a turn becomes the home.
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
  struct Parcel;

  void work(Core& core, const std::atomic<bool>& stop);
  bool is_home(const Core& core) const { return home_.load(std::memory_order_relaxed) == &core; }
  Nanos round_due() const;
  /// When this core should start each stage. kNever if it should not.
  Nanos read_due(const Core& core) const;
  Nanos turn_due(const Core& core) const;
  Nanos send_due(const Core& core) const;
  Nanos stage_due(const Core& core) const;
  /// These return whether there was anything to do.
  bool read(Core& core, Nanos now);
  bool try_turn(Core& core, Nanos now);
  bool try_send();
  void take_turn(Parcel& parcel);
  void collect_batches();
  bool hand_in_batches(Nanos until);
  void publish_busy_time(Nanos now);
  bool run_steps(Core& core, Nanos now);
  void sleep(const Core& core, std::uint32_t rings_seen);
  Nanos overhead_time() const;

  // Fixed while running.
  const Environment* environment_;
  Timebase timebase_;
  std::mutex reading_;
  std::mutex writing_;
  Arena packets_;  ///< the turn's
  std::vector<std::unique_ptr<Core>> cores_;
  std::vector<std::unique_ptr<Parcel>> parcels_;  ///< a ring: what turns have sent, until it leaves
  bool has_helpers_ = false;                      ///< cores other than the home take part in rounds
  std::optional<HostedNode> node_;
  std::optional<JobBoard> board_;
  int sleepers_to_wake_ = 1;

  alignas(64) std::atomic<Nanos> last_round_ = kLongAgo;
  std::atomic<Nanos> shortest_interval_ = node::kShortestInterval;
  std::atomic<const Core*> home_ = nullptr;
  std::atomic<Nanos> read_started_ = kLongAgo;
  std::atomic<Nanos> read_up_to_ = kLongAgo;  ///< the start of the latest read that has ended
  alignas(64) std::atomic<std::size_t> parcels_filled_ = 0;
  std::atomic<std::size_t> parcels_sent_ = 0;
  std::atomic<Nanos> filled_at_ = kLongAgo;
  std::atomic<bool> sending_ = false;
  alignas(64) Bell bell_;
  alignas(64) std::atomic<Batch*> batches_ = nullptr;  ///< waiting for a turn, newest first
  std::atomic<bool> turn_taken_ = false;
  std::atomic<bool> put_off_ = false;  ///< the last turn left datagrams, or its Node::on_time, to the next

  // The turn's.
  node::Load load_;
  std::vector<node::Job*> done_;
  Batch* backlog_ = nullptr;  ///< read and not yet handed in, oldest first
  int jobs_out_ = 0;
  int turns_put_off_ = 0;
  Nanos busy_published_ = 0;
  Nanos overhead_published_ = 0;
  Nanos next_publication_ = kLongAgo;
};

}  // namespace ranpool::live
