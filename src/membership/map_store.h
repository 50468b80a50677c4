#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>

#include "membership/pool_map.h"
#include "membership/turn_book.h"

namespace ranpool::membership {

inline constexpr const char* kMapFile = "pool-map.json";
inline constexpr const char* kTurnsFile = "pool-turns.json";
inline constexpr const char* kConfigurationFile = "pool-config.json";
inline constexpr const char* kRetiredFolder = "pool-retired";
inline constexpr const char* kKnownFoldersExtension = ".folders";
inline constexpr const char* kEtcdFile = "etcd.yaml";
/// Several times what the largest pool needs.
inline constexpr std::size_t kMaxMapBytes = std::size_t{4} << 20;

using Millis = std::chrono::milliseconds;

/// Where the map or the TurnBook is kept. Calls block, and throw std::runtime_error while it cannot be
/// reached.
class MapStore {
 public:
  struct Stored {
    std::optional<std::string> text;  ///< nothing until the first change
    std::int64_t written = 0;         ///< etcd's revisions: of the text,
    std::int64_t seen = 0;            ///< and of the whole store when it was read
  };

  virtual ~MapStore() = default;
  virtual std::string name() const = 0;
  virtual Stored read(const std::stop_token& stop) = 0;
  /// Compare and swap: false if it is no longer `expected`. If it throws, it may still have taken effect.
  virtual bool replace(const Stored& expected, const std::string& text, const std::stop_token& stop) = 0;
  /// Returns when there may be something newer than `known`, and after `limit` at the latest.
  virtual void wait(const Stored& known, Millis limit, const std::stop_token& stop) = 0;
};

/// The etcd that `folder`/etcd.yaml names, or without one the folder's own file. It touches neither yet.
/// Throws InputError.
std::unique_ptr<MapStore> open_store(const std::filesystem::path& folder);
/// The same for the TurnBook. It is a key below the map's, or a file beside it.
std::unique_ptr<MapStore> open_turn_store(const std::filesystem::path& folder,
                                          const protocol::Settings& settings);
/// And for the Configuration.
std::unique_ptr<MapStore> open_configuration_store(const std::filesystem::path& folder);
/// And for the record of withdrawn keys: a file in the folder, and then etcd's key if there is one.
std::vector<std::unique_ptr<MapStore>> open_withdrawal_stores(const std::filesystem::path& folder);

struct Stores {
  std::shared_ptr<MapStore> map;
  std::shared_ptr<MapStore> turns;
  std::shared_ptr<MapStore> folders = {};    ///< a node's own, for its KnownFolders
  std::shared_ptr<MapStore> adoptions = {};  ///< and its UsedAdoptions
  /// Opens the record of one retired folder that the map has no more room for. It may be empty.
  std::function<std::unique_ptr<MapStore>(NodeId, node::FolderId)> long_retired = {};
};
/// The last two are DIR/NODE.folders and DIR/NODE.adoptions, if a `node` is given.
Stores open_stores(const std::filesystem::path& folder, const protocol::Settings& settings, NodeId node = {});

/// These throw InputError, with the store's name, for a damaged text.
TurnBook turn_book_of(const MapStore& store, const MapStore::Stored& stored,
                      const protocol::Settings& settings);
PoolMap pool_map_of(const MapStore& store, const MapStore::Stored& stored,
                    const protocol::Settings& settings);

/// The version of the configuration that it takes to read the map. 0 also for one that is damaged, or another
/// pool's.
protocol::Revision configuration_named(const MapStore::Stored& map, std::int64_t epoch);

/// Applies `change` to the newest map and stores it as the next version, from the start again whenever
/// another writer comes first. Returns the map as it then stands. Writes nothing if nothing changes.
PoolMap update(MapStore& store, const protocol::Settings& settings,
               const std::function<void(PoolMap&)>& change);
TurnBook update_turns(MapStore& store, const protocol::Settings& settings,
                      const std::function<void(TurnBook&)>& change);

void pause_for(Millis span, const std::stop_token& stop);

}  // namespace ranpool::membership
