#pragma once

#include <deque>

#include "daemon/editions.h"
#include "daemon/joined.h"
#include "daemon/memory_age.h"
#include "daemon/role.h"
#include "daemon/spool_places.h"
#include "daemon/state_file.h"
#include "live/environment.h"
#include "live/hosted_node.h"
#include "ops/key_watch.h"

namespace ranpool::daemon {

/// One life of a node as a process: its address, keys, state and threads. Throws InputError.
class NodeProcess {
 public:
  /// What drives the nodes.
  struct Runtime {
    std::function<void(const live::Timebase&, const std::atomic<bool>& stop)> run;
    std::function<void()> discard = [] {};  ///< forgets what has arrived so far
  };

  /// `role` outlives it.
  explicit NodeProcess(const Role& role);

  /// Until NodeOptions::stop, or without one until SIGINT or SIGTERM. False if it named a loss to its
  /// application, or cannot rule one out.
  bool run();
  /// The same with a runtime of the caller's, which gets the first node's new life.
  void run(const std::function<Runtime(const live::NodeSetup&)>& make);

  const live::AddressBook& book() const { return book_; }
  const Attachment& attachment() const { return *attachment_; }
  const NodeMemory& memory() const { return memory_; }
  /// Empty unless it polls.
  const std::vector<int>& cpus() const { return cpus_; }

 private:
  std::size_t threads() const;
  void keep_folder_ids();
  std::atomic<std::uint64_t>* age_of(NodeId node);
  live::Environment environment();
  std::vector<live::NodeSetup> setups();
  void make_and_run(const std::function<Runtime()>& make);
  void run_supervised(const Runtime& runtime);
  void run_by_hand(const Runtime& runtime);
  std::string why_replaced() const;
  live::Timebase wait_for_start(const Runtime& runtime);

  const Role& role_;
  const NodeOptions& options_;
  config::Deployment& deployment_;
  const std::atomic<bool>& stop_;
  live::AddressBook book_;
  ops::KeyWatch keys_;
  std::unique_ptr<Attachment> attachment_;
  StateFile state_;
  NodeMemory memory_;
  std::vector<NodeId> nodes_;
  std::vector<int> cpus_;
  std::deque<history::RingRecorder> recorders_;
  live::Senders senders_{nodes_};
  node::KnownMap known_map_{never_joined(book_)};
  node::Turns turns_;
  live::News news_;
  Editions editions_{options_.folder, deployment_, known_map_, keys_, news_};
  std::map<NodeId, node::FolderId> folder_ids_;
  std::map<NodeId, MemoryAge> ages_;
  std::unique_ptr<live::FileDisk, live::FileDisk::Closer> disk_;
  SpoolClaim spool_claim_;
};

/// For a class that has `run` as Runtime has.
template <typename Class, typename... Arguments>
NodeProcess::Runtime make_runtime(Arguments&&... arguments) {
  const auto made = std::make_shared<Class>(std::forward<Arguments>(arguments)...);
  NodeProcess::Runtime runtime{[made](const auto& timebase, const auto& stop) { made->run(timebase, stop); }};
  if constexpr (requires { made->discard(); }) runtime.discard = [made] { made->discard(); };
  return runtime;
}

}  // namespace ranpool::daemon
