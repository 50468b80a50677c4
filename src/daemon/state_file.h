#pragma once

#include "daemon/role.h"

/// `node-state`: the NodeMemory of nodes that are started by hand. Those of one host may share it.
namespace ranpool::daemon {

struct StateFile {
  live::Descriptor file;
  /// False if its folder had no room. The nodes then run without, and their next crash is as a reboot.
  bool saved = true;
  bool lost = false;      ///< this process goes on from no state of its last life
  std::string note = {};  ///< for the log, if there is anything to tell
};

std::filesystem::path state_path(const NodeOptions& options);
/// With no number if there is no such file. Throws InputError if this user cannot read and write it.
live::Descriptor open_if_there(const std::filesystem::path& path);
/// By any process, or mapped. False also if only the file's owner could tell.
bool is_open_elsewhere(const live::Descriptor& file);
/// Keeps others from changing the file's table, or replacing it.
live::Descriptor lock_state(const NodeOptions& options);
/// What this host would stamp on a file now. Throws std::system_error if it cannot tell which boot this is.
Stamp stamp_for(live::WallNanos epoch);
/// The Stamp::format of releases whose state must first be upgraded: 0.1.0's and 0.2.0's.
inline constexpr std::array<std::uint64_t, 2> kReleasedFormats = {0, 0xFA71'260A'624F'DC5D};

/// Takes all the room that the process's nodes will touch, since a mapped file that finds none is a SIGBUS.
/// A stale file is replaced. Throws InputError for one that another epoch, other sizes or another release
/// could still use.
StateFile open_state(const Role& role, const live::AddressBook& book);

/// Before a life begins: whether any of the nodes has no state of its last life, by its history.
bool lacks_last_life(const NodeMemory& memory, const NodeOptions& options, const std::vector<NodeId>& nodes);

/// For a dry run. Throws as `open_state` would, and also for want of room.
std::string describe_state(const Role& role, const live::AddressBook& book);

}  // namespace ranpool::daemon
