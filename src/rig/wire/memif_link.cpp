#include "rig/wire/memif_link.h"

#include <unistd.h>

#include "base/prefetch.h"
#include "base/stream_copy.h"
#include "live/huge_pages.h"

namespace ranpool::rig {
namespace {

using live::kHugePageBytes;

// So much of the next frame is on its way while one is copied.
constexpr std::size_t kHeadStartBytes = 1024;
constexpr std::size_t kEnvelopeLines = 128 - sizeof(Segments::Lap);
// A heartbeat of another queue waits while these are copied.
constexpr std::size_t kMostTaken = 8;

std::size_t size_of(const live::Descriptor& file) {
  return static_cast<std::size_t>(std::max<off_t>(lseek(file.number(), 0, SEEK_END), 0));
}

// Only where the server has: DPDK is given more memory than it uses.
void populate_data(const live::Descriptor& file, MutableBytes memory) {
  for (off_t end = 0, start = 0; (start = lseek(file.number(), end, SEEK_DATA)) >= 0;) {
    end = lseek(file.number(), start, SEEK_HOLE);
    if (end <= start) return;
    live::populate(memory.subspan(start, end - start));
  }
}

}  // namespace

MemifLink::MemifLink(const MemifLayout& layout, int queues, const live::Descriptor& rings,
                     const live::Descriptor& mbufs, bool prefault)
    : rings_(std::make_unique<live::Mapping>(size_of(rings), rings)), mbuf_bytes_(size_of(mbufs)) {
  {
    const std::size_t bytes = (mbuf_bytes_ + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
    const live::AlignedGap gap(bytes);
    mbufs_ = std::make_unique<live::Mapping>(bytes, mbufs);
  }
  if (prefault) {
    live::populate(rings_->bytes());
    populate_data(mbufs, mbufs_->bytes());
  }
  const auto ring_at = [&](std::uint32_t offset) {
    return Ring(&rings_->bytes()[offset], static_cast<int>(layout.log2_ring_size));
  };
  for (const MemifLayout::Rings& offsets : std::span(layout.offsets).first(queues)) {
    queues_.push_back({ring_at(offsets.from_server), ring_at(offsets.to_server)});
    queues_.back().from_server.mask_interrupts();
  }
}

MutableBytes MemifLink::buffer(const Frame& frame) const {
  const MutableBytes all = mbufs_->bytes().first(mbuf_bytes_);
  return std::size_t{frame.offset} + frame.length <= all.size() ? all.subspan(frame.offset, frame.length)
                                                                : MutableBytes();
}

std::size_t MemifLink::take(int queue, FrameStore& store, std::size_t longest, std::span<Frame> out) {
  Ring& ring = queues_[queue].from_server;
  const std::size_t count = std::min({out.size(), ring.ahead(), kMostTaken});
  if (count == 0) return 0;
  const std::uint16_t first = ring.tail();
  for (std::size_t at = 0; at < count; ++at) {
    const Bytes frame = buffer(ring.at(first + at));
    prefetch(frame.first(std::min(frame.size(), kHeadStartBytes)));
  }
  for (std::size_t at = 0; at < count; ++at) {
    Bytes frame = buffer(ring.at(first + at));
    if (frame.size() > longest) frame = {};
    std::uint8_t* copy = store.data(out[at] = store.allocate(frame.size()));
    // The switch reads the envelope next.
    const std::size_t head = std::min(frame.size(), kEnvelopeLines);
    copy_bytes(frame.first(head), copy);
    stream_bytes(frame.subspan(head), copy + head);
  }
  finish_streaming();
  // The driver may now use those mbufs again.
  ring.move_tail(count);
  return count;
}

std::size_t MemifLink::give(int queue, const Wire& wire, std::span<const Frame> frames) {
  Ring& ring = queues_[queue].to_server;
  const std::size_t count = std::min(frames.size(), ring.ahead());
  for (std::size_t at = 0; at < count; ++at) {
    if (at + 1 < count) {
      const Bytes next = wire.bytes(frames[at + 1]);
      prefetch(next.first(std::min(next.size(), kHeadStartBytes)));
    }
    Frame& offered = ring.at(ring.tail() + at);
    const MutableBytes room = buffer(offered);
    Bytes frame = wire.bytes(frames[at]);
    if (frame.size() > room.size()) frame = {};
    stream_bytes(frame, room.data());
    offered.length = static_cast<std::uint32_t>(frame.size());
  }
  finish_streaming();
  ring.move_tail(count);
  return count;
}

}  // namespace ranpool::rig
