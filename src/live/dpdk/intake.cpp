#include "live/dpdk/intake.h"

#include <rte_ethdev.h>

#include <mutex>

#include "live/dpdk/check.h"

namespace ranpool::live {

DpdkIntake::DpdkIntake(std::uint16_t device, int numa_node, const DpdkOptions& options, bool steers,
                       node::Counters& counters)
    : device_(device),
      nodes_(options.nodes),
      vlan_(options.ethernet.vlan),
      counters_(&counters),
      steers_(steers),
      lanes_(options.queues) {
  for (int queue = 0; queue < options.queues; ++queue) {
    const std::string name = fmt::format("shard-{}-{}", device, queue);
    lanes_[queue].ring =
        check(rte_ring_create(name.c_str(), kRingFrames, numa_node, RING_F_SC_DEQ), "cannot make a ring");
  }
}

DpdkIntake::~DpdkIntake() {
  for (const Lane& lane : lanes_) {
    for (void* frame = nullptr; rte_ring_dequeue(lane.ring, &frame) == 0;)
      rte_pktmbuf_free(static_cast<rte_mbuf*>(frame));
    rte_ring_free(lane.ring);
  }
}

std::optional<int> DpdkIntake::shard_of(rte_mbuf& frame) const {
  if (frame.nb_segs != 1 || frame.data_len < kEthernetHeaderBytes + kVlanTagBytes) return std::nullopt;
  // Some cards take the tag off by themselves. This leaves it in `vlan_tci` too.
  rte_vlan_strip(&frame);
  const auto* header = rte_pktmbuf_mtod(&frame, const rte_ether_hdr*);
  if (rte_be_to_cpu_16(header->ether_type) != kEcpriEtherType) return std::nullopt;
  Mac to;
  std::ranges::copy(header->dst_addr.addr_bytes, to.bytes.begin());
  const auto is_here = [&](NodeId node) { return std::ranges::binary_search(nodes_, node); };
  if (to.shard() >= lanes_.size() || std::ranges::none_of(to.nodes(), is_here)) return std::nullopt;
  const bool tagged = (frame.ol_flags & RTE_MBUF_F_RX_VLAN_STRIPPED) != 0;
  if ((tagged ? frame.vlan_tci & kVlanIdBits : 0) == vlan_) return to.shard();
  counters_->add_shared(node::Counter::other_vlan_frames, 1);
  return std::nullopt;
}

unsigned DpdkIntake::sort(std::uint16_t queue, std::optional<int> keep, std::span<rte_mbuf*, kBurst> frames,
                          bool& has_more) {
  const std::unique_lock lock(lanes_[queue].lock, std::try_to_lock);
  if (!lock) return 0;
  const unsigned count = rte_eth_rx_burst(device_, queue, frames.data(), kBurst);
  has_more |= count == kBurst;
  unsigned kept = 0;
  for (rte_mbuf* frame : frames.first(count)) {
    const std::optional<int> shard = shard_of(*frame);
    if (!shard) {
      rte_pktmbuf_free(frame);
    } else if (shard == keep) {
      frames[kept++] = frame;
    } else {
      if (keep) steers_ = false;
      if (rte_ring_mp_enqueue(lanes_[*shard].ring, frame) == 0) continue;
      counters_->add_shared(node::Counter::queue_overflows, 1);
      rte_pktmbuf_free(frame);
    }
  }
  return kept;
}

unsigned DpdkIntake::receive(std::uint16_t shard, std::span<rte_mbuf*, kBurst> frames, bool& has_more) {
  has_more = false;
  if (steers()) return sort(shard, shard, frames, has_more);
  for (std::size_t queue = 0; queue < lanes_.size(); ++queue)
    sort(static_cast<std::uint16_t>(queue), std::nullopt, frames, has_more);
  unsigned left = 0;
  const unsigned count =
      rte_ring_sc_dequeue_burst(lanes_[shard].ring, reinterpret_cast<void**>(frames.data()), kBurst, &left);
  has_more |= left > 0;
  return count;
}

}  // namespace ranpool::live
