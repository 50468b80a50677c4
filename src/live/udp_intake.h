#pragma once

#include "live/burst.h"
#include "live/receiver.h"

namespace ranpool::live {

/// Receives from one socket into buffers that a node may keep.
class UdpIntake {
 public:
  /// `socket` and `arena` outlive it.
  UdpIntake(const Socket& socket, Arena& arena, int batch);

  /// It leaves the arena alone, so any thread may call it.
  void receive(Burst& burst);
  bool has_more() const { return has_more_; }
  /// Between two calls of `receive`, once the burst no longer has what the first added.
  void restock();

 private:
  void set_buffer(int index, Buffer buffer);
  void unpack(int index, Burst& burst);

  Arena* arena_;
  int batch_;
  /// Only on loopback, where alone they are sent. Elsewhere a few packets could crowd out a whole burst.
  bool opens_bundles_;
  std::array<Buffer, Receiver::kBatch> buffers_;
  /// Each takes the place of a buffer that a node has kept. Without one, the buffer is not lent.
  std::array<Buffer, Receiver::kBatch> spares_;
  Receiver receiver_;
  int packets_ = 0;
  bool has_more_ = false;
};

}  // namespace ranpool::live
