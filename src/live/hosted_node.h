#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "history/stream_recorder.h"
#include "live/lateness.h"
#include "live/outbox.h"
#include "live/senders.h"
#include "node/node.h"

namespace ranpool::live {

/// One life of one node. What it points to outlives the runtime.
struct NodeSetup {
  NodeId id;
  Life life = 1;
  history::StreamRecorder* history = nullptr;
  node::Counters* counters = nullptr;
  /// How far the node's clock is ahead of true air time. Anyone may change it.
  std::atomic<Nanos>* clock_offset = nullptr;
  std::function<std::unique_ptr<node::Node>(node::Host&)> make;
  /// Shared by the nodes of a process. Without it, replays are left to the protocol.
  Senders* senders = nullptr;
  std::function<node::Duty&(NodeId)> duty = {};
  node::Disk* disk = nullptr;
};

/// A node with its own clock, history and counters. Times in and out are true air time. Only the thread that
/// has the node's turn calls it, but for `own_time` and `wake`.
class HostedNode final : public node::Host {
 public:
  /// What the node sends goes to `outbox` until `send_to` names another.
  HostedNode(NodeSetup setup, Outbox& outbox, bool prefault, std::function<Nanos()> overhead_time);

  NodeId id() const { return setup_.id; }
  int lanes() const { return node_->lanes(); }
  Nanos own_time(Nanos time) const { return time + setup_.clock_offset->load(std::memory_order_relaxed); }
  /// When the node wants a turn if nothing arrives. kNever during a turn.
  Nanos wake() const { return wake_.load(std::memory_order_relaxed) - own_time(0); }
  /// Since when it has been owed a turn, or when it will be.
  Nanos due() const { return std::min(owed_since_, wake()); }

  void send_to(Outbox& outbox) { outbox_ = &outbox; }
  /// Sets the time for the calls that follow. The node's clock stands still at `limit`; its history's does
  /// not.
  void advance(Nanos time, Nanos limit = kNever);
  /// What arrived after this time may not have been handed in.
  void set_read_until(Nanos time) { read_until_ = time; }
  void hand_in(node::Datagram datagram);
  void hand_back(node::Job& job) { node_->on_job_done(job, now_); }
  /// Calls Node::on_time.
  void end_turn(const Timebase& timebase);
  /// Jobs submitted and not yet taken away.
  std::vector<node::Job*>& submitted() { return submitted_; }
  void set_load(double share) { load_ = share; }
  void add_turn_time(Nanos span) { turn_time_ += span; }
  /// Notes that what was due at `due` was done at `done`.
  void note_delay(Nanos due, Nanos done);

  Life life() const override { return setup_.life; }
  void raise_life(Life to) override { setup_.life = to; }
  Boot boot() const override { return boot_; }
  void send(Bytes datagram) override;
  void send_in_place(MutableBytes datagram, const Buffer& memory) override;
  void submit(node::Job& job) override { submitted_.push_back(&job); }
  Nanos overhead_time() const override { return overhead_time_(); }
  Nanos time_in_turn() const override { return timebase_ == nullptr ? 0 : timebase_->now() + offset_ - now_; }
  Nanos unread_time() const override { return std::max<Nanos>(now_ - own_time(read_until_), 0); }
  double load() const override { return load_; }
  Nanos turn_time() const override { return turn_time_; }
  void step_clock(Nanos by) override;
  bool prefault() const override { return prefault_; }
  history::Recorder& history() override { return *setup_.history; }
  node::Counters& counters() override { return *setup_.counters; }
  node::Duty& duty(NodeId node) override { return setup_.duty(node); }
  node::Disk* disk() override { return setup_.disk; }

 private:
  void count_sent(Bytes datagram) const;

  // What idle cores poll is kept apart from what a turn writes.
  NodeSetup setup_;
  Boot boot_;
  bool prefault_;
  std::function<Nanos()> overhead_time_;
  alignas(64) std::atomic<Nanos> wake_ = kLongAgo;
  alignas(64) Outbox* outbox_;
  Nanos now_ = kLongAgo;  ///< on the node's clock
  Nanos offset_ = 0;
  Nanos read_until_ = kNever;
  Nanos turn_time_ = 0;
  double load_ = 0;
  const Timebase* timebase_ = nullptr;
  Nanos owed_since_ = kNever;
  Lateness lateness_;
  std::vector<node::Job*> submitted_;
  std::unique_ptr<node::Node> node_;
};

}  // namespace ranpool::live
