#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/ids.h"
#include "live/socket.h"

namespace ranpool::live {

/// Where the nodes of one network listen, and how they keep time.
struct AddressBook {
  WallNanos epoch = 0;  ///< the start of slot 0
  double time_scale = 1;
  /// Servers, sites and upper nodes. Sites with one address share a process.
  std::map<NodeId, Address> nodes;
  /// The `host:port` of those of them that are listed by name, and so may come back at another address.
  std::map<NodeId, std::string> names;
  /// The name of this process's nodes has gone to their replacement, so `nodes` has this host's own address.
  bool has_lost_name = false;
  /// Nodes whose hosts have no address now, such as a retired one, with their `host:port`.
  std::map<NodeId, std::string> unresolved;
  /// Servers and sites that the pool has room for, and that will bring their addresses when they join.
  std::vector<NodeId> spares;
  /// The switch's ports for what sites send, and for what the office sends. Without them, all goes direct.
  std::vector<Address> switch_uplink;
  std::vector<Address> switch_downlink;
  /// Whether what stays inside the office crosses the switch too.
  bool office_through_switch = false;
  /// Without a switch, the first of the groups and ports by which one packet reaches a pair of servers. See
  /// Routes::group_of. With DPDK it only says that the network passes multicast.
  std::optional<Address> multicast;
  /// See bundle.h.
  bool bundle = true;

  /// How often what a site sends to both of its servers crosses its link.
  int uplink_copies() const { return switch_uplink.empty() && !multicast ? 2 : 1; }
  /// The spares and the unresolved nodes, whose addresses may come while a node runs.
  std::vector<NodeId> may_join() const;
  /// The nodes that listen where `node` does, itself included.
  std::vector<NodeId> hosted_with(NodeId node) const;
};

/// `host:port`, with an IPv4 address or a name. Throws InputError.
Address resolve(const std::string& text);

/// Names to write in place of the hosts of addresses with these ports.
using HostsByPort = std::map<std::uint16_t, std::string>;

/// YAML. Host names are resolved now, side by side. Throws InputError.
AddressBook read_address_book(const std::filesystem::path& file);
struct Timing {
  WallNanos epoch = 0;
  double time_scale = 1;
};
/// Only that, which takes no look-up. Throws InputError.
Timing read_timing(const std::filesystem::path& file);
/// Only its `epoch_ns`, which takes no look-up. Nothing if the file cannot be read.
std::optional<WallNanos> read_epoch(const std::filesystem::path& file);
void write_address_book(const std::filesystem::path& file, const AddressBook& book,
                        const HostsByPort& hosts = {});

}  // namespace ranpool::live
