#pragma once

#include "rig/launch/node_process.h"
#include "rig/launch/run_memory.h"

/// `node-state`: the RunMemory of nodes that are started by hand. Those of one host may share it.
namespace ranpool::rig {

struct StateFile {
  live::Descriptor file;
  /// False if its folder had no room. The nodes then run without, and their next crash is as a reboot.
  bool saved = true;
  bool lost = false;      ///< this process goes on from no state of its last life
  std::string note = {};  ///< for the log, if there is anything to tell
};

/// Takes all the room that the process's nodes will touch, since a mapped file that finds none is a SIGBUS.
/// A stale file is replaced. Throws InputError if it is this pool's, but of other sizes.
StateFile open_state(const NodeOptions& options, const Scenario& scenario, const live::AddressBook& book);

/// Before a life begins. A state that is behind the node's history is an old copy, whose devices would come
/// back from the past, so it counts as lost. Without a history the protocol still finds out, a little later.
void drop_if_old(StateFile& state, const RunMemory& memory, const NodeOptions& options,
                 const Scenario& scenario, const std::vector<NodeId>& nodes);

/// For a dry run. Throws as `open_state` would, and also for want of room.
std::string describe_state(const NodeOptions& options, const Scenario& scenario,
                           const live::AddressBook& book);

}  // namespace ranpool::rig
