#pragma once

#include "live/burst.h"
#include "live/receiver.h"
#include "live/sender.h"

namespace ranpool::live {

/// A port on the kernel's UDP, which needs no privilege.
class UdpPort final : public Port {
 public:
  /// The arguments outlive it. With `prefault` its memory is touched now.
  UdpPort(const Socket& socket, const Routes& routes, node::Counters& counters, bool prefault);

  std::span<const Received> receive() override;
  bool has_more() const override { return packets_ == Receiver::kBatch; }
  void send(const node::Envelope& envelope, Bytes datagram) override;
  void flush() override { sender_.flush(); }
  void wait(WallNanos limit) override { socket_->wait(limit); }
  void discard() override { socket_->discard(); }

 private:
  void set_buffer(int index, Buffer buffer);
  MutableBytes overflow(int index) const;
  void unpack(int index);

  const Socket* socket_;
  const Routes* routes_;
  std::size_t buffer_bytes_;
  Arena arena_;
  Mapping overflow_;
  std::array<Buffer, Receiver::kBatch> buffers_;
  /// Each takes the place of a buffer that a node has kept. Without one, the buffer is not lent.
  std::array<Buffer, Receiver::kBatch> spares_;
  Receiver receiver_;
  int packets_ = 0;
  Burst burst_;
  Sender sender_;
};

}  // namespace ranpool::live
