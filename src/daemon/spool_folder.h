#pragma once

#include "config/deployment.h"
#include "daemon/node_options.h"
#include "live/address_book.h"
#include "live/file_disk.h"

/// Where a live server keeps its spool.
namespace ranpool::daemon {

/// In the node's folder, unless the options name another. Each server has a folder of its own in it.
std::filesystem::path spool_folder(const NodeOptions& options);
bool has_spool(const NodeOptions& options, const config::Deployment& deployment);
/// Returns the nearest folder above it that exists. It writes nothing. Throws InputError.
std::filesystem::path require_writable_spool(const NodeOptions& options);
/// What a server would find at its start. It writes nothing. Throws InputError.
std::string describe_spool(const NodeOptions& options, const config::Deployment& deployment,
                           std::int64_t epoch);
/// By its header. The servers of `ranpool run` have epoch 0. Throws std::system_error.
bool is_of_another_pool(const std::filesystem::path& spool_file, std::int64_t epoch);
/// A spool in RUN_DIR/spool that is in use, or that is no run's.
std::optional<std::filesystem::path> find_spool_of_a_pool(const std::filesystem::path& run_dir);
/// For `ranpool run`, whose servers start before the epoch is chosen, and so cannot tell an earlier run's
/// files.
void remove_spools(const std::filesystem::path& run_dir, const protocol::Settings& settings);

/// The room that the spools of a process's host may still need. Another process may keep its spool elsewhere,
/// but this one cannot know.
class SpoolRoom {
 public:
  SpoolRoom(const NodeOptions& options, const config::Deployment& deployment, const live::AddressBook& book);
  /// On the disk of the process's folder. Throws std::system_error.
  std::uint64_t unused();

 private:
  std::uint64_t limit_;
  std::vector<std::filesystem::path> folders_;
  std::uint64_t unused_ = 0;
  std::chrono::steady_clock::time_point next_look_;
};

}  // namespace ranpool::daemon
