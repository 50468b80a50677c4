#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

namespace ranpool::rig {

/// Where a frame lies in the wire's memory. The layout is memif's.
struct Frame {
  std::uint16_t flags = 0;
  std::uint16_t lap = 0;  ///< of its segment when it was written. In DPDK's rings this is the region
  std::uint32_t length = 0;
  std::uint32_t offset = 0;
  /// The low bits of the wall time at which it was put in the ring. DPDK leaves it alone.
  std::uint32_t stamp = 0;
};

/// A view of a queue of frames between two processes, with one writer and one reader, in memif's layout. Both
/// positions are in the shared memory, so either end can die and start again.
class Ring {
 public:
  static constexpr std::size_t bytes_for(int log2_size) {
    return sizeof(Header) + (sizeof(Frame) << log2_size);
  }

  Ring(std::uint8_t* memory, int log2_size)
      : header_(reinterpret_cast<Header*>(memory)),
        frames_(reinterpret_cast<Frame*>(header_ + 1)),
        size_(static_cast<std::uint16_t>(1 << log2_size)) {}

  /// Returns how many there was room for.
  std::size_t write(std::span<const Frame> frames) {
    std::uint16_t head = header_->head.load(std::memory_order_relaxed);
    const auto used = static_cast<std::uint16_t>(head - tail());
    const std::size_t count = std::min<std::size_t>(frames.size(), size_ - std::min(used, size_));
    for (const Frame& frame : frames.first(count)) at(head++) = frame;
    header_->head.store(head, std::memory_order_release);
    return count;
  }

  /// Returns how many there were.
  std::size_t read(std::span<Frame> out) {
    const std::size_t count = std::min(out.size(), ahead());
    if (count == 0) return 0;
    for (std::size_t i = 0; i < count; ++i) out[i] = at(tail() + i);
    move_tail(count);
    return count;
  }

  // For a reader that works on them in the ring, from `tail` on.
  std::size_t ahead() const {
    return static_cast<std::uint16_t>(header_->head.load(std::memory_order_acquire) - tail());
  }
  void move_tail(std::size_t count) {
    header_->tail.store(static_cast<std::uint16_t>(tail() + count), std::memory_order_release);
  }
  /// Tells DPDK that the reader polls.
  void mask_interrupts() { header_->flags = kNoInterrupts; }

  std::uint16_t tail() const { return header_->tail.load(std::memory_order_acquire); }
  Frame& at(std::size_t position) const { return frames_[position & (size_ - 1U)]; }

 private:
  static constexpr std::uint16_t kNoInterrupts = 1;

  struct Header {
    alignas(64) std::uint32_t cookie;
    std::uint16_t flags;
    std::atomic<std::uint16_t> head;
    alignas(64) std::atomic<std::uint16_t> tail;
  };

  Header* header_;
  Frame* frames_;
  std::uint16_t size_;
};

}  // namespace ranpool::rig
