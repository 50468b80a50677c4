#include <fmt/format.h>
#include <rte_ethdev.h>
#include <rte_flow.h>
#include <rte_version.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "live/dpdk/check.h"
#include "live/dpdk/eal.h"
#include "live/dpdk/filters.h"
#include "live/dpdk/queue.h"
#include "live/huge_pages.h"

namespace ranpool::live {
namespace {

constexpr unsigned kThreadCache = 128;

// A Buffer is followed by 64 readable bytes.
std::size_t frame_room(const DpdkOptions& options) {
  const std::size_t frame = options.ethernet.mtu + RTE_ETHER_HDR_LEN + RTE_ETHER_CRC_LEN + 64;
  return RTE_PKTMBUF_HEADROOM + RTE_ALIGN_CEIL(frame, 1024);
}

// Only where frames are filtered are they sorted into our rings.
unsigned frame_count(const DpdkOptions& options) {
  const unsigned in_rings = 2 * options.descriptors + (options.nodes.empty() ? 0 : DpdkIntake::kRingFrames);
  return options.queues * (DpdkQueue::kMaxLent + 3 * DpdkQueue::kBurst + in_rings) +
         (options.threads + 1) * 2 * kThreadCache;
}

rte_mempool* make_pool(std::uint16_t device, const DpdkOptions& options) {
  const std::string name = fmt::format("frames-{}-{}-{}", device, frame_count(options), frame_room(options));
  // The device's queues may still point into an earlier life's pool, so none is ever freed.
  if (rte_mempool* earlier = rte_mempool_lookup(name.c_str())) return earlier;
  const auto create = [&](int numa_node) {
    return rte_pktmbuf_pool_create(name.c_str(), frame_count(options), kThreadCache, 0,
                                   static_cast<std::uint16_t>(frame_room(options)), numa_node);
  };
  // Beside the card. Memory on another NUMA node is slower but works, and the log says so.
  rte_mempool* near = create(rte_eth_dev_socket_id(device));
  rte_mempool* pool = check(near != nullptr ? near : create(SOCKET_ID_ANY),
                            fmt::format("cannot get {} MiB for frames",
                                        std::size_t{2} * frame_count(options) * frame_room(options) >> 20));
  const auto touch = [](rte_mempool*, void*, rte_mempool_memhdr* chunk, unsigned) {
    const std::size_t lead = reinterpret_cast<std::uintptr_t>(chunk->addr) % kHugePageBytes;
    populate(
        {static_cast<std::uint8_t*>(chunk->addr) - lead, RTE_ALIGN_CEIL(lead + chunk->len, kHugePageBytes)});
  };
  if (options.prefault) rte_mempool_mem_iter(pool, touch, nullptr);
  return pool;
}

/// By device: whether it passes no frame until it is set up anew.
std::array<std::atomic<bool>, RTE_MAX_ETHPORTS> is_dead;

// A virtual function's host resets it for as little as a change of its `trust`.
void watch_for_death(std::uint16_t device) {
  const auto note = [](std::uint16_t dead, rte_eth_event_type /*event*/, void* /*ours*/, void* /*drivers*/) {
    is_dead.at(dead) = true;
    return 0;
  };
  for (const rte_eth_event_type event :
       {RTE_ETH_EVENT_INTR_RESET, RTE_ETH_EVENT_INTR_RMV, RTE_ETH_EVENT_RECOVERY_FAILED})
    check(rte_eth_dev_callback_register(device, event, note, nullptr), "cannot watch the device");
}

/// A virtual device may lie on one of the kernel's.
std::optional<Interface> interface_under(const rte_eth_dev_info& info) {
  return is_virtual(info) ? Interface::numbered(info.if_index) : std::nullopt;
}

class DpdkCard final : public Card {
 public:
  DpdkCard(DpdkDevice device, const rte_eth_dev_info& info, std::string why_unsteered)
      : device_(std::move(device)),
        driver_(info.driver_name),
        under_(interface_under(info)),
        under_index_(info.if_index),
        why_unsteered_(std::move(why_unsteered)) {}

  std::optional<Reading> read() override {
    if (under_) return under_->read();
    rte_eth_link link{};
    rte_eth_stats stats{};
    if (rte_eth_link_get_nowait(device_.id, &link) != 0 || rte_eth_stats_get(device_.id, &stats) != 0)
      return std::nullopt;
    return Reading{link.link_status == RTE_ETH_LINK_UP,
                   static_cast<std::uint32_t>(stats.imissed + stats.rx_nombuf),
                   static_cast<std::uint32_t>(stats.ierrors + stats.oerrors)};
  }

  bool is_lost() const override {
    // AF_PACKET's sockets stay bound to the index.
    return is_dead.at(device_.id) || (under_ && !Interface::numbered(under_index_) && errno == ENXIO);
  }

  std::string describe() const override {
    std::string card = "DPDK's " + driver_;
    if (numa_node_ != SOCKET_ID_ANY && numa_node_ != device_.pool->socket_id)
      card += fmt::format(", whose NUMA node {} has too few huge pages for its frames", numa_node_);
    if (!device_.intake || device_.intake->steers()) return card;
    return fmt::format(
        "{}, which does not steer frames to shards ({}), so the shards take turns to sort them", card,
        why_unsteered_);
  }

 private:
  DpdkDevice device_;
  std::string driver_;
  int numa_node_ = rte_eth_dev_socket_id(device_.id);
  std::optional<Interface> under_;
  unsigned under_index_;
  std::string why_unsteered_;
};

std::uint32_t mtu_for(const rte_eth_dev_info& info, const DpdkOptions& options) {
  const auto wanted = static_cast<std::uint32_t>(options.ethernet.mtu);
  const std::uint32_t by_frame = info.max_rx_pktlen - RTE_ETHER_HDR_LEN - RTE_ETHER_CRC_LEN;
  // Virtual devices state a frame of 1518 bytes whatever their buffers hold.
  std::uint32_t most = is_virtual(info) ? info.max_mtu : std::min<std::uint32_t>(info.max_mtu, by_frame);
  // mlx5 shares the kernel's interface, and keeps its MTU.
  const std::optional<Interface> under = Interface::numbered(info.if_index);
  if (under) most = std::min<std::uint32_t>(most, under->mtu());
  if (wanted > most) {
    throw InputError(
        fmt::format("fronthaul.mtu is {}, but {} takes {}: configure with --set fronthaul.mtu={}", wanted,
                    under ? under->name() : info.driver_name, most, most));
  }
  return std::min(wanted, by_frame);
}

void start_device(const DpdkDevice& device, const rte_eth_dev_info& info, const DpdkOptions& options) {
  const auto queues = static_cast<std::uint16_t>(options.queues);
  const int most = std::min(info.max_rx_queues, info.max_tx_queues);
  // AF_PACKET spreads frames over all the queues that it was made with, read or not.
  if (most < queues || (most > queues && std::string_view(info.driver_name) == "net_af_packet")) {
    throw InputError(
        fmt::format("DPDK: the node needs {} queues, and the device has {}{}", queues, most,
                    queues > 1 ? ". A server takes one for each of pool.shards, and one more" : ""));
  }
  rte_eth_conf config{};
  config.rxmode.mtu = mtu_for(info, options);
  config.intr_conf.rmv = (*info.dev_flags & RTE_ETH_DEV_INTR_RMV) != 0 ? 1 : 0;
  // A virtual function neither gets nor sends a VLAN that it has not asked for.
  const auto vlan = static_cast<std::uint16_t>(options.ethernet.vlan);
  if (vlan != 0) config.rxmode.offloads = info.rx_offload_capa & RTE_ETH_RX_OFFLOAD_VLAN_FILTER;
  check(rte_eth_dev_configure(device.id, queues, queues, &config), "cannot configure the device");
  std::uint16_t receive = options.descriptors;
  std::uint16_t transmit = options.descriptors;
  check(rte_eth_dev_adjust_nb_rx_tx_desc(device.id, &receive, &transmit), "cannot size the queues");
  for (std::uint16_t queue = 0; queue < queues; ++queue) {
    check(rte_eth_rx_queue_setup(device.id, queue, receive, device.pool->socket_id, nullptr, device.pool),
          "cannot set up a receive queue");
    check(rte_eth_tx_queue_setup(device.id, queue, transmit, device.pool->socket_id, nullptr),
          "cannot set up a transmit queue");
  }
  check(rte_eth_dev_start(device.id), "cannot start the device");
  if (config.rxmode.offloads != 0) {
    check(rte_eth_dev_vlan_filter(device.id, vlan, 1),
          fmt::format("cannot join VLAN {}; leave fronthaul.vlan out if the card's host tags for it", vlan));
  }
}

rte_eth_dev_info info_of(std::uint16_t device) {
  rte_eth_dev_info info{};
  check(rte_eth_dev_info_get(device, &info), "cannot ask the device");
  return info;
}

/// The one device that is no part of another. The fail-safe and netvsc drivers own the ports under them. A
/// bond does not, and marks its members only when it is started, so until then it is taken to have all
/// others.
std::uint16_t the_free_device(bool is_started) {
#ifdef RTE_ETH_DEV_BONDING_MEMBER
  constexpr std::uint32_t kInBond = RTE_ETH_DEV_BONDING_MEMBER;
#else
  constexpr std::uint32_t kInBond = RTE_ETH_DEV_BONDED_SLAVE;
#endif
  std::vector<std::uint16_t> devices;
  std::vector<std::uint16_t> bonds;
  std::uint16_t device = 0;
  RTE_ETH_FOREACH_DEV(device) {
    const rte_eth_dev_info info = info_of(device);
    if ((*info.dev_flags & kInBond) != 0) continue;
    devices.push_back(device);
    if (std::string_view(info.driver_name) == "net_bonding") bonds.push_back(device);
  }
  if (!is_started && bonds.size() == 1) return bonds.front();
  if (devices.size() != 1)
    throw InputError(fmt::format("DPDK found {} devices: name one with --vdev or -a", devices.size()));
  return devices.front();
}

/// Makes the device as new, if an earlier life in this process has left it running.
std::shared_ptr<void> claim(std::uint16_t device) {
  static std::mutex mutex;
  static std::map<std::uint16_t, std::weak_ptr<void>> claims;
  const std::scoped_lock lock(mutex);
  const auto [last, is_first] = claims.try_emplace(device);
  if (!last->second.expired()) throw InputError("DPDK: another node of this process has the device");
  if (is_first) {
    watch_for_death(device);
  } else if (is_dead.at(device)) {
    check(rte_eth_dev_reset(device), "cannot reset the device");
    is_dead.at(device) = false;
  } else {
    rte_flow_error error{};
    // A driver with no flow rules refuses.
    rte_flow_flush(device, &error);
    check(rte_eth_dev_stop(device), "cannot stop the device");
  }
  auto own = std::make_shared<char>();
  last->second = own;
  return own;
}

}  // namespace

void require_zero_copy_memif() {
  // It was mended in 24.11, and in the two stable series before.
  const std::array<unsigned, 3> version = {RTE_VER_YEAR, RTE_VER_MONTH, RTE_VER_MINOR};
  const auto is_in = [&](unsigned year, unsigned since) {
    return version[0] == year && version >= std::array{year, 11U, since};
  };
  if (version[0] > 24 || is_in(24, 0) || is_in(23, 3) || is_in(22, 7)) return;
  throw InputError(fmt::format(
      "memif needs DPDK 22.11.7, 23.11.3, 24.11 or later, and this is {}: add --set fronthaul.driver=card",
      rte_version()));
}

int dpdk_megabytes(const DpdkOptions& options) {
  // Objects do not cross pages where their size allows, which wastes up to a half.
  constexpr std::size_t kOwnUse = 32;
  std::size_t megabytes =
      kOwnUse + (std::size_t{2} * frame_count(options) * (frame_room(options) + 256) >> 20);
  // Under --no-huge the kernel can give transparent huge pages only if the memory starts on one's boundary.
  // DPDK puts two tables before it, and the second grows with the memory. What is never touched costs
  // nothing.
  const auto page = static_cast<std::size_t>(getpagesize());
  const auto table = [&](std::size_t entries, std::size_t each) {
    return RTE_ALIGN_CEIL(entries * each + sizeof(std::uint64_t) + entries / 8, page);
  };
  constexpr std::size_t kZones = 2560;
  const std::size_t first = table(kZones, sizeof(rte_memzone));
  while (options.prefault &&
         (first + table((megabytes << 20) / page, sizeof(rte_memseg))) % kHugePageBytes != 0)
    ++megabytes;
  return static_cast<int>(megabytes);
}

std::vector<std::unique_ptr<Port>> open_dpdk_ports(const DpdkOptions& options, node::Counters& counters,
                                                   std::unique_ptr<Card>* card) {
  if (frame_room(options) > UINT16_MAX) throw InputError("fronthaul.mtu is 64,000 at most with DPDK");
  start_eal(options.arguments, frame_room(options) - RTE_PKTMBUF_HEADROOM,
            options.ethernet.mtu - node::kIpUdpBytes + kEthernetHeaderBytes + kVlanTagBytes);
  const std::uint16_t id = the_free_device(/*is_started=*/false);
  DpdkDevice device{id, claim(id), make_pool(id, options), nullptr};
  const rte_eth_dev_info info = info_of(id);
  start_device(device, info, options);
  the_free_device(/*is_started=*/true);
  std::optional<std::string> unsteered;
  if (!options.nodes.empty()) {
    admit_addresses(id, info, options);
    if (options.queues > 1) unsteered = steer_to_shards(id, options);
    device.intake = std::make_shared<DpdkIntake>(id, device.pool->socket_id, options, !unsteered, counters);
  }
  if (card != nullptr)
    *card =
        std::make_unique<DpdkCard>(device, info, unsteered.value_or("it took the rules, and ignores them"));
  std::vector<std::unique_ptr<Port>> ports;
  ports.reserve(options.queues);
  for (int queue = 0; queue < options.queues; ++queue)
    ports.push_back(std::make_unique<DpdkQueue>(device, queue, options, counters));
  return ports;
}

}  // namespace ranpool::live
