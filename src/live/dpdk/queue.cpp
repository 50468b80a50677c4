#include "live/dpdk/queue.h"

#include <rte_ethdev.h>

#include <algorithm>

#include "live/system.h"

namespace ranpool::live {
namespace {

// DPDK keeps freed buffers in a cache only for the threads that it knows.
void introduce_thread() {
  if (rte_lcore_id() != LCORE_ID_ANY || rte_thread_register() != 0) return;
  // A later life's thread takes over its number, and so the frames in its cache.
  thread_local const std::shared_ptr<void> leaver(nullptr, [](void*) { rte_thread_unregister(); });
}

// An mbuf's buffer follows its header, and starts with headroom that the driver leaves alone.
static_assert(RTE_PKTMBUF_HEADROOM >= Buffer::kHeaderBytes);
void free_frame(void* buffer, void* frames_held) {
  --*static_cast<int*>(frames_held);
  rte_pktmbuf_free(static_cast<rte_mbuf*>(buffer) - 1);
}

bool is_ecpri(const rte_mbuf& frame) {
  return frame.nb_segs == 1 && frame.data_len >= kEthernetHeaderBytes &&
         rte_be_to_cpu_16(rte_pktmbuf_mtod(&frame, const rte_ether_hdr*)->ether_type) == kEcpriEtherType;
}

}  // namespace

DpdkQueue::DpdkQueue(DpdkDevice device, int queue, const DpdkOptions& options, node::Counters& counters)
    : EthernetPort(options.ethernet, queue),
      device_(std::move(device)),
      queue_(static_cast<std::uint16_t>(queue)),
      nap_(options.nap),
      counters_(&counters),
      burst_(options.prefault) {
  received_.reserve(kBurst);
}

void DpdkQueue::take(rte_mbuf* frame, WallNanos now) {
  const Buffer& memory =
      received_.emplace_back(Buffer::over(frame->buf_addr, frame->buf_len, free_frame, &frames_held_));
  const Bytes bytes(rte_pktmbuf_mtod(frame, const std::uint8_t*), frame->data_len);
  burst_.add(bytes.subspan(kEthernetHeaderBytes), now, ++frames_held_ <= kMaxLent ? &memory : nullptr);
}

std::span<const Received> DpdkQueue::receive() {
  introduce_thread();
  burst_.clear();
  received_.clear();
  std::array<rte_mbuf*, kBurst> frames;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  unsigned count = 0;
  if (device_.intake) {
    count = device_.intake->receive(queue_, frames, has_more_);
  } else {
    count = rte_eth_rx_burst(device_.id, queue_, frames.data(), kBurst);
    has_more_ = count == kBurst;
  }
  if (count == 0) return {};

  const WallNanos now = wall_now();
  for (rte_mbuf* frame : std::span(frames).first(count))
    is_ecpri(*frame) ? take(frame, now) : rte_pktmbuf_free(frame);
  return burst_.datagrams();
}

void DpdkQueue::add_frame(Bytes headers, Bytes rest) {
  introduce_thread();
  if (unsent_count_ == kBurst) flush();
  rte_mbuf* frame = rte_pktmbuf_alloc(device_.pool);
  if (frame == nullptr) return counters_->add_unsent(1, ENOBUFS);
  unsent_[unsent_count_++] = frame;
  const auto bytes = static_cast<std::uint16_t>(headers.size() + rest.size());
  WireWriter out(reinterpret_cast<std::uint8_t*>(rte_pktmbuf_append(frame, bytes)));
  out.put_bytes(headers);
  out.put_bytes(rest);
}

void DpdkQueue::flush() {
  const std::uint16_t count = std::exchange(unsent_count_, 0);
  if (count == 0) return;
  const std::uint16_t sent = rte_eth_tx_burst(device_.id, queue_, unsent_.data(), count);
  if (sent == count) return;
  counters_->add_unsent(count - sent, ENOBUFS);
  rte_pktmbuf_free_bulk(&unsent_[sent], count - sent);
}

void DpdkQueue::wait(WallNanos limit) { sleep_for(std::min(limit, nap_)); }

void DpdkQueue::discard() {
  // Bounded, in case senders keep up with us.
  for (int left = UINT16_MAX / kBurst; left > 0; --left) {
    receive();
    if (!has_more_) return;
  }
}

}  // namespace ranpool::live
