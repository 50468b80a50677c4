#pragma once

#include <filesystem>
#include <functional>

#include "base/ids.h"
#include "ops/key_file.h"

/// A folder of keys: `master` for servers and upper nodes, and `site-N` for each site.
namespace ranpool::ops {

inline constexpr const char* kMasterKeyFile = "master";

std::filesystem::path key_file(const std::filesystem::path& folder, NodeId node);

/// Writes the keys that the folder lacks for this many sites, readable by their owner alone, and returns how
/// many. It never replaces one, so a network can grow. Throws InputError if those there do not belong
/// together.
int generate_keys(const std::filesystem::path& folder, int sites);

/// The steps of a rotation, in their order. Nodes that are one step apart understand each other.
enum class KeyStep : std::uint8_t { kStage, kSwitch, kRetire };
/// A step that was the last one changes nothing. Throws InputError for one that is out of turn. `epoch`
/// is the pool's.
void take_step(KeyFile& master, KeyStep step, std::int64_t epoch);

/// Lets `change` alter the master, gives that the next version if it did, and makes the sites' files follow
/// it, also those that a crash has left behind. Returns the names of the files that it wrote. Throws
/// InputError, with nothing written, if they do not belong together or another change is under way.
std::vector<std::string> change_keys(const std::filesystem::path& folder,
                                     const std::function<void(KeyFile& master)>& change);

/// Throws InputError if the file is missing, or anyone but its owner and group can read or change it.
void require_private(const std::filesystem::path& key_file);

}  // namespace ranpool::ops
