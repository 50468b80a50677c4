#pragma once

#include <atomic>
#include <deque>
#include <stop_token>

#include "config/deployment.h"
#include "live/news.h"
#include "node/known_map.h"
#include "ops/key_watch.h"
#include "protocol/edition.h"

namespace ranpool::daemon {

/// Fetches later versions of the configuration for a running process, and keeps them for its nodes.
class Editions {
 public:
  /// The arguments outlive it, and it outlives the nodes.
  Editions(const std::filesystem::path& folder, const config::Deployment& at_start, node::KnownMap& known_map,
           ops::KeyWatch& keys, live::News& news)
      : folder_(folder), at_start_(at_start), known_map_(known_map), keys_(keys), news_(news) {}

  /// On the follower's thread. Throws if the store lacks that version, or the nodes cannot follow it.
  const protocol::Settings& take(protocol::Revision least, const std::stop_token& stop);
  /// It started without the store, and so missed a change that took a stop. Its folder now has that.
  bool must_restart() const { return must_restart_; }
  const config::Deployment& newest() const { return editions_.empty() ? at_start_ : newest_; }

 private:
  const std::filesystem::path& folder_;
  const config::Deployment& at_start_;
  node::KnownMap& known_map_;
  ops::KeyWatch& keys_;
  live::News& news_;
  config::Deployment newest_;
  std::deque<protocol::Edition> editions_;
  std::atomic<bool> must_restart_ = false;
};

}  // namespace ranpool::daemon
