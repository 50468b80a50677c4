#pragma once

#include <deque>
#include <map>

#include "live/address_book.h"
#include "node/keys.h"
#include "rig/launch/child.h"
#include "rig/launch/core_keeper.h"
#include "rig/launch/door.h"
#include "rig/launch/layout.h"
#include "rig/launch/run_memory.h"
#include "rig/wire/memif_peer.h"

namespace ranpool::rig {

/// One process of a run, through all of its lives. Its sockets stay open here while it is dead, so its ports
/// stay its own and nobody who sends to it is told of its death.
class Member {
 public:
  /// `command` lacks only the keys and the sockets.
  Member(const Layout::Process& process, Child::Command command, const node::Key& master, int queues);

  NodeId id() const { return id_; }
  const std::vector<live::Socket>& sockets() const { return sockets_; }
  /// The newest life that was spawned.
  Life life() const { return life_; }
  /// Over the lives that have ended.
  double cpu_s() const { return cpu_s_; }
  bool has_process() const { return child_.has_value(); }

  /// No process will be started: an outside program is to attach instead, as often as it likes.
  void leave_outside(const std::filesystem::path& folder, bool polls);
  /// Only without a process.
  void spawn(const RunMemory& memory);
  void signal(int number) const;
  void kill();
  /// Nothing without a process. Its later lives follow a change of its CPUs too.
  std::optional<CoreKeeper::Process> process() {
    if (!child_) return std::nullopt;
    return CoreKeeper::Process{child_->pid(), &command_.cpus, id_.kind() == NodeKind::kServer};
  }
  /// Collects a process that has ended, and throws if that was not by `kill`. Lets an outside program in.
  /// Returns whether it has collected one.
  bool reap(bool wait);

 private:
  NodeId id_;
  Child::Command command_;
  live::Descriptor keys_;
  std::vector<live::Socket> sockets_;
  std::optional<Child> child_;
  std::optional<Door> door_;
  bool killed_ = false;
  Life life_ = 0;
  double cpu_s_ = 0;
};

/// The processes of a run, and the memory that they share.
class Fleet {
 public:
  /// Binds ports and writes the address book to `folder`, but starts nothing. `cpus` has one for each thread
  /// if they poll, and otherwise those that all share.
  Fleet(const Scenario& scenario, const Layout& layout, const std::vector<int>& cpus,
        const std::filesystem::path& folder, bool bundle, const std::vector<NodeId>& outside);

  const RunMemory& memory() const { return memory_; }
  std::deque<Member>& members() { return members_; }
  const std::deque<Member>& members() const { return members_; }
  /// The process that hosts the node.
  Member& member(NodeId node) const { return *hosts_.at(node); }
  bool is_ready(const Member& member) const { return memory_.control(member.id()).ready >= member.life(); }
  bool has_started(const Member& member) const {
    return memory_.control(member.id()).started == member.life();
  }

  /// As Member::reap, and frees the frames that the process had kept.
  void reap(Member& member);
  void reap();
  void kill_all();

 private:
  live::Descriptor memory_file_;
  RunMemory memory_;
  live::Descriptor wire_file_;
  std::optional<Wire> wire_;
  std::optional<MemifPeer> memif_;
  std::deque<Member> members_;
  std::map<NodeId, Member*> hosts_;
};

}  // namespace ranpool::rig
