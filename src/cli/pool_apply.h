#pragma once

#include <filesystem>

namespace ranpool::cli {

struct ApplyOptions {
  std::filesystem::path file;
  bool is_stopped = false;
  bool dry_run = false;
  bool may_undo = false;
  bool may_renumber = false;
};

/// `ranpool pool apply`. Throws InputError, and then has changed nothing.
void apply_configuration(const std::filesystem::path& folder, const ApplyOptions& options);

}  // namespace ranpool::cli
