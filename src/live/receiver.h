#pragma once

#include <sys/socket.h>

#include <array>

#include "live/socket.h"
#include "live/trains.h"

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
  void set_buffer(int index, std::uint8_t* buffer) { vectors_[index] = {buffer, kBufferBytes}; }
  /// Returns how many packets there were, without waiting.
  int receive(int most = kBatch);

  std::size_t size(int index) const { return headers_[index].msg_len; }
  /// Calls `visit(Bytes)` for the packet, or for each of a train. Once only, since it takes padding off in
  /// place.
  template <typename Visit>
  void unpack(int index, Visit visit) {
    for_each_packet({static_cast<std::uint8_t*>(vectors_[index].iov_base), size(index)}, segment_bytes(index),
                    visit);
  }
  /// When the kernel got it.
  WallNanos arrival(int index) const;

 private:
  struct alignas(cmsghdr) Control {
    std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> bytes;
  };

  /// If the packet is a train, the size of each segment but the last. Otherwise its own size.
  std::size_t segment_bytes(int index) const;

  int socket_;
  WallNanos received_at_ = 0;
  int count_ = kBatch;
  std::array<mmsghdr, kBatch> headers_{};
  std::array<iovec, kBatch> vectors_{};
  std::array<Control, kBatch> controls_{};
};

}  // namespace ranpool::live
