#pragma once

#include <filesystem>

#include "base/ids.h"
#include "node/keys.h"

/// A folder of keys: `master` for servers and upper nodes, and `site-N` for each site.
namespace ranpool::ops {

inline constexpr const char* kMasterKeyFile = "master";

std::filesystem::path key_file(const std::filesystem::path& folder, NodeId node);

/// Writes the keys that the folder lacks for this many sites, readable by their owner alone, and returns how
/// many. It never replaces one, so a network can grow. Throws InputError if those there do not belong
/// together.
int generate_keys(const std::filesystem::path& folder, int sites);

/// Throws InputError if the file is missing, or anyone but its owner and group can read or change it.
void require_private(const std::filesystem::path& key_file);

}  // namespace ranpool::ops
