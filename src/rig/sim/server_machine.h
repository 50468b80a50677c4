#pragma once

#include "node/rounds.h"
#include "node/task_queue.h"
#include "rig/sim/machine.h"
#include "rig/sim/stalls.h"

namespace ranpool::rig::sim {

/// A server on virtual cores, which work as the live runtime's threads do. When a round is due, a free core
/// reads the socket, takes the node's turn unless another core has it, and sends what that turn wrote.
/// Otherwise it runs the most urgent step. Work is done at its start and has its effect at its end.
class ServerMachine final : public Machine {
 public:
  /// Steps run one at a time, so all servers can share one `phy`.
  ServerMachine(const World& world, NodeId id, phy::Phy& phy);
  ~ServerMachine() override { destroy_node(); }

  void start() override;
  void pause() override;
  void resume() override;

 private:
  enum class Activity : std::uint8_t { kIdle, kStalled, kReceiving, kTurn, kSending, kStep };

  struct Core {
    Activity activity = Activity::kIdle;
    Nanos began = 0;
    Nanos ends = 0;
    node::Step step;
    std::vector<Arrival> batch;
    std::vector<PacketRef> sends;
    std::size_t sent = 0;
    std::vector<NodeId> hops;  ///< where this round has sent to
    Nanos round_ended = kLongAgo;
    Stalls stalls;
  };

  void wake() override;
  void on_expected(std::uint32_t what) override;
  void send(Bytes datagram) override;
  void send_in_place(MutableBytes datagram, const Buffer& memory) override;
  double load() const override { return load_.share(); }
  void submit(node::Job& job) override;
  Nanos overhead_time() const override { return overhead_; }
  Nanos turn_time() const override { return turn_time_; }

  bool find_work(Core& core);
  /// kNever if a round would find nothing to do.
  Nanos round_due();
  void begin_round(Core& core);
  void end_round(Core& core);
  void take_turn(Core& core);
  bool send_next(Core& core);
  void run(Core& core, const node::Step& step);
  void occupy(Core& core, Activity activity, Nanos cost);
  /// Whether the core goes straight on with more of the same work.
  bool conclude(Core& core);
  std::int64_t refusals();
  void spend_in_turn(Nanos cost);
  int index_of(const Core& core) const { return static_cast<int>(&core - cores_.data()); }

  phy::Phy& phy_;
  std::vector<Core> cores_;
  node::Load load_;
  std::vector<Core*> idle_;
  std::optional<node::TaskQueue> queue_;
  int lanes_ = 1;
  std::vector<Arrival> inbox_;
  std::vector<node::Job*> submitted_;  ///< in the turn in progress
  int jobs_ = 0;
  bool in_turn_ = false;
  bool polling_ = false;
  Nanos last_round_ = 0;
  Nanos round_alarm_ = kNever;
  Nanos turn_cost_ = 0;
  Nanos overhead_ = 0;
  Nanos turn_time_ = 0;
  Nanos paused_at_ = 0;
};

}  // namespace ranpool::rig::sim
