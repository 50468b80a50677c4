#include <fmt/format.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_ethdev.h>
#include <rte_flow.h>

#include <algorithm>
#include <future>

#include "base/error.h"
#include "live/dpdk/queue.h"
#include "live/huge_pages.h"
#include "live/system.h"

namespace ranpool::live {
namespace {

constexpr std::uint16_t kDescriptors = 1024;
constexpr unsigned kThreadCache = 128;
constexpr unsigned kStrays = 512;

void check(int result, const std::string& what) {
  if (result < 0) throw InputError(fmt::format("DPDK: {}: {}", what, rte_strerror(-result)));
}

template <typename T>
T* check(T* result, const std::string& what) {
  if (result == nullptr) check(-std::max(rte_errno, 1), what);
  return result;
}

// A Buffer is followed by 64 readable bytes.
std::size_t frame_room(const DpdkOptions& options) {
  const std::size_t frame = options.ethernet.mtu + RTE_ETHER_HDR_LEN + RTE_ETHER_CRC_LEN + 64;
  return RTE_PKTMBUF_HEADROOM + RTE_ALIGN_CEIL(frame, 1024);
}

// Only a real device keeps buffers in its rings, and only where frames are filtered can they stray.
unsigned frame_count(const DpdkOptions& options) {
  const unsigned in_rings = options.nodes.empty() ? 0 : 2 * kDescriptors + kStrays;
  return options.queues * (DpdkQueue::kMaxLent + 3 * DpdkQueue::kBurst + in_rings) +
         (options.threads + 1) * 2 * kThreadCache;
}

// On a thread of its own, because DPDK pins the one that starts it. Its own threads stay on that CPU.
void start_eal(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"ranpool", fmt::format("--lcores=0@{}", allowed_cpus().back()),
                                       "--no-shconf", "--no-telemetry", "--log-level=error"});
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const auto start = [&] {
    return rte_eal_init(static_cast<int>(arguments.size()), pointers.data()) < 0 ? -rte_errno : 0;
  };
  check(std::async(std::launch::async, start).get(), "cannot start");
}

rte_mempool* make_pool(const DpdkOptions& options) {
  rte_mempool* pool =
      check(rte_pktmbuf_pool_create("frames", frame_count(options), kThreadCache, 0,
                                    static_cast<std::uint16_t>(frame_room(options)), SOCKET_ID_ANY),
            fmt::format("cannot get {} MiB for frames", dpdk_megabytes(options)));
  const auto touch = [](rte_mempool*, void*, rte_mempool_memhdr* chunk, unsigned) {
    const std::size_t lead = reinterpret_cast<std::uintptr_t>(chunk->addr) % kHugePageBytes;
    populate(
        {static_cast<std::uint8_t*>(chunk->addr) - lead, RTE_ALIGN_CEIL(lead + chunk->len, kHugePageBytes)});
  };
  if (options.prefault) rte_mempool_mem_iter(pool, touch, nullptr);
  return pool;
}

// Where the driver cannot, the queues pass frames to each other.
void try_to_steer(std::uint16_t device, NodeId server, std::uint16_t queue) {
  const auto shard = static_cast<std::uint8_t>(queue);
  const std::array<std::pair<Mac, Mac>, 2> matches = {
      {{Mac::of(server, shard), {{255, 255, 255, 255, 255, 255}}}, {{{3, shard}}, {{255, 255}}}}};
  for (const auto& [address, bits] : matches) {
    rte_flow_item_eth spec{};
    rte_flow_item_eth mask{};
    std::ranges::copy(address.bytes, spec.hdr.dst_addr.addr_bytes);
    std::ranges::copy(bits.bytes, mask.hdr.dst_addr.addr_bytes);
    rte_flow_attr attributes{};
    attributes.ingress = 1;
    const rte_flow_action_queue target{queue};
    const std::array<rte_flow_item, 2> pattern = {{{RTE_FLOW_ITEM_TYPE_ETH, &spec, nullptr, &mask}, {}}};
    const std::array<rte_flow_action, 2> actions = {{{RTE_FLOW_ACTION_TYPE_QUEUE, &target}, {}}};
    rte_flow_error error{};
    rte_flow_create(device, &attributes, pattern.data(), actions.data(), &error);
  }
}

DpdkDevice start_device(const DpdkOptions& options) {
  if (const int found = rte_eth_dev_count_avail(); found != 1) {
    throw InputError(fmt::format("DPDK found {} devices: name one with --vdev or -a", found));
  }
  DpdkDevice device{static_cast<std::uint16_t>(rte_eth_find_next(0)), make_pool(options)};
  const auto queues = static_cast<std::uint16_t>(options.queues);
  rte_eth_dev_info info{};
  check(rte_eth_dev_info_get(device.id, &info), "cannot ask the device");
  const int most = std::min(info.max_rx_queues, info.max_tx_queues);
  // AF_PACKET spreads frames over all the queues that it was made with, read or not.
  if (most < queues || (most > queues && std::string_view(info.driver_name) == "net_af_packet")) {
    throw InputError(fmt::format("DPDK: the node needs {} queues, and the device has {}", queues, most));
  }
  rte_eth_conf config{};
  // Virtual devices state a limit of 1500 whatever their buffers hold.
  const std::uint32_t most_mtu = info.max_rx_pktlen - RTE_ETHER_HDR_LEN - RTE_ETHER_CRC_LEN;
  config.rxmode.mtu = std::min<std::uint32_t>(options.ethernet.mtu, most_mtu);
  check(rte_eth_dev_configure(device.id, queues, queues, &config), "cannot configure the device");
  std::uint16_t receive = kDescriptors;
  std::uint16_t transmit = kDescriptors;
  check(rte_eth_dev_adjust_nb_rx_tx_desc(device.id, &receive, &transmit), "cannot size the queues");
  for (std::uint16_t queue = 0; queue < queues; ++queue) {
    check(rte_eth_rx_queue_setup(device.id, queue, receive, SOCKET_ID_ANY, nullptr, device.pool),
          "cannot set up a receive queue");
    check(rte_eth_tx_queue_setup(device.id, queue, transmit, SOCKET_ID_ANY, nullptr),
          "cannot set up a transmit queue");
    const std::string name = fmt::format("strays-{}", queue);
    device.strays.push_back(
        check(rte_ring_create(name.c_str(), kStrays, SOCKET_ID_ANY, RING_F_SC_DEQ), "cannot make a ring"));
  }
  check(rte_eth_dev_start(device.id), "cannot start the device");
  if (options.nodes.empty()) return device;

  // The addresses are ours and not the device's. One that has no filter cannot be told, and need not be.
  const int promiscuous = rte_eth_promiscuous_enable(device.id);
  if (promiscuous != -ENOTSUP) check(promiscuous, "cannot make the device promiscuous");
  for (std::uint16_t queue = 1; queue < queues; ++queue)
    try_to_steer(device.id, options.nodes.front(), queue);
  return device;
}

}  // namespace

int dpdk_megabytes(const DpdkOptions& options) {
  // Objects do not cross pages where their size allows, which wastes up to a half.
  constexpr std::size_t kOwnUse = 32;
  return static_cast<int>(kOwnUse +
                          (std::size_t{2} * frame_count(options) * (frame_room(options) + 256) >> 20));
}

std::vector<std::unique_ptr<Port>> open_dpdk_ports(const DpdkOptions& options, node::Counters& counters) {
  if (frame_room(options) > UINT16_MAX) throw InputError("fronthaul.mtu is 64,000 at most with DPDK");
  start_eal(options.arguments);
  const DpdkDevice device = start_device(options);
  std::vector<std::unique_ptr<Port>> ports;
  ports.reserve(options.queues);
  for (int queue = 0; queue < options.queues; ++queue)
    ports.push_back(std::make_unique<DpdkQueue>(device, queue, options, counters));
  return ports;
}

}  // namespace ranpool::live
