#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <span>

#include "base/ids.h"

namespace ranpool::node {

/// Rises with each change of the pool map. 0 is the pool as it was configured.
using MapVersion = std::uint32_t;

/// Who is in the pool at one version of its map. A node that is draining or drained is still in.
struct Members {
  struct Term {
    bool is_out = false;
    MapVersion since = 0;  ///< the version that last added or removed it
    bool is_drained = false;
    /// Only in an upper node's own maps: the version from which they have all had it drained, or then
    /// removed.
    MapVersion drained_since = 0;
    /// Likewise, of a site: it has left service under such a view, or its users have ended since its removal,
    /// so the application has all its blocks. Of a server: it is drained, or was when it was removed.
    bool is_empty = false;
    /// It may be stopped at any time, so nothing new may rest on it.
    bool is_idle() const { return is_out || is_drained; }
    bool operator==(const Term&) const = default;
  };

  Term of(NodeId node) const {
    const auto found = terms.find(node);
    return found == terms.end() ? Term{} : found->second;
  }
  /// Whether it has been out from that version on.
  bool is_out_since(NodeId node, MapVersion from) const { return of(node).is_out && of(node).since <= from; }
  bool is_drained_since(NodeId node, MapVersion from) const {
    return of(node).drained_since != 0 && of(node).drained_since <= from;
  }
  bool operator==(const Members&) const = default;

  MapVersion version = 0;
  std::map<NodeId, Term> terms;  ///< of all but those that have always been in
};

/// The newest pool map that one process has read. Its follower writes, and its nodes read, on any threads.
/// Reads of the store are numbered from 1, so that a node can tell one that began after something else.
class KnownMap {
 public:
  /// Starts at version 0, which has the spares out.
  explicit KnownMap(std::span<const NodeId> spares = {}) {
    for (const NodeId spare : spares) members_.terms[spare].is_out = true;
  }

  /// Just before the store is asked.
  std::uint64_t begin_read() { return ++reads_begun_; }
  /// What the store answered. An older version than the known one counts as no answer.
  void finish_read(std::uint64_t read, const Members& members, bool is_copy = false) {
    const std::scoped_lock lock(lock_);
    if (members.version < members_.version) return;
    if (members != members_) {
      members_ = members;
      version_ = members.version;
      ++changes_;
    }
    last_read_ = read;
    if (!is_copy) last_first_hand_read_ = read;
  }

  /// An earlier life has followed the map this far, so a store with less has gone back.
  void require(MapVersion version) { required_ = version; }
  MapVersion required() const { return required_; }

  std::uint64_t reads_begun() const { return reads_begun_; }
  /// The last that was answered, or 0. A later call of `members` is at least as new as that answer.
  std::uint64_t last_read() const { return last_read_; }
  /// The same, but not of a copy of the store, which may lag.
  std::uint64_t last_first_hand_read() const { return last_first_hand_read_; }
  /// Moves with `members`, and takes no lock.
  std::uint64_t changes() const { return changes_; }
  MapVersion version() const { return version_; }
  Members members() const {
    const std::scoped_lock lock(lock_);
    return members_;
  }

 private:
  mutable std::mutex lock_;
  Members members_;
  std::atomic<MapVersion> version_ = 0;
  std::atomic<MapVersion> required_ = 0;
  std::atomic<std::uint64_t> reads_begun_ = 0;
  std::atomic<std::uint64_t> last_read_ = 0;
  std::atomic<std::uint64_t> last_first_hand_read_ = 0;
  std::atomic<std::uint64_t> changes_ = 0;
};

}  // namespace ranpool::node
