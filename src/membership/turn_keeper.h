#pragma once

#include <optional>

#include "membership/map_store.h"

namespace ranpool::membership {

/// One process's way to the TurnBook: it swaps an upper node's turns, and writes which folders have the
/// places. Calls block, and throw std::runtime_error.
class TurnKeeper {
 public:
  using Folders = std::map<NodeId, node::FolderId>;

  /// `settings` outlives it.
  TurnKeeper(const protocol::Settings& settings, Stores stores)
      : settings_(&settings), stores_(std::move(stores)) {}

  void set_settings(const protocol::Settings& settings) { settings_ = &settings; }
  /// Reads the turns, and grants all of the node's wishes with one write. `map` is as last read, if it has
  /// been.
  void serve(node::Turns& turns, const std::optional<PoolMap>& map, const std::stop_token& stop);
  /// Gives these folders their places. False if another writer came first.
  bool enter(const Folders& folders, const PoolMap& map, const std::stop_token& stop);

 private:
  void read(const std::stop_token& stop);
  bool write(TurnBook book, const std::stop_token& stop);
  /// Retires in the map those that they replace, and then notes them in `book`.
  bool replace_folders(Folders folders, const PoolMap& map, TurnBook& book,
                       const std::stop_token& stop) const;

  const protocol::Settings* settings_;
  Stores stores_;
  MapStore::Stored stored_;
  TurnBook book_;  ///< of `stored_`
};

}  // namespace ranpool::membership
