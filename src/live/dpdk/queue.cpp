#include "live/dpdk/queue.h"

#include <rte_ethdev.h>

#include <algorithm>
#include <mutex>

#include "base/prefetch.h"
#include "base/stream_copy.h"
#include "live/system.h"

namespace ranpool::live {
namespace {

// Enough for the headers of most datagrams.
constexpr std::size_t kHeadBytes = 256;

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

DpdkQueue::~DpdkQueue() { rte_pktmbuf_free(spare_); }

bool DpdkQueue::take(std::vector<Buffer>& frames, Burst& burst, bool lends) {
  introduce_thread();
  std::array<rte_mbuf*, kBurst> taken;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  unsigned count = 0;
  bool has_more = false;
  if (const std::unique_lock lock(receiving_, std::try_to_lock); !lock) {
    has_more = true;
  } else if (device_.intake) {
    count = device_.intake->receive(queue_, taken, has_more);
  } else {
    count = rte_eth_rx_burst(device_.id, queue_, taken.data(), kBurst);
    has_more = count == kBurst;
  }
  if (count == 0) return has_more;

  // The card has left them in no cache of this core. The last line has the tag.
  for (const rte_mbuf* frame : std::span(taken).first(count)) {
    prefetch_to_write(frame, sizeof *frame + Buffer::kHeaderBytes);
    prefetch(reinterpret_cast<const std::uint8_t*>(frame + 1) + RTE_PKTMBUF_HEADROOM,
             std::min<std::size_t>(frame->data_len, kHeadBytes));
  }
  for (const rte_mbuf* frame : std::span(taken).first(count))
    __builtin_prefetch(rte_pktmbuf_mtod_offset(frame, const std::uint8_t*, frame->data_len - 1));
  const WallNanos now = wall_now();
  for (rte_mbuf* frame : std::span(taken).first(count)) {
    if (!is_ecpri(*frame)) {
      rte_pktmbuf_free(frame);
      continue;
    }
    const Buffer& memory =
        frames.emplace_back(Buffer::over(frame->buf_addr, frame->buf_len, free_frame, &frames_held_));
    const Bytes bytes(rte_pktmbuf_mtod(frame, const std::uint8_t*), frame->data_len);
    burst.add(bytes.subspan(kEthernetHeaderBytes), now, lends ? &memory : nullptr);
  }
  return has_more;
}

// Frames are counted only here, so that readers never write the count.
void DpdkQueue::let_go(std::vector<Buffer>& frames) {
  if (frames.empty()) return;
  introduce_thread();
  frames_held_ += static_cast<int>(frames.size());
  frames.clear();
}

std::span<const Received> DpdkQueue::receive() {
  burst_.clear();
  let_go(received_);
  has_more_ = take(received_, burst_, can_lend());
  return burst_.datagrams();
}

class DpdkQueue::Reader final : public PortReader {
 public:
  explicit Reader(DpdkQueue& queue) : queue_(&queue) {
    received_.reserve(kBurst);
    queue.frames_held_ += kBurst;
  }
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  ~Reader() override {
    queue_->let_go(received_);
    queue_->frames_held_ -= kBurst;
  }

  std::span<const Received> receive() override {
    has_more_ = queue_->take(received_, burst_, true);
    return burst_.datagrams();
  }
  bool has_more() const override { return has_more_; }
  bool lends() const override { return queue_->can_lend(); }
  std::span<const Received> join(const Received& piece) override { return queue_->burst_.join(piece); }
  void restock() override {
    burst_.clear();
    queue_->let_go(received_);
  }

 private:
  DpdkQueue* queue_;
  std::vector<Buffer> received_;
  Burst burst_;
  bool has_more_ = false;
};

std::unique_ptr<PortReader> DpdkQueue::make_reader() { return std::make_unique<Reader>(*this); }

// The card has read an mbuf since this core last wrote it, so each line that is written through the cache
// must first be fetched. Only the first few are, and they are asked for a frame ahead.
rte_mbuf* DpdkQueue::take_spare() {
  rte_mbuf* frame = spare_ != nullptr ? spare_ : rte_pktmbuf_alloc(device_.pool);
  spare_ = rte_pktmbuf_alloc(device_.pool);
  if (spare_ != nullptr) prefetch_to_write(rte_pktmbuf_mtod(spare_, void*), kHeadBytes);
  return frame;
}

void DpdkQueue::add_frame(Bytes headers, Bytes rest) {
  introduce_thread();
  if (unsent_count_ == kBurst) flush();
  rte_mbuf* frame = take_spare();
  if (frame == nullptr) return counters_->add_unsent(1, ENOBUFS);
  unsent_[unsent_count_++] = frame;
  const auto bytes = static_cast<std::uint16_t>(headers.size() + rest.size());
  auto* out = reinterpret_cast<std::uint8_t*>(rte_pktmbuf_append(frame, bytes));
  prefetch_to_write(out + bytes - 1, 1);
  copy_bytes(headers, out);
  stream_bytes(rest, out + headers.size());
}

void DpdkQueue::flush() {
  const std::uint16_t count = std::exchange(unsent_count_, 0);
  if (count == 0) return;
  finish_streaming();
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
