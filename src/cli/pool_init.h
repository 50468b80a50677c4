#pragma once

#include <optional>
#include <set>

#include "cli/pool_folder.h"

/// The operator's word that a site has never been served, so that an empty ledger may take its first turn.
namespace ranpool::cli {

/// `ranpool pool init`, for the sites of these nodes or for all. Throws std::runtime_error if one in service
/// has no turn after `wait_s`.
void init_pool(const std::filesystem::path& folder, const std::vector<std::string>& names,
               std::optional<double> wait_s);

/// For `ranpool pool add`, of the sites that were out. It says what to do for those whose upper node does not
/// show up.
void init_added_sites(const std::filesystem::path& folder, const Pool& pool, const std::set<int>& sites);

}  // namespace ranpool::cli
