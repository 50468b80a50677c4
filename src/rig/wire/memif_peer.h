#pragma once

#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "live/port.h"
#include "rig/wire/wire.h"

namespace ranpool::rig {

/// The other end of every server's memif device. It hands the wire to each life of each server, and then
/// only keeps the connection open.
///
/// It runs in the launcher, which outlives all nodes. So no node ever sees a link go down, and none can learn
/// of another's death by it. Nor does DPDK ever unmap the region under a polling thread, as it would on a
/// disconnection.
class MemifPeer {
 public:
  /// Both arguments outlive it. The servers' sockets are in `run_folder`, where only its owner can reach
  /// them.
  MemifPeer(const Wire& wire, const live::Descriptor& wire_file, const std::filesystem::path& run_folder);
  MemifPeer(const MemifPeer&) = delete;
  MemifPeer& operator=(const MemifPeer&) = delete;
  ~MemifPeer();

 private:
  struct Link {
    NodeId server;
    std::span<const Wire::Queue> queues;
    live::Descriptor connection{-1};
  };

  void run(const std::stop_token& stop);
  void set_connected(const Link& link, bool connected) const;
  bool shake_hands(const Link& link) const;

  const Wire* wire_;
  int wire_file_;
  std::filesystem::path folder_;
  live::Descriptor interrupts_;
  std::vector<Link> links_;
  std::jthread thread_;
};

/// A server's side.
class MemifEnd {
 public:
  /// Clears away the socket of the server's last life.
  MemifEnd(const Wire& wire, NodeId server, const std::filesystem::path& run_folder);

  /// What DPDK is to be started with.
  std::vector<std::string> arguments(int megabytes) const;
  /// Once DPDK has started. Returns when frames flow, with the region's pages mapped, and the ports made
  /// MemifPorts, if `prefault`.
  void wait_for_peer(std::vector<std::unique_ptr<live::Port>>& ports, bool prefault) const;

 private:
  /// The socket has this name until the server is ready for the peer to find it.
  std::string first_name() const { return server_.name() + ".new"; }

  const Wire* wire_;
  NodeId server_;
  live::Descriptor folder_;
};

}  // namespace ranpool::rig
