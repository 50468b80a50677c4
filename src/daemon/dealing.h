#pragma once

#include <filesystem>
#include <optional>

#include "live/address_book.h"
#include "protocol/settings.h"

/// Which servers share a host. All nodes must agree on it for the pool's whole life, and a name may be
/// deleted sooner. So a node keeps what it knew in its folder, and one that never knew learns it from its
/// peers.
namespace ranpool::daemon {

inline constexpr const char* kDealingFile = "shared-hosts.json";

/// As Settings::server_hosts.
using Dealing = std::vector<int>;

/// A word for each server's host. One whose name does not resolve stays with those that it was with in
/// `known`.
std::vector<std::string> hosts_of_servers(const live::AddressBook& book, int servers, const Dealing& known);
Dealing dealing_of(const std::vector<std::string>& hosts);
/// The one that gives a peer's fingerprint, if only the hosts of unresolved names are in question. It never
/// parts servers, so a peer that knows less teaches nothing.
std::optional<Dealing> dealing_behind(std::uint32_t fingerprint, protocol::Settings settings,
                                      const live::AddressBook& book);

/// Empty if the folder has none of this pool's.
Dealing read_dealing(const std::filesystem::path& folder, live::WallNanos epoch);
/// Throws std::system_error.
void save_dealing(const std::filesystem::path& folder, live::WallNanos epoch, NodeId self,
                  const Dealing& dealing);

}  // namespace ranpool::daemon
