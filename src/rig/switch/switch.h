#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "history/stream_recorder.h"
#include "live/routes.h"
#include "rig/capture/buffer.h"
#include "rig/network/loss_log.h"
#include "rig/switch/port_stats.h"
#include "rig/switch/wire_side.h"

namespace ranpool::rig {

class Forwarder;

/// What the threads of one switch share.
class Fabric {
 public:
  /// The arguments outlive it.
  Fabric(const Scenario& of_run, const live::AddressBook& book, history::StreamRecorder& history,
         node::Counters& counters, const Wire* of_processes = nullptr,
         const MemifLinks* of_servers = nullptr);

  /// The links serve datagrams in the order in which threads bring them. One that a slow thread brings after
  /// later ones must not be charged for those as a queue, so it counts as arriving with the latest.
  Nanos in_order(bool uplink, Nanos arrived);
  void record(const history::Late& late);
  /// A whole datagram that was lost, corrupted or misrouted.
  void record_loss(const node::Envelope& envelope, Bytes datagram);
  void count(std::int64_t in, std::int64_t out, live::WallNanos busy);
  /// Only for what any threads may count at once.
  node::Counters& counters() const { return *counters_; }

  const Scenario* const scenario;
  const live::Routes routes;
  const Wire* const wire;
  const MemifLinks* const memif;
  const bool sends_bundles;
  Links links;
  std::optional<CaptureBuffer> capture;

 private:
  struct alignas(64) Latest {
    std::atomic<Nanos> time = kLongAgo;
  };

  std::array<Latest, 2> latest_;
  std::mutex mutex_;
  history::StreamRecorder* history_;
  node::Counters* counters_;
  LossLog losses_;
};

/// The network as a process: it holds each datagram for as long as rig::Router says, and then sends it on.
/// Each port has a thread, with a socket and a share of the wire's rings.
class Switch {
 public:
  struct Port {
    const live::Socket* socket;
    bool uplink;
    PortStats stats;
  };

  /// `cpus` is as in live::Environment.
  Switch(Fabric& fabric, const std::vector<Port>& ports, std::vector<int> cpus, Life life);
  ~Switch();

  /// Forgets what has arrived so far.
  void discard();
  /// Runs until `stop`, with the calling thread on the first port.
  void run(const live::Timebase& timebase, const std::atomic<bool>& stop);

 private:
  std::vector<int> cpus_;
  std::deque<WireSide::Lock> locks_;
  std::vector<std::unique_ptr<Forwarder>> forwarders_;
};

}  // namespace ranpool::rig
