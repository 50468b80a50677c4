#pragma once

#include <atomic>
#include <filesystem>
#include <functional>

#include "base/ids.h"
#include "nr/coding/code_block_decoder.h"
#include "rig/launch/deployment.h"
#include "upper/application.h"

namespace ranpool::rig {

struct NodeOptions {
  /// As `ranpool configure` or `ranpool run` wrote it.
  std::filesystem::path folder;
  /// With it run all the sites that share its address.
  NodeId node;
  /// Pin each thread to a CPU of the affinity set, and never sleep.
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

  // For an outside program, which has its own signals, application and decoder.
  Handed handed;
  const std::atomic<bool>* stop = nullptr;
  upper::Application* application = nullptr;
  std::function<std::unique_ptr<nr::CodeBlockDecoder>()> make_decoder;
};

/// Is one life of a node, until `stop`, or without one until SIGINT or SIGTERM. False if it named a loss to
/// its application. Throws InputError.
bool run_node(const NodeOptions& options);

}  // namespace ranpool::rig
