#pragma once

#include "live/burst.h"
#include "live/receiver.h"

namespace ranpool::live {

/// Receives from one socket into buffers that a node may keep.
class UdpIntake {
 public:
  /// Each buffer holds `buffer_bytes`; a longer packet is not lent. `socket` and `arena` outlive it.
  UdpIntake(const Socket& socket, Arena& arena, std::size_t buffer_bytes, bool prefault,
            int batch = Receiver::kBatch);

  /// It leaves the arena alone, so any thread may call it.
  void receive(Burst& burst);
  bool has_more() const { return has_more_; }
  /// Between two calls of `receive`, once the burst no longer has what the first added.
  void restock();

 private:
  void set_buffer(int index, Buffer buffer);
  MutableBytes overflow(int index) const;
  void unpack(int index, Burst& burst);

  Arena* arena_;
  std::size_t buffer_bytes_;
  int batch_;
  Mapping overflow_;
  std::array<Buffer, Receiver::kBatch> buffers_;
  /// Each takes the place of a buffer that a node has kept. Without one, the buffer is not lent.
  std::array<Buffer, Receiver::kBatch> spares_;
  Receiver receiver_;
  int packets_ = 0;
  bool has_more_ = false;
};

}  // namespace ranpool::live
