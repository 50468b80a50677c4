#pragma once

#include <array>
#include <memory>
#include <vector>

#include "rig/wire/wire.h"

namespace ranpool::rig {

/// What the memif driver of one life of a server has shared, beside two files: its rings, and its mbufs.
struct MemifLayout {
  static constexpr std::size_t kMostQueues = 255;
  struct Rings {
    std::uint32_t from_server = 0;
    std::uint32_t to_server = 0;
  };

  std::uint32_t server = 0;
  std::uint32_t log2_ring_size = 0;
  std::array<Rings, kMostQueues> offsets{};
};

/// The switch as a server's network card. The driver copies nothing: it offers mbufs and names those to send,
/// and the switch moves the bytes, as DMA would. All positions are in the shared memory, so the switch can
/// die and start again.
class MemifLink {
 public:
  MemifLink(const MemifLayout& layout, int queues, const live::Descriptor& rings,
            const live::Descriptor& mbufs, bool prefault);

  /// Copies what the server has sent into `store`, and returns how many frames that were. One thread calls it
  /// for each queue.
  std::size_t take(int queue, FrameStore& store, std::size_t longest, std::span<Frame> out);
  /// Copies frames of the wire into mbufs, and returns how many there was room for. One thread at a time
  /// calls it for each queue.
  std::size_t give(int queue, const Wire& wire, std::span<const Frame> frames);

 private:
  struct Queue {
    Ring from_server;
    Ring to_server;
  };

  /// Empty unless it is all inside the mbufs' file.
  MutableBytes buffer(const Frame& frame) const;

  std::unique_ptr<live::Mapping> rings_;
  std::unique_ptr<live::Mapping> mbufs_;  ///< in whole huge pages
  std::size_t mbuf_bytes_;
  std::vector<Queue> queues_;
};

}  // namespace ranpool::rig
