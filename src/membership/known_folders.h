#pragma once

#include "membership/map_store.h"

namespace ranpool::membership {

/// What one process has read of which folders have the nodes' places, and which are retired. Ids are random,
/// so only the store tells the newer of two. This is what a restored or emptied store is told again.
class KnownFolders {
 public:
  using ByNode = std::map<NodeId, node::FolderId>;

  /// `saved` keeps them across restarts, and may be null. What it has of another pool, or damaged, is
  /// dropped.
  KnownFolders(const protocol::Settings& settings, std::shared_ptr<MapStore> saved);

  bool are(const ByNode& present) const { return present == present_; }
  /// Whether the folder has the node's place, or has had it.
  bool has(NodeId node, node::FolderId folder) const;
  /// Gives `map` the retired folders that it lacks.
  void restore(PoolMap& map) const;
  /// The same, and gives `book` the folders that it lacks.
  void restore(PoolMap& map, TurnBook& book) const;
  /// Of a store that lacks nothing. A failure to save is tried again at the next call.
  void learn(const PoolMap& map, const TurnBook& book);

 private:
  void save();
  std::string json() const;

  std::int64_t epoch_;
  std::shared_ptr<MapStore> saved_;
  ByNode present_;
  PoolMap::Retired retired_;
  bool is_saved_ = true;
};

}  // namespace ranpool::membership
