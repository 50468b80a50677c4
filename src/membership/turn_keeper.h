#pragma once

#include <optional>

#include "membership/known_folders.h"
#include "membership/petition.h"
#include "membership/used_adoptions.h"

namespace ranpool::membership {

/// One process's way to the TurnBook: it swaps an upper node's turns, and writes which folders have the
/// places. Calls block, and throw std::runtime_error.
class TurnKeeper {
 public:
  using Folders = KnownFolders::ByNode;

  /// `settings` outlives it.
  TurnKeeper(const protocol::Settings& settings, Stores stores)
      : settings_(&settings), stores_(std::move(stores)), known_(settings, stores_.folders) {}

  void set_settings(const protocol::Settings& settings) { settings_ = &settings; }
  /// Reads the turns, and grants all of the node's wishes with one write. `map` is as last read, if it has
  /// been.
  void serve(node::Turns& turns, const std::optional<PoolMap>& map, const std::stop_token& stop);
  /// In its place, for a DU: reads the turns, and returns what a server is to write.
  Petition petition_for(node::Turns& turns, const std::optional<PoolMap>& map, const std::stop_token& stop);
  /// Writes what these ask for, by site. `is_allowed` is asked once for each that would change something.
  void grant(const std::map<int, Petition>& petitions, const std::function<bool(int site)>& is_allowed,
             const std::optional<PoolMap>& map, const std::stop_token& stop);
  /// Gives these folders their places. False if another writer came first.
  bool enter(const Folders& folders, const PoolMap& map, const std::stop_token& stop);
  /// Records a server's start, unless a later one is there, or it has had too many and can do without.
  void enter_start(NodeId server, const node::OwnStart& own, const std::stop_token& stop);
  /// Whether the store has ever had the folder, as far as this one or an earlier process of it knows.
  bool has_entered(NodeId node, node::FolderId folder) const { return known_.has(node, folder); }
  /// Whether it lacks retired folders, which `enter` gives it again.
  bool has_forgotten(const PoolMap& map) const;

 private:
  void read(const std::stop_token& stop);
  bool write(TurnBook book, const std::stop_token& stop);
  /// Retires in `map` those that they replace, and notes them in `book`.
  void place(const Folders& folders, PoolMap& map, TurnBook& book, const std::stop_token& stop) const;
  bool is_long_retired(NodeId node, node::FolderId folder, const PoolMap& map,
                       const std::stop_token& stop) const;
  /// Records the retired folders that only the first map lists.
  void keep_dropped(const PoolMap& before, const PoolMap& after, const std::stop_token& stop) const;
  /// The same, and stores the map. Returns it, unless another writer came first. `book` is then as it was.
  std::optional<PoolMap> replace_folders(const Folders& folders, const PoolMap& map, TurnBook& book,
                                         const std::stop_token& stop) const;
  void note_entered(const Folders& folders, const PoolMap& map);

  const protocol::Settings* settings_;
  Stores stores_;
  KnownFolders known_;
  UsedAdoptions used_{stores_.adoptions};
  Folders entered_;  ///< A folder takes a place only once. If it has lost it since, it is the older one.
  MapStore::Stored stored_;
  TurnBook book_;  ///< of `stored_`
};

}  // namespace ranpool::membership
