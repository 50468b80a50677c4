#pragma once

#include "rig/launch/node_process.h"
#include "rig/launch/run_memory.h"

/// `node-state`: the RunMemory of nodes that are started by hand. Those of one host may share it.
namespace ranpool::rig {

struct StateFile {
  live::Descriptor file;
  /// False if its folder had no room. The nodes then run without, and their next crash is as a reboot.
  bool saved = true;
  std::string note = {};  ///< for the log, if there is anything to tell
};

/// Takes all the room that the process's nodes will touch, since a mapped file that finds none is a SIGBUS.
/// A stale file is replaced. Throws InputError if it is this pool's, but of other sizes.
StateFile open_state(const NodeOptions& options, const Scenario& scenario, const live::AddressBook& book);

/// For a dry run. Throws as `open_state` would, and also for want of room.
std::string describe_state(const NodeOptions& options, const Scenario& scenario,
                           const live::AddressBook& book);

}  // namespace ranpool::rig
