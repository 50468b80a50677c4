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
  /// Gives `map` the retired folders that it lacks.
  void restore(PoolMap& map) const;
  /// The same, and gives `book` the folders that it lacks.
  void restore(PoolMap& map, TurnBook& book) const;
  /// Of a store that lacks nothing. A failure to save is tried again at the next call.
  void learn(const PoolMap& map, const TurnBook& book);
  /// This server first ran from its folder at that air time. If the store has never had the folder, only that
  /// tells it from a new one.
  void note_began(node::FolderId folder, Nanos began);
  std::optional<Nanos> began(node::FolderId folder) const {
    return folder == own_.first ? std::optional(own_.second) : std::nullopt;
  }

 private:
  void save();
  std::string json() const;

  std::int64_t epoch_;
  std::shared_ptr<MapStore> saved_;
  ByNode present_;
  PoolMap::Retired retired_;
  std::pair<node::FolderId, Nanos> own_;
  bool is_saved_ = true;
};

}  // namespace ranpool::membership
