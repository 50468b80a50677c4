#pragma once

#include <mutex>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"
#include "node/known_map.h"

namespace ranpool::node {

/// How far an application has synced one site's streams, in sums over its places. It only rises, so an
/// application whose cursors give less has gone back.
struct Progress {
  std::uint64_t generations = 0;
  std::uint64_t ended = 0;   ///< that, less the users that are set aside
  std::uint64_t blocks = 0;  ///< of the users that have not ended
  Generation highest = 0;    ///< of any place
  constexpr auto fields() { return std::tie(generations, ended, blocks, highest); }
  auto operator<=>(const Progress&) const = default;
};

/// The furthest that a server has been told of each site, and of the pool map. Its parts write it, and its
/// process may save it, on any threads.
class Progresses {
 public:
  explicit Progresses(int sites) : sites_(sites) {}

  void raise(int site, const Progress& to) {
    const std::scoped_lock lock(lock_);
    sites_[site] = std::max(sites_[site], to);
  }
  Progress of(int site) const {
    const std::scoped_lock lock(lock_);
    return sites_[site];
  }
  void raise_map(MapVersion to) {
    if (to <= map_) return;
    const std::scoped_lock lock(lock_);
    map_ = std::max(map(), to);
  }
  MapVersion map() const { return map_; }

 private:
  mutable SpinLock lock_;
  std::vector<Progress> sites_;
  std::atomic<MapVersion> map_ = 0;
};

}  // namespace ranpool::node
