#pragma once

#include "live/burst.h"
#include "live/receiver.h"

namespace ranpool::live {

/// Receives from one socket into buffers that a node may keep.
class UdpIntake {
 public:
  /// Each buffer holds `buffer_bytes`; a longer packet is not lent. `socket` and `arena` outlive it.
  UdpIntake(const Socket& socket, Arena& arena, std::size_t buffer_bytes, bool prefault);

  /// `burst` no longer has what the last call added.
  void receive(Burst& burst);
  bool has_more() const { return packets_ == Receiver::kBatch; }

 private:
  void set_buffer(int index, Buffer buffer);
  MutableBytes overflow(int index) const;
  void unpack(int index, Burst& burst);

  Arena* arena_;
  std::size_t buffer_bytes_;
  Mapping overflow_;
  std::array<Buffer, Receiver::kBatch> buffers_;
  /// Each takes the place of a buffer that a node has kept. Without one, the buffer is not lent.
  std::array<Buffer, Receiver::kBatch> spares_;
  Receiver receiver_;
  int packets_ = 0;
};

}  // namespace ranpool::live
