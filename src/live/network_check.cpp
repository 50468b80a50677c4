#include "live/network_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "live/card.h"

namespace ranpool::live {

std::vector<NodeId> peers_of(const AddressBook& book, NodeId self) {
  std::set<Address> seen;
  if (book.nodes.contains(self)) seen.insert(book.nodes.at(self));
  std::vector<NodeId> peers;
  for (const auto& [node, address] : book.nodes) {
    if (talk(self, node) && seen.insert(address).second) peers.push_back(node);
  }
  for (const NodeId node : book.may_join()) {
    if (talk(self, node) && !book.nodes.contains(node)) peers.push_back(node);
  }
  std::ranges::sort(peers);
  return peers;
}

void check_multicast(const AddressBook& book, int queues) {
  if (!book.multicast) return;
  const std::vector<NodeId> joining = book.may_join();
  std::set<NodeId> all(joining.begin(), joining.end());
  for (const auto& [node, address] : book.nodes) all.insert(node);
  const std::uint64_t servers = std::ranges::count(all, NodeKind::kServer, &NodeId::kind);
  const std::uint64_t groups = std::max<std::uint64_t>(servers * (servers - 1) / 2, 1);
  const std::uint64_t first = book.multicast->host;
  const int first_port = book.multicast->port;
  const auto refuse = [&](const std::string& cause) {
    throw InputError(
        fmt::format("multicast {}: {} servers take {} groups and {} ports from there up, {}. "
                    "Try 239.192.0.0:20000",
                    book.multicast->text(), servers, groups, queues, cause));
  };
  const auto touches = [&](std::uint64_t from, std::uint64_t count) {
    return first < from + count && first + groups > from;
  };
  if (touches(0xF000'0000, 1 << 28)) refuse("beyond the last group, 239.255.255.255");
  if (touches(0xE000'0000, 512)) refuse("and those up to 224.0.1.255 are for routing, PTP and the like");
  if (touches(0xE800'0000, 1 << 24)) refuse("and those of 232.0.0.0/8 pass only from named sources");
  if (first_port + queues - 1 > UINT16_MAX) refuse("beyond the last port, 65535");
  std::set<std::uint32_t> server_hosts;
  for (const auto& [node, address] : book.nodes) {
    if (node.kind() == NodeKind::kServer) server_hosts.insert(address.host);
  }
  for (const auto& [node, address] : book.nodes) {
    if (server_hosts.contains(address.host) && address.port >= first_port &&
        address.port < first_port + queues)
      refuse(fmt::format("and {} listens on port {}", node.name(), address.port));
  }
}

void check_routes(const AddressBook& book, NodeId self, int mtu, int vlan) {
  const Address address = self.kind() == NodeKind::kSwitch ? book.switch_uplink.front() : book.nodes.at(self);
  // On a host that is not the node's, routes say nothing, and the address is refused for itself.
  const std::optional<Interface> own = Interface::with(address);
  if (!own || address.is_loopback()) return;
  std::vector<Address> hops = self.kind() == NodeKind::kSite ? book.switch_uplink : book.switch_downlink;
  if (self.kind() != NodeKind::kSite || hops.empty()) {
    for (const NodeId peer : peers_of(book, self)) {
      if (!book.nodes.contains(peer)) continue;
      if (peer.kind() != NodeKind::kSite || book.switch_downlink.empty() || self.kind() == NodeKind::kSwitch)
        hops.push_back(book.nodes.at(peer));
    }
  }
  // Smaller pieces would do for what this host sends, but not for what the others send to it.
  for (const Address& hop : hops) {
    if (const auto route = mtu_towards(hop); !hop.is_loopback() && route && *route < mtu) {
      throw InputError(
          fmt::format("fronthaul.mtu is {}, but the route to {} takes {}: raise this host's MTU, or "
                      "configure with --set fronthaul.mtu={}",
                      mtu, hop.text(), *route, *route));
    }
  }
  if (vlan != 0 && own->vlan() != vlan) {
    throw InputError(
        fmt::format("fronthaul.vlan is {0}, but {1} is on {2}, which is no interface of that VLAN. With UDP "
                    "the kernel tags: move the address to one (ip link add link CARD type vlan id {0}), or "
                    "leave fronthaul.vlan out if the switch tags",
                    vlan, address.text(), own->name()));
  }
}

}  // namespace ranpool::live
