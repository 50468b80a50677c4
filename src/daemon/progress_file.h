#pragma once

#include <filesystem>
#include <memory>
#include <thread>

#include "node/progress.h"
#include "protocol/settings.h"

namespace ranpool::daemon {

/// DIR/NODE.progress: a server's node::Progresses. After a power cut, nothing else may be left to show that
/// an application has been restored from a backup.
class ProgressFile : public std::enable_shared_from_this<ProgressFile> {
 public:
  /// A file that cannot be read, is damaged, or is of another pool or of other places, counts as none.
  ProgressFile(const std::filesystem::path& folder, const protocol::Settings& settings, NodeId server);

  node::Progresses& progresses() { return progresses_; }
  /// Until the thread is stopped, which waits only briefly for the disk. One that refuses or is slow leaves
  /// an older file, which only shows less.
  std::jthread keep_saving();

 private:
  /// Returns whether it tried. Blocks move all the time, and only a site's first, a user's end or a new map
  /// hurries.
  bool save(bool for_blocks);

  void save_until(const std::stop_token& stop);

  std::filesystem::path path_;
  NodeId server_;
  std::string head_;
  node::Progresses progresses_;
  std::vector<node::Progress> saved_;
  node::MapVersion saved_map_ = 0;
};

}  // namespace ranpool::daemon
