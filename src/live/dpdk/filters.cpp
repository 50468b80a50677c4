#include "live/dpdk/filters.h"

#include <rte_bus.h>
#include <rte_flow.h>

#include <bit>

#include "live/dpdk/check.h"

namespace ranpool::live {
namespace {

rte_ether_addr native(const Mac& mac) { return std::bit_cast<rte_ether_addr>(mac.bytes); }

/// A shard's own addresses, and its groups.
std::vector<Mac> addresses_of(const DpdkOptions& options, int queue) {
  const auto shard = static_cast<std::uint8_t>(queue);
  std::vector<Mac> addresses;
  for (const NodeId node : options.nodes) {
    addresses.push_back(Mac::of(node, shard));
    if (node.kind() != NodeKind::kServer ||
        options.ethernet.copies != EthernetPort::Options::Copies::kToGroups)
      continue;
    for (int other = 0; other < options.servers; ++other) {
      if (other != node.index()) addresses.push_back(Mac::of_pair(node, NodeId::server(other), shard));
    }
  }
  return addresses;
}

void admit_unicast(std::uint16_t device, const rte_eth_dev_info& info,
                   std::vector<rte_ether_addr> addresses) {
  // Its own address takes one place. A virtual function's spoof check also goes by this list.
  int listed = addresses.size() < info.max_mac_addrs ? 0 : -ENOSPC;
  for (std::size_t at = 0; at < addresses.size() && listed == 0; ++at)
    listed = rte_eth_dev_mac_addr_add(device, &addresses[at], 0);
  if (listed == 0) return;
  // The host refuses an untrusted one its addresses, but may feign to grant it promiscuous mode.
  if (std::string_view(info.driver_name).ends_with("vf") && listed != -ENOSPC) {
    check(
        listed,
        fmt::format("the virtual function cannot have {} addresses: on its host, run `ip link set CARD vf N "
                    "trust on spoofchk off`",
                    addresses.size()));
  }
  const int promiscuous = rte_eth_promiscuous_enable(device);
  if (promiscuous == -ENOTSUP && is_virtual(info)) return;
  check(promiscuous, fmt::format("{} takes neither {} addresses nor promiscuous mode", info.driver_name,
                                 addresses.size()));
}

// Promiscuous mode is for unicast alone in some drivers.
void admit_groups(std::uint16_t device, const rte_eth_dev_info& info, std::vector<rte_ether_addr> groups) {
  if (groups.empty() || rte_eth_dev_set_mc_addr_list(device, groups.data(), groups.size()) == 0) return;
  const int all = rte_eth_allmulticast_enable(device);
  if (all == -ENOTSUP && is_virtual(info)) return;
  check(all, fmt::format("{} takes neither {} groups nor all multicast, so configure without --multicast",
                         info.driver_name, groups.size()));
}

/// A whole address, and an EtherType or a VLAN. Of the drivers that take less, some ignore what was left out.
std::optional<std::string> add_rule(std::uint16_t device, const Mac& to, int vlan, int queue) {
  rte_flow_item_eth eth{};
  rte_flow_item_eth eth_mask{};
  eth.hdr.dst_addr = native(to);
  std::ranges::fill(eth_mask.hdr.dst_addr.addr_bytes, 0xFF);
  rte_flow_item_vlan tag{};
  rte_flow_item_vlan tag_mask{};
  std::array<rte_flow_item, 3> pattern = {{{RTE_FLOW_ITEM_TYPE_ETH, &eth, nullptr, &eth_mask}}};
  if (vlan != 0) {
    tag.hdr.vlan_tci = rte_cpu_to_be_16(static_cast<std::uint16_t>(vlan));
    tag_mask.hdr.vlan_tci = rte_cpu_to_be_16(kVlanIdBits);
    pattern[1] = {RTE_FLOW_ITEM_TYPE_VLAN, &tag, nullptr, &tag_mask};
  } else {
    eth.hdr.ether_type = rte_cpu_to_be_16(kEcpriEtherType);
    eth_mask.hdr.ether_type = UINT16_MAX;
  }
  rte_flow_attr attributes{};
  attributes.ingress = 1;
  const rte_flow_action_queue target{static_cast<std::uint16_t>(queue)};
  const std::array<rte_flow_action, 2> actions = {{{RTE_FLOW_ACTION_TYPE_QUEUE, &target}}};
  rte_flow_error error{};
  if (rte_flow_create(device, &attributes, pattern.data(), actions.data(), &error) != nullptr)
    return std::nullopt;
  return error.message != nullptr ? error.message : rte_strerror(rte_errno);
}

std::optional<std::string> add_rules(std::uint16_t device, const DpdkOptions& options, int vlan) {
  bool any = false;
  for (int queue = 0; queue < options.queues; ++queue) {
    for (const Mac& address : addresses_of(options, queue)) {
      if (auto refusal = add_rule(device, address, vlan, queue)) {
        rte_flow_error error{};
        if (any) check(rte_flow_flush(device, &error), "cannot take flow rules back");
        return refusal;
      }
      any = true;
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_virtual(const rte_eth_dev_info& info) {
  return std::string_view(rte_bus_name(rte_dev_bus(info.device))) == "vdev";
}

void admit_addresses(std::uint16_t device, const rte_eth_dev_info& info, const DpdkOptions& options) {
  std::vector<rte_ether_addr> own;
  std::vector<rte_ether_addr> groups;
  for (int queue = 0; queue < options.queues; ++queue) {
    for (const Mac& address : addresses_of(options, queue))
      (address.is_group() ? groups : own).push_back(native(address));
  }
  admit_unicast(device, info, std::move(own));
  admit_groups(device, info, std::move(groups));
}

std::optional<std::string> steer_to_shards(std::uint16_t device, const DpdkOptions& options) {
  // iavf has no rule with a VLAN, but a card may find the EtherType behind the tag.
  if (options.ethernet.vlan != 0 && !add_rules(device, options, options.ethernet.vlan)) return std::nullopt;
  return add_rules(device, options, 0);
}

}  // namespace ranpool::live
