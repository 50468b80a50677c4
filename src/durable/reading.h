#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "history/file.h"

/// Reads the files of a log that another host may have written.
namespace ranpool::durable {

/// Nothing if it has gone.
std::optional<history::File> open_if_there(const std::filesystem::path& path);
std::vector<std::uint8_t> read_whole(const history::File& file);

struct Content {
  std::vector<std::uint8_t> bytes;
  bool is_of_twin = false;
};

/// Reads and syncs the log, or returns nothing if it has gone. If that hangs, its twin will do, provided that
/// it has a sound one. A thread is then left behind until the storage lets it go.
std::optional<Content> read_log_or_twin(const std::filesystem::path& log, const std::filesystem::path& twin);

}  // namespace ranpool::durable
