#include "dpdk/mock_card.h"

#include <rte_bus.h>
#include <rte_flow.h>

#include <algorithm>

namespace ranpool::test {
namespace {

MockCard* card = nullptr;
std::uint16_t cards_made = 0;
std::array<int, 128> queue_numbers;
std::array<void*, 128> queue_data;
std::array<void*, 128> no_callbacks;

Address address_at(const std::uint8_t* bytes) {
  Address address{};
  std::copy_n(bytes, address.size(), address.begin());
  return address;
}

int vlan_of(const Frame& frame) { return frame[12] == 0x81 ? (frame[14] & 15) << 8 | frame[15] : 0; }

bool passes_vlan(const Frame& frame) {
  const bool filters =
      card->driver.is_function || (card->config.rxmode.offloads & RTE_ETH_RX_OFFLOAD_VLAN_FILTER) != 0;
  return !filters || vlan_of(frame) == 0 || card->vlans.contains(vlan_of(frame));
}

std::uint16_t receive(void* queue, rte_mbuf** frames, std::uint16_t most) {
  std::deque<Frame>& waiting = card->queues[*static_cast<int*>(queue)];
  std::uint16_t count = 0;
  for (; count < most && !waiting.empty(); ++count, waiting.pop_front()) {
    rte_mbuf* frame = frames[count] = rte_pktmbuf_alloc(card->pool);
    std::ranges::copy(waiting.front(),
                      rte_pktmbuf_append(frame, static_cast<std::uint16_t>(waiting.front().size())));
    if (card->driver.strips_tags) rte_vlan_strip(frame);
  }
  return count;
}

std::uint16_t transmit(void* /*queue*/, rte_mbuf** frames, std::uint16_t count) {
  for (int at = 0; at < count; ++at) {
    const auto* bytes = rte_pktmbuf_mtod(frames[at], const std::uint8_t*);
    const Frame frame(bytes, bytes + frames[at]->data_len);
    if (!card->driver.is_function || (card->addresses.contains(address_at(bytes + 6)) && passes_vlan(frame)))
      card->sent.push_back(frame);
    rte_pktmbuf_free(frames[at]);
  }
  return count;
}

}  // namespace

MockCard::MockCard(Driver its_driver) : driver(std::move(its_driver)), id(cards_made++) {
  card = this;
  for (std::size_t queue = 0; queue < queue_data.size(); ++queue)
    queue_data[queue] = &(queue_numbers[queue] = static_cast<int>(queue));
}

MockCard::~MockCard() {
  card = nullptr;
  rte_mempool_free(pool);
}

int MockCard::arrive(const Frame& frame) {
  const Address to = address_at(frame.data());
  const bool any = (to[0] & 1) == 0
                       ? is_promiscuous
                       : takes_all_multicast || (is_promiscuous && driver.promiscuous_brings_groups);
  if (!(any || addresses.contains(to)) || !passes_vlan(frame) || frame.size() > config.rxmode.mtu + 18)
    return -1;
  const auto rule = std::ranges::find_if(
      rules, [&](const Rule& one) { return one.to == to && (one.vlan < 0 || one.vlan == vlan_of(frame)); });
  const int queue = rule != rules.end() && driver.follows_rules ? rule->queue : 0;
  queues[queue].push_back(frame);
  return queue;
}

void MockCard::raise(rte_eth_event_type event) const {
  for (const auto& [wanted, callback] : callbacks) {
    if (wanted == event) callback.first(id, event, callback.second, nullptr);
  }
}

}  // namespace ranpool::test

using ranpool::test::card;

// NOLINTBEGIN(readability-named-parameter,readability-inconsistent-declaration-parameter-name)
extern "C" {

std::uint64_t rte_eth_find_next_owned_by(std::uint16_t first, std::uint64_t /*owner*/) {
  return card != nullptr && first <= card->id ? card->id : RTE_MAX_ETHPORTS;
}
const rte_bus* rte_dev_bus(const rte_device*) { return nullptr; }
const char* rte_bus_name(const rte_bus*) { return "pci"; }

int rte_eth_dev_socket_id(std::uint16_t) { return card->driver.numa_node; }

int rte_eth_dev_callback_register(std::uint16_t, rte_eth_event_type event, rte_eth_dev_cb_fn call,
                                  void* with) {
  card->callbacks.emplace(event, std::pair(call, with));
  return 0;
}

int rte_eth_dev_reset(std::uint16_t) {
  ++card->resets;
  card->is_started = false;
  card->rules.clear();
  return 0;
}

int rte_eth_dev_info_get(std::uint16_t, rte_eth_dev_info* info) {
  static constexpr std::uint32_t kFlags = RTE_ETH_DEV_INTR_RMV;
  info->dev_flags = &kFlags;
  info->driver_name = card->driver.name.c_str();
  info->max_rx_queues = info->max_tx_queues = card->driver.max_queues;
  info->if_index = card->driver.if_index;
  info->max_mtu = card->driver.max_mtu;
  info->max_rx_pktlen = card->driver.max_mtu + 26;
  info->max_mac_addrs = card->driver.max_addresses;
  info->rx_offload_capa = RTE_ETH_RX_OFFLOAD_VLAN_FILTER | RTE_ETH_RX_OFFLOAD_VLAN_STRIP;
  return 0;
}

int rte_eth_dev_configure(std::uint16_t, std::uint16_t queues, std::uint16_t, const rte_eth_conf* config) {
  if (card->is_started) return -EBUSY;
  card->config = *config;
  card->queues.resize(queues);
  return config->rxmode.mtu <= card->driver.max_mtu ? 0 : -EINVAL;
}

int rte_eth_dev_adjust_nb_rx_tx_desc(std::uint16_t, std::uint16_t*, std::uint16_t*) { return 0; }
int rte_eth_tx_queue_setup(std::uint16_t, std::uint16_t, std::uint16_t, unsigned numa_node,
                           const rte_eth_txconf*) {
  card->numa_nodes_of_queues.insert(static_cast<int>(numa_node));
  return 0;
}

int rte_eth_rx_queue_setup(std::uint16_t, std::uint16_t, std::uint16_t, unsigned numa_node,
                           const rte_eth_rxconf*, rte_mempool* pool) {
  card->pool = pool;
  card->numa_nodes_of_queues.insert(static_cast<int>(numa_node));
  // Without scatter, a frame must fit one buffer.
  return rte_pktmbuf_data_room_size(pool) >= RTE_PKTMBUF_HEADROOM + card->config.rxmode.mtu + 26 ? 0
                                                                                                 : -EINVAL;
}

int rte_eth_dev_stop(std::uint16_t) {
  card->is_started = false;
  return 0;
}

int rte_eth_dev_start(std::uint16_t id) {
  card->is_started = true;
  rte_eth_fp_ops[id].rx_pkt_burst = ranpool::test::receive;
  rte_eth_fp_ops[id].tx_pkt_burst = ranpool::test::transmit;
  rte_eth_fp_ops[id].rxq =
      rte_eth_fp_ops[id].txq = {ranpool::test::queue_data.data(), ranpool::test::no_callbacks.data()};
  return 0;
}

int rte_eth_dev_vlan_filter(std::uint16_t, std::uint16_t vlan, int) {
  if ((card->config.rxmode.offloads & RTE_ETH_RX_OFFLOAD_VLAN_FILTER) == 0) return -ENOSYS;
  card->vlans.insert(vlan);
  return 0;
}

int rte_eth_dev_mac_addr_add(std::uint16_t, rte_ether_addr* address, std::uint32_t) {
  if (card->driver.add_address == 0) card->addresses.insert(ranpool::test::address_at(address->addr_bytes));
  return card->driver.add_address;
}

int rte_eth_dev_set_mc_addr_list(std::uint16_t, rte_ether_addr* groups, std::uint32_t count) {
  if (count > card->driver.max_groups) return card->driver.max_groups == 0 ? -ENOTSUP : -EINVAL;
  for (std::uint32_t at = 0; at < count; ++at)
    card->addresses.insert(ranpool::test::address_at(groups[at].addr_bytes));
  return 0;
}

int rte_eth_promiscuous_enable(std::uint16_t) {
  card->is_promiscuous = card->driver.promiscuous == 0 && !card->driver.feigns_promiscuous;
  return card->driver.promiscuous;
}

int rte_eth_allmulticast_enable(std::uint16_t) {
  card->takes_all_multicast = card->driver.all_multicast == 0;
  return card->driver.all_multicast;
}

rte_flow* rte_flow_create(std::uint16_t, const rte_flow_attr* attributes, const rte_flow_item pattern[],
                          const rte_flow_action actions[], rte_flow_error* error) {
  const auto refuse = [&](const char* why) -> rte_flow* {
    rte_flow_error_set(error, EINVAL, RTE_FLOW_ERROR_TYPE_ITEM, nullptr, why);
    return nullptr;
  };
  const auto* eth = static_cast<const rte_flow_item_eth*>(pattern[0].spec);
  const auto* mask = static_cast<const rte_flow_item_eth*>(pattern[0].mask);
  const bool has_vlan = pattern[1].type == RTE_FLOW_ITEM_TYPE_VLAN;
  if (card->driver.refuses_rules != nullptr) return refuse(card->driver.refuses_rules);
  if (has_vlan && !card->driver.takes_vlan_rules) return refuse("Unsupported pattern");
  // i40e's terms, which are the strictest. ice and iavf would take a partial mask for a whole one.
  if (attributes->ingress == 0 || attributes->priority != 0 || attributes->group != 0)
    return refuse("bad attribute");
  if (rte_is_broadcast_ether_addr(&mask->hdr.dst_addr) == 0) return refuse("Invalid MAC_addr mask");
  if (!has_vlan && mask->hdr.ether_type != UINT16_MAX) return refuse("Invalid ethertype mask");
  if (card->rules.size() == card->driver.max_rules) return refuse("Failed to create flow.");
  const auto* tag = static_cast<const rte_flow_item_vlan*>(pattern[1].spec);
  card->rules.push_back({ranpool::test::address_at(eth->hdr.dst_addr.addr_bytes),
                         has_vlan ? rte_be_to_cpu_16(tag->hdr.vlan_tci) : -1,
                         static_cast<const rte_flow_action_queue*>(actions[0].conf)->index});
  return reinterpret_cast<rte_flow*>(card);
}

int rte_flow_flush(std::uint16_t, rte_flow_error*) {
  card->rules.clear();
  return 0;
}

int rte_eth_link_get_nowait(std::uint16_t, rte_eth_link* link) {
  link->link_status = card->has_link ? RTE_ETH_LINK_UP : RTE_ETH_LINK_DOWN;
  return 0;
}

int rte_eth_stats_get(std::uint16_t, rte_eth_stats* stats) {
  *stats = card->stats;
  return 0;
}
}
// NOLINTEND(readability-named-parameter,readability-inconsistent-declaration-parameter-name)
