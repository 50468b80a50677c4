#pragma once

#include <filesystem>

#include "base/ids.h"
#include "node/turns.h"

/// DIR/NODE.id: the random id that tells this folder of a server or a site from that of its replacement.
namespace ranpool::daemon {

std::filesystem::path folder_id_file(const std::filesystem::path& folder, NodeId node);
/// 0 if the folder has none. Throws std::system_error.
node::FolderId read_folder_id(const std::filesystem::path& folder, NodeId node);
/// Draws and saves one if the folder has none. Throws std::system_error if it can neither read nor save one.
node::FolderId keep_folder_id(const std::filesystem::path& folder, NodeId node);

}  // namespace ranpool::daemon
