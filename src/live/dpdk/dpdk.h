#pragma once

#include <memory>
#include <string>
#include <vector>

#include "live/card.h"
#include "live/ethernet.h"
#include "node/counters.h"

/// Ports on DPDK, with any of its drivers. It is an optional part of the build.
namespace ranpool::live {

struct DpdkOptions {
  /// For DPDK's EAL. They must leave it one Ethernet device.
  std::vector<std::string> arguments;
  EthernetPort::Options ethernet;
  int queues = 1;
  /// In each ring of each queue.
  int descriptors = 1024;
  /// The threads that may use the ports.
  int threads = 1;
  /// Sorted. Frames for others, which a switch floods, are ignored. Empty means that none come.
  std::vector<NodeId> nodes;
  /// In the pool, for the groups that a server is in.
  int servers = 0;
  bool prefault = false;
  /// DPDK only polls, so a thread that waits sleeps this long and looks again.
  WallNanos nap = 30'000;
};

/// Throws InputError if this program was built without DPDK.
void require_dpdk();
/// The same, and also if this DPDK's memif driver overflows a buffer when it copies nothing.
void require_zero_copy_memif();

/// The memory to give DPDK for these under `--no-huge`, in MiB.
int dpdk_megabytes(const DpdkOptions& options);

/// Starts DPDK, which a process can do once, and returns a port for each queue. The link may come up later;
/// until then, and whenever it is down, frames are lost, as `card` can tell. `counters` outlives the ports.
/// Throws InputError.
std::vector<std::unique_ptr<Port>> open_dpdk_ports(const DpdkOptions& options, node::Counters& counters,
                                                   std::unique_ptr<Card>* card = nullptr);

}  // namespace ranpool::live
