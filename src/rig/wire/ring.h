#pragma once

#include <atomic>
#include <cstdint>
#include <span>

namespace ranpool::rig {

/// Where a frame lies in the wire's memory. The layout is memif's.
struct Frame {
  std::uint16_t flags = 0;
  std::uint16_t region = 0;
  std::uint32_t length = 0;
  std::uint32_t offset = 0;
  /// The low bits of the wall time at which it was put in the ring. DPDK leaves it alone.
  std::uint32_t stamp = 0;
};

/// A view of a queue of frames between two processes, with one writer and one reader, in memif's layout. Both
/// positions are in the shared memory, so either end can die and start again.
class Ring {
 public:
  /// The writer is the rig, or else DPDK. DPDK writes only into buffers that the reader offers it: then
  /// `head` is a whole ring ahead of what has been read, and `tail` is what has been written.
  enum class Writer : std::uint8_t { kRig, kDpdk };

  static constexpr std::size_t bytes_for(int log2_size) {
    return sizeof(Header) + (sizeof(Frame) << log2_size);
  }

  /// `buffer_bytes` is the size of each buffer that DPDK is offered.
  Ring(std::uint8_t* memory, int log2_size, Writer writer, std::uint32_t buffer_bytes = 0)
      : header_(reinterpret_cast<Header*>(memory)),
        frames_(reinterpret_cast<Frame*>(header_ + 1)),
        size_(static_cast<std::uint16_t>(1 << log2_size)),
        writer_(writer),
        buffer_bytes_(buffer_bytes) {}

  /// Before DPDK connects. Its buffers lie one after another from `first_buffer`.
  void prepare(std::uint32_t first_buffer) {
    header_->cookie = kCookie;
    header_->flags = kNoInterrupts;
    if (writer_ != Writer::kDpdk) return;
    for (std::uint32_t i = 0; i < size_; ++i)
      frames_[i] = {.length = buffer_bytes_, .offset = first_buffer + i * buffer_bytes_};
  }
  /// DPDK zeroes both positions when it connects, so the rig leaves the ring alone until it has.
  void set_connected(bool connected) {
    if (connected && writer_ == Writer::kDpdk) header_->head = size_;
    header_->disconnected = !connected;
  }

  bool is_connected() const { return !header_->disconnected; }

  /// Returns how many there was room for. What nobody is connected to takes them all.
  std::size_t write(std::span<const Frame> frames) {
    if (header_->disconnected.load(std::memory_order_acquire)) return frames.size();
    std::uint16_t head = header_->head.load(std::memory_order_relaxed);
    const auto used = static_cast<std::uint16_t>(head - header_->tail.load(std::memory_order_acquire));
    const std::size_t count = std::min<std::size_t>(frames.size(), size_ - std::min(used, size_));
    for (const Frame& frame : frames.first(count)) at(head++) = frame;
    header_->head.store(head, std::memory_order_release);
    return count;
  }

  /// Returns how many there were.
  std::size_t read(std::span<Frame> out) {
    if (header_->disconnected.load(std::memory_order_acquire)) return 0;
    const bool offers = writer_ == Writer::kDpdk;
    std::atomic<std::uint16_t>& own = offers ? header_->head : header_->tail;
    const std::uint16_t first = own.load(std::memory_order_relaxed);
    const std::uint16_t written = (offers ? header_->tail : header_->head).load(std::memory_order_acquire);
    const auto waiting = static_cast<std::uint16_t>(written - first + (offers ? size_ : 0));
    const std::size_t count = std::min<std::size_t>(out.size(), waiting);
    if (count == 0) return 0;
    for (std::size_t i = 0; i < count; ++i) {
      out[i] = at(first + i);
      if (offers) at(first + i).length = buffer_bytes_;
    }
    own.store(static_cast<std::uint16_t>(first + count), std::memory_order_release);
    return count;
  }

  std::uint16_t head() const { return header_->head.load(std::memory_order_acquire); }
  std::uint16_t tail() const { return header_->tail.load(std::memory_order_acquire); }
  Frame& at(std::size_t position) const { return frames_[position & (size_ - 1U)]; }

 private:
  static constexpr std::uint32_t kCookie = 0x3E31F20;
  static constexpr std::uint16_t kNoInterrupts = 1;

  struct Header {
    alignas(64) std::uint32_t cookie;
    std::uint16_t flags;
    std::atomic<std::uint16_t> head;
    std::atomic<bool> disconnected;  ///< in what memif leaves unused
    alignas(64) std::atomic<std::uint16_t> tail;
  };

  Header* header_;
  Frame* frames_;
  std::uint16_t size_;
  Writer writer_;
  std::uint32_t buffer_bytes_;
};

}  // namespace ranpool::rig
