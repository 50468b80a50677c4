#pragma once

#include "daemon/spool_folder.h"

namespace ranpool::daemon {

struct Salvage {
  std::size_t blocks = 0;
  /// A sentence for each file that was not read whole.
  std::vector<std::string> troubles;
};

/// Copies the blocks in the spool folder of any of the pool's servers into that of `heir`, which must be
/// stopped, and releases them when it starts. `from` is left as it is, and a block that comes twice is
/// delivered once. Throws InputError and std::system_error.
Salvage salvage(const std::filesystem::path& from, const NodeOptions& heir,
                const protocol::Settings& settings, std::int64_t epoch);

}  // namespace ranpool::daemon
