#pragma once

#include <sys/socket.h>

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

  /// Every index needs one before the first `receive`.
  void set_buffer(int index, std::uint8_t* buffer) { vectors_[index] = {buffer, kBufferBytes}; }
  /// Returns how many packets there were, without waiting.
  int receive();

  Bytes packet(int index) const {
    return {static_cast<const std::uint8_t*>(vectors_[index].iov_base), headers_[index].msg_len};
  }
  /// When the kernel got it.
  WallNanos arrival(int index) const;

 private:
  struct alignas(cmsghdr) Control {
    std::array<char, CMSG_SPACE(sizeof(timespec))> bytes;
  };

  int socket_;
  int count_ = kBatch;
  std::array<mmsghdr, kBatch> headers_{};
  std::array<iovec, kBatch> vectors_{};
  std::array<Control, kBatch> controls_{};
};

}  // namespace ranpool::live
