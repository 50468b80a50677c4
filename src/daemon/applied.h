#pragma once

#include "membership/configuration.h"

/// A folder's copy of the store's configuration, by which its nodes restart while the store is away. All of
/// these throw InputError, and those that read the store throw as it does.
namespace ranpool::daemon {

inline constexpr const char* kAppliedFile = "applied.json";

/// Nothing if it has none, or an earlier pool has left it.
std::optional<membership::Configuration> read_applied(const std::filesystem::path& folder);
/// The same, but nothing also if it is damaged.
std::optional<membership::Configuration> try_applied(const std::filesystem::path& folder);
/// Unless it has a later one. Throws std::system_error.
void save_applied(const std::filesystem::path& folder, const membership::Configuration& configuration);
/// The store's, which must be that one or a later one.
membership::Configuration fetch_configuration(const std::filesystem::path& folder, std::int64_t epoch,
                                              protocol::Revision least, const std::stop_token& stop = {});

/// Lays the folder's copy over its deployment. Unless that copy is of this very pool.yaml and has `node`,
/// it first asks the store, and keeps the answer. It waits only briefly if the copy could do without one.
void take_applied(config::Deployment& deployment, const std::filesystem::path& folder, NodeId node = {});
/// The same for a command, which always asks the store, and keeps nothing.
void take_newest(config::Deployment& deployment, const std::filesystem::path& folder);
/// Brings the folder's copy up to date, if the store answers soon.
void refresh_applied(const std::filesystem::path& folder);
/// Fills a folder that has an etcd.yaml and no network.yaml from the store. Does nothing to any other.
void furnish(const std::filesystem::path& folder);

/// The nodes that a configuration has added are spares, until the map gives them addresses.
void add_spares(live::AddressBook& book, const protocol::Settings& settings);

}  // namespace ranpool::daemon
