#pragma once

#include <deque>

#include "node/part_counters.h"
#include "node/scheduler.h"
#include "rig/sim/machine.h"
#include "rig/sim/stalls.h"

namespace ranpool::rig::sim {

/// A server on virtual cores, which do what node::Scheduler says, as the live runtime's threads do. Work is
/// done at its start and has its effect at its end.
class ServerMachine final : public Machine {
 public:
  /// Steps run one at a time, so all servers can share one `phy`.
  ServerMachine(const World& world, NodeId id, phy::Phy& phy);
  ~ServerMachine() override { destroy_node(); }

  void start() override;
  void pause() override;
  void resume() override;

 private:
  enum class Activity : std::uint8_t { kIdle, kStalled, kReceiving, kTurn, kSending, kStep, kReading };

  /// A step that has begun. Between its pieces its core may take rounds: see phy::Breaks.
  struct Begun {
    node::Scheduler::Work work;
    std::vector<Nanos> pieces;  ///< that are left, with the next one last
    Nanos spent = 0;
    int rounds = 0;  ///< in the present break
  };

  struct Core {
    Activity activity = Activity::kIdle;
    Begun step;
    Nanos began = 0;
    Nanos ends = 0;
    node::Scheduler::Work work;
    Stalls stalls;
  };

  /// One of node::Readers.
  struct Reader {
    std::vector<Arrival> burst;
    bool has_more = false;
    Nanos spent = 0;
  };

  /// One shard, or the heartbeats.
  struct Part final : node::Host {
    Part(ServerMachine& its_machine, int its_index)
        : machine(its_machine), whole(its_machine), index(its_index), own_counters(its_machine.counters()) {}

    Life life() const override { return whole.life(); }
    void raise_life(Life to) override { whole.raise_life(to); }
    Boot boot() const override { return whole.boot(); }
    void send(Bytes datagram) override;
    void send_in_place(MutableBytes datagram, const Buffer& memory) override;
    node::Sealer* sealer() override { return whole.sealer(); }
    void submit(node::Job& job) override;
    void hurry() override { machine.scheduler_->hurry(index); }
    Nanos overhead_time() const override { return overhead; }
    Nanos readers_time() const override { return on_readers; }
    Nanos unread_time() const override;
    void step_clock(Nanos by) override { whole.step_clock(by); }
    Nanos steady_lead() const override { return whole.steady_lead(); }
    Nanos host_clock_lead() const override { return whole.host_clock_lead(); }
    std::optional<node::LastLead> last_lead() const override { return whole.last_lead(); }
    bool prefault() const override { return false; }
    bool checks_invariants() const override { return whole.checks_invariants(); }
    history::Recorder& history() override { return whole.history(); }
    node::Counters& counters() override { return own_counters.own(); }
    node::Duty& duty(NodeId node) override { return whole.duty(node); }
    node::KnownMap& known_map() override { return whole.known_map(); }
    node::Turns& turns() override { return whole.turns(); }
    node::FolderId folder_id() const override { return whole.folder_id(); }
    void log(bool is_trouble, const std::string& text) override { whole.log(is_trouble, text); }
    node::Disk* disk() override { return whole.disk(); }

    ServerMachine& machine;
    node::Host& whole;
    int index;
    node::PartCounters own_counters;
    Socket socket;
    Nanos timer = kLongAgo;  ///< by the node's clock
    Nanos overhead = 0;
    std::array<Reader, node::Readers::kCount> readers;
    Nanos on_readers = 0;
    int jobs = 0;

    // Of the round in progress.
    Nanos started = 0;
    Nanos on_batch = 0;  ///< as in Readers::note_round
    bool has_backlog = false;
    std::vector<Arrival> batch;
    std::vector<node::Job*> submitted;
    std::vector<PacketRef> sends;
    std::size_t sent = 0;
    std::vector<NodeId> hops;  ///< where it has sent to
  };

  void wake() override;
  void on_expected(std::uint32_t what) override;
  bool enqueue(Arrival arrival) override;
  Host& part(int index) override { return parts_.at(index); }
  void submit(node::Job& job) override { parts_.front().submit(job); }
  Nanos overhead_time() const override { return parts_.front().overhead; }

  bool find_work(Core& core);
  void begin_read(Core& core);
  /// A reader cannot verify what comes in pieces, so the round is charged all of its cost.
  std::size_t pieces_of(const Packet& packet) const;
  Nanos slowed(Nanos cost) const;
  void begin_round(Core& core);
  void take_turn(Core& core);
  bool send_next(Core& core);
  void run(Core& core);
  void run_piece(Core& core);
  /// Takes an urgent round, or else the step's next piece. False if no step has any left.
  bool take_break(Core& core);
  void occupy(Core& core, Activity activity, Nanos cost);
  /// Whether the core goes straight on with more of the same work.
  bool conclude(Core& core);
  /// Polls that would find nothing are not played.
  void poll_if_needed(const Part& part, Nanos since);
  void set_alarm();
  void spend_in_turn(Nanos cost);
  int index_of(const Core& core) const { return static_cast<int>(&core - cores_.data()); }

  phy::Phy& phy_;
  TransportCost transport_;
  std::vector<Core> cores_;
  std::vector<Core*> idle_;
  std::deque<Part> parts_;
  std::optional<node::Scheduler> scheduler_;
  std::vector<node::Job*> done_;
  Nanos round_alarm_ = kNever;
  Nanos offset_seen_ = 0;
  Nanos turn_cost_ = 0;
  Nanos paused_at_ = 0;
};

}  // namespace ranpool::rig::sim
