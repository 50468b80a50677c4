#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>

#include "membership/roster.h"

namespace ranpool::membership {

inline constexpr const char* kMapFile = "pool-map.json";
inline constexpr const char* kEtcdFile = "etcd.yaml";
/// Several times what the largest pool needs.
inline constexpr std::size_t kMaxMapBytes = std::size_t{4} << 20;

using Millis = std::chrono::milliseconds;

/// Where the map is kept. Calls block, and throw std::runtime_error while it cannot be reached.
class MapStore {
 public:
  struct Stored {
    std::optional<std::string> text;  ///< nothing until the first change
    std::int64_t written = 0;         ///< etcd's revisions: of the text,
    std::int64_t seen = 0;            ///< and of the whole store when it was read
    bool is_copy = false;             ///< no command wrote it here, so a later version may be elsewhere
    std::string stamped = {};         ///< the text with what tells that, if the store adds anything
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

/// Throws InputError, with the store's name, for a damaged map.
Roster roster_of(const MapStore& store, const MapStore::Stored& stored, const protocol::Settings& settings);

/// Applies `change` to the newest map and stores it as the next version, from the start again whenever
/// another writer comes first. Returns the map as it then stands. Writes nothing if nothing changes, unless
/// it is a copy.
Roster update(MapStore& store, const protocol::Settings& settings,
              const std::function<void(Roster&)>& change);

void pause_for(Millis span, const std::stop_token& stop);

}  // namespace ranpool::membership
