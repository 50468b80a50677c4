#pragma once

#include "live/address_book.h"
#include "rig/scenario/scenario.h"

/// One configuration for nodes that are started by hand, on one machine or on many.
namespace ranpool::rig {

/// Host names or IPv4 addresses. With none at all, everything is on loopback.
struct Hosts {
  std::vector<std::string> servers;  ///< dealt in turn
  std::vector<std::string> sites;    ///< each entry is one process, with a run of neighbouring sites
  std::vector<std::string> uppers;   ///< dealt in turn
  std::string the_switch;
  bool no_switch = false;
  /// The first group and port, on a network that passes multicast.
  std::string multicast = {};
  /// The last of the scenario's, which get no address until they join.
  int spare_servers = 0;
  int spare_sites = 0;

  bool any() const { return !servers.empty() || !sites.empty() || !uppers.empty() || !the_switch.empty(); }
};

/// Fills a folder with the scenario, the address book and a Prometheus configuration. Each process gets a
/// port of its own, from `first_port` up. For UDP on loopback it also makes keys; a folder for other hosts
/// holds no secret, so it can be copied to all. Resolves no name. Throws InputError.
void configure(const Scenario& scenario, const std::filesystem::path& folder, const Hosts& hosts,
               int first_port, live::WallNanos epoch);

}  // namespace ranpool::rig
