#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "live/socket.h"

namespace ranpool::live {

/// Receives packets in batches, into the caller's buffers.
class Receiver {
 public:
  static constexpr int kBatch = 32;
  /// Room for any packet. The odd lines keep back-to-back buffers out of each other's cache sets.
  static constexpr std::size_t kBufferBytes = 65'536 + 5 * 64;

  explicit Receiver(const Socket& socket);
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;

  /// Every index that `receive` may fill needs one.
  void set_buffer(int index, std::uint8_t* buffer, std::size_t bytes = kBufferBytes) {
    vectors_[index][0] = {buffer, bytes};
  }
  /// Where the rest of a packet goes that is longer than its buffer.
  void set_overflow(int index, MutableBytes memory) { vectors_[index][1] = {memory.data(), memory.size()}; }
  /// Returns how many packets there were, without waiting.
  int receive(int most = kBatch);

  std::size_t size(int index) const { return headers_[index].msg_len; }
  /// As much of it as its buffer holds.
  Bytes packet(int index) const {
    const iovec& buffer = vectors_[index][0];
    return {static_cast<const std::uint8_t*>(buffer.iov_base), std::min(size(index), buffer.iov_len)};
  }
  /// If the packet is a train, the size of each segment but the last. Otherwise its own size.
  std::size_t segment_bytes(int index) const;
  /// When the kernel got it.
  WallNanos arrival(int index) const;

 private:
  struct alignas(cmsghdr) Control {
    std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> bytes;
  };

  int socket_;
  WallNanos received_at_ = 0;
  int count_ = kBatch;
  std::array<mmsghdr, kBatch> headers_{};
  std::array<std::array<iovec, 2>, kBatch> vectors_{};
  std::array<Control, kBatch> controls_{};
};

}  // namespace ranpool::live
