#pragma once

#include <map>
#include <memory>
#include <vector>

#include "live/address_book.h"
#include "live/system.h"
#include "rig/wire/ring.h"

namespace ranpool::rig {

/// Memory that one thread writes frames into, round and round.
class FrameStore {
 public:
  FrameStore(MutableBytes wire, std::size_t offset, std::size_t size)
      : wire_(wire.data()), begin_(offset), end_(offset + size), next_(offset) {}

  Frame allocate(std::size_t bytes) {
    if (next_ + bytes > end_) next_ = begin_;
    const std::size_t offset = std::exchange(next_, next_ + (bytes + 63) / 64 * 64);
    return {.length = static_cast<std::uint32_t>(bytes), .offset = static_cast<std::uint32_t>(offset)};
  }
  std::uint8_t* data(const Frame& frame) const { return wire_ + frame.offset; }

 private:
  std::uint8_t* wire_;
  std::size_t begin_;
  std::size_t end_;
  std::size_t next_;
};

/// The shared memory by which the processes of `ranpool run` reach the switch without the kernel. To DPDK it
/// is a memif region.
///
/// A sender writes a frame once, and the switch passes on only where it lies. Nobody gives memory back: a
/// sender writes over its oldest frames, several milliseconds later. So a receiver copies a frame before it
/// checks it, and one that comes too late finds a damaged or stray datagram, as if its queue had overflowed.
class Wire {
 public:
  static constexpr const char* kFileName = "ranpool-wire";

  struct Shape {
    std::size_t mtu = 1500;
    /// The servers are attached by DPDK, and the upper nodes too are on the wire. Otherwise only sites are.
    bool dpdk = false;
    int server_queues = 1;
    int switch_threads = 2;
  };
  /// One queue of one process, each way.
  struct Queue {
    NodeId node;  ///< the process's first
    std::size_t to_switch = 0;
    std::size_t from_switch = 0;
    std::size_t store = 0;
  };

  /// Every process lays it out alike. It sets the size of an empty file.
  Wire(const live::AddressBook& book, const Shape& shape, const live::Descriptor& file);

  const Shape& shape() const { return shape_; }
  MutableBytes bytes() const { return mapping_->bytes(); }
  /// Empty if it is not all inside the wire, or too long for a frame.
  Bytes bytes(const Frame& frame) const;
  /// Maps every page now, rather than on the slot path.
  void prefault() const;

  const std::vector<Queue>& queues() const { return queues_; }
  /// The index of the one that takes what is for this shard of this node, if the node is on the wire.
  std::optional<std::size_t> queue_of(NodeId node, int shard) const;
  int log2_ring_size() const { return log2_ring_size_; }
  std::size_t frame_bytes() const { return frame_bytes_; }

  Ring to_switch(const Queue& queue) const;
  Ring from_switch(const Queue& queue) const;
  FrameStore store(const Queue& queue) const { return {bytes(), queue.store, store_bytes_}; }
  FrameStore switch_store(std::size_t thread) const {
    return {bytes(), switch_stores_ + thread * store_bytes_, store_bytes_};
  }

 private:
  Shape shape_;
  std::size_t frame_bytes_;
  int log2_ring_size_ = 0;
  std::size_t store_bytes_ = 0;
  std::size_t switch_stores_ = 0;
  std::vector<Queue> queues_;
  std::array<std::vector<int>, 4> first_queue_;  ///< by kind and number; -1 if it has none
  std::unique_ptr<live::Mapping> mapping_;
};

/// The whole time, given its low bits and a time less than two seconds from it.
inline live::WallNanos time_of(const Frame& frame, live::WallNanos now) {
  return now - static_cast<std::int32_t>(static_cast<std::uint32_t>(now) - frame.stamp);
}

}  // namespace ranpool::rig
