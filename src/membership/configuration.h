#pragma once

#include "config/shape.h"
#include "membership/map_store.h"

namespace ranpool::membership {

/// What `ranpool pool apply` stores. It is a document of its own, since nodes read the map every second. The
/// map names its version, and a node fetches it when that moves.
struct Configuration {
  /// Version 0, which changes nothing. Nodes keep it, since nothing else tells how the pool ran once its
  /// pool.yaml has been replaced.
  static Configuration founded_as(const config::Deployment& founding, const std::string& network_yaml);
  /// Throws InputError, also for that of another pool.
  static Configuration parse(const std::string& json, std::int64_t epoch);
  /// Throws InputError if it is too large to store.
  std::string json() const;
  /// Turns a folder's deployment, or an earlier version, into this one. Throws InputError.
  void lay_over(config::Deployment& deployment) const;
  /// Throws InputError if this one was made in ignorance of `earlier`, and gives its numbers another meaning.
  void require_descent_from(const Configuration& earlier) const;
  /// Of the folders that it was applied to. Throws InputError.
  config::Deployment founding() const;
  protocol::Revision revision() const { return {applied_ns, version}; }
  bool operator==(const Configuration&) const = default;

  std::int64_t epoch = 0;
  std::uint32_t version = 0;
  std::uint64_t base = 0;  ///< base_of the folders that it is for
  config::Shape shape;
  /// For a host that has no folder yet.
  std::string pool_yaml;
  std::string network_yaml;
  std::int64_t applied_ns = 0;
  std::uint32_t stops = 0;
  /// The latest config::CellChange::from, oldest first, each with a digest of the name of its file.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> changed = {};
};

/// A digest of what a configuration replaces in a folder's pool.yaml, so that an edit there is not ignored.
std::uint64_t base_of(const protocol::Settings& founding);

/// Nothing if none is stored. With an `epoch` of 0, it may be any pool's. Throws InputError, with the store's
/// name.
std::optional<Configuration> configuration_of(const MapStore& store, const MapStore::Stored& stored,
                                              std::int64_t epoch);

}  // namespace ranpool::membership
