#pragma once

#include <functional>

#include "history/buffer_recorder.h"
#include "rig/capture/buffer.h"
#include "rig/check/run_facts.h"
#include "rig/network/loss_log.h"
#include "rig/network/network.h"
#include "rig/sim/agenda.h"
#include "rig/sim/damage.h"

namespace ranpool::rig::sim {

/// Sees each copy of a datagram as it leaves its sender, and may change when it arrives; kNever drops it. A
/// change to the packet is as if its sender had made it, before the keyed check and for all copies.
using Tap = std::function<void(Packet& packet, Delivery& delivery)>;

/// What can be killed and paused.
class Process {
 public:
  virtual ~Process() = default;
  /// The next life, or the first.
  virtual void start() = 0;
  virtual void kill() = 0;
  virtual void pause() = 0;
  virtual void resume() = 0;
};

/// The simulated network. As a process it is the switch, without which the fronthaul carries nothing.
class Fabric final : public Process {
 public:
  /// A datagram reaches a node as a happening with the packet, and this tag if it fails its keyed check.
  static constexpr std::uint64_t kDamaged = 1;
  using Receiver = std::function<Actor&(NodeId to)>;

  /// An empty `run_dir` keeps its history in memory.
  Fabric(const Scenario& scenario, const std::filesystem::path& run_dir, Agenda& agenda, Receiver receiver);

  void send(const PacketRef& packet);
  void set_tap(Tap tap) { tap_ = std::move(tap); }
  void capture_to(CaptureBuffer capture) { capture_ = capture; }
  FronthaulFacts facts() const;
  /// It has one only if the scenario loses packets.
  std::optional<history::Stream> finish_history();

  void start() override;
  void kill() override;
  void pause() override { paused_ = true; }
  void resume() override;

 private:
  void route(const PacketRef& packet);
  void close_intervals();

  const Scenario& scenario_;
  Agenda& agenda_;
  Receiver receiver_;
  Tap tap_;
  std::optional<CaptureBuffer> capture_;
  Links links_;
  Router router_;
  std::optional<history::BufferRecorder> recorder_;
  std::optional<LossLog> losses_;
  Damager damager_;
  FronthaulFacts closed_;  ///< up to the start of the router's statistics

  bool alive_ = false;
  bool paused_ = false;
  Socket while_paused_;
};

}  // namespace ranpool::rig::sim
