#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/ids.h"

namespace ranpool::daemon {

/// The descriptors that `ranpool run` hands down.
struct Handed {
  int memory = 3;
  int keys = 4;
  int wire = 5;
  /// Empty if they follow the wire's, as a child's do.
  std::vector<int> sockets = {};

  int socket(std::size_t index) const {
    return sockets.empty() ? wire + 1 + static_cast<int>(index) : sockets.at(index);
  }
};

struct NodeOptions {
  /// As `ranpool configure` or `ranpool run` wrote it.
  std::filesystem::path folder;
  /// With it run all the sites that share its address.
  NodeId node;
  /// Pin each thread to a CPU of the affinity set, and never sleep, so that no packet waits for a wake-up. It
  /// is off since each thread then takes a whole core. Turn it on where the node has cores of its own
  /// (journal/live-runtime.md).
  bool polls = false;
  /// Started by `ranpool run`, which hands down memory, keys and sockets, and says when to start.
  bool supervised = false;
  /// The folders of the keys, and of what outlives the process. Empty means inside `folder`.
  std::filesystem::path keys;
  std::filesystem::path state;
  std::filesystem::path spool;  ///< the same, for what outlives a power cut
  bool metrics = true;
  /// DPDK's own arguments, which name the device.
  std::vector<std::string> dpdk;

  // For an outside program, which has its own signals.
  Handed handed;
  const std::atomic<bool>* stop = nullptr;
  /// As in membership::Follower::Process.
  std::function<void(const std::stop_token&)> before_turns = {};
};

}  // namespace ranpool::daemon
