#pragma once

#include <filesystem>

#include "protocol/settings.h"

namespace ranpool::du {

/// Throws InputError if the DU's host could act for other nodes, by the master key or by the map's store.
/// Revoking its key would then not shut it out. A host that also runs a server has both anyway.
void require_confined(const std::filesystem::path& folder, const protocol::Settings& settings, int site);

}  // namespace ranpool::du
