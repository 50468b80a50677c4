#pragma once

#include <functional>

#include "membership/pool_map.h"

/// The addresses of spares that have joined. A node keeps the last that it saw, so that it can reach them
/// after a restart while the pool map is away.
namespace ranpool::daemon {

inline constexpr const char* kJoinedFile = "joined.json";

/// Adds them to the book: from the folder, or for a spare that is `self` from the pool map, unless the folder
/// has an address for it that `is_likely`. Throws InputError if that has not joined.
void add_joined(live::AddressBook& book, const std::filesystem::path& folder,
                const protocol::Settings& settings, NodeId self,
                const std::function<bool(live::Address)>& is_likely);
/// The book's spares that are not known to have joined. Only those are out in a map that does not name them.
std::vector<NodeId> never_joined(const live::AddressBook& book);
/// Throws std::system_error.
void save_joined(const std::filesystem::path& folder, NodeId self, const membership::PoolMap& pool_map);
/// As the folder has last saved them. Throws InputError.
std::map<NodeId, live::Address> saved_addresses(const std::filesystem::path& folder,
                                                const protocol::Settings& settings);

/// To read a map with, since it may be of a later configuration.
protocol::Settings largest_like(const protocol::Settings& settings);

}  // namespace ranpool::daemon
