#pragma once

#include "config/shape.h"
#include "membership/map_store.h"

namespace ranpool::membership {

/// What `ranpool pool apply` stores. It is a document of its own, since nodes read the map every second. The
/// map names its version, and a node fetches it when that moves.
struct Configuration {
  /// Throws InputError, also for that of another pool.
  static Configuration parse(const std::string& json, std::int64_t epoch);
  /// Throws InputError if it is too large to store.
  std::string json() const;
  /// Turns a folder's deployment, or an earlier version, into this one. Throws InputError.
  void lay_over(config::Deployment& deployment) const;
  bool operator==(const Configuration&) const = default;

  std::int64_t epoch = 0;
  std::uint32_t version = 0;
  std::uint64_t base = 0;  ///< base_of the folders that it is for
  config::Shape shape;
  /// For a host that has no folder yet.
  std::string pool_yaml;
  std::string network_yaml;
};

/// A digest of what a configuration replaces in a folder's pool.yaml, so that an edit there is not ignored.
std::uint64_t base_of(const protocol::Settings& founding);

/// Nothing if none is stored. With an `epoch` of 0, it may be any pool's. Throws InputError, with the store's
/// name.
std::optional<Configuration> configuration_of(const MapStore& store, const MapStore::Stored& stored,
                                              std::int64_t epoch);

}  // namespace ranpool::membership
