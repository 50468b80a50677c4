#include "daemon/folder_id.h"

#include <fmt/core.h>

#include <fstream>
#include <random>

#include "live/durable_file.h"

namespace ranpool::daemon {

namespace fs = std::filesystem;

fs::path folder_id_file(const fs::path& folder, NodeId node) { return folder / (node.name() + ".id"); }

node::FolderId read_folder_id(const fs::path& folder, NodeId node) {
  const fs::path path = folder_id_file(folder, node);
  node::FolderId id = 0;
  std::ifstream file(path);
  if (file >> std::hex >> id && id != 0) return id;
  // It may be readable at the next start, and a new id would have retired it.
  if (file.bad() || (!file.is_open() && errno != ENOENT))
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  return 0;
}

node::FolderId keep_folder_id(const fs::path& folder, NodeId node) {
  if (const node::FolderId kept = read_folder_id(folder, node); kept != 0) return kept;
  std::random_device random;
  const node::FolderId id = std::uniform_int_distribution<node::FolderId>(1)(random);
  live::replace_file(folder_id_file(folder, node), fmt::format("{:016x}\n", id));
  return id;
}

}  // namespace ranpool::daemon
