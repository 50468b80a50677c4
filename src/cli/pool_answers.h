#pragma once

#include "cli/pool_folder.h"

namespace ranpool::cli {

/// For `ranpool pool status`: asks the health check of every node that is not out, and prints who answers.
void print_answers(const Pool& pool, const membership::PoolMap& pool_map);
/// The same while the store is away, of the nodes whose addresses the folder has.
void print_answers_without_map(const std::filesystem::path& folder);

}  // namespace ranpool::cli
