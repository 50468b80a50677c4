#pragma once

#include <vector>

#include "live/receiver.h"

namespace ranpool::rig {

/// Receive buffers that stay in use for as long as the switch holds a datagram in them, so that nothing is
/// copied. The one freed last is used first, while it is still in the cache.
class PacketStore {
 public:
  using Index = int;

  /// Only the pages that packets reach are ever touched, but for the first few buffers with `prefault`.
  explicit PacketStore(bool prefault);

  /// Whether few enough are left that datagrams should be held as copies.
  bool is_short() const { return free_.size() < kReserve; }
  /// With one reference. There is always one, if no reference is added while `is_short`.
  Index take();
  std::uint8_t* data(Index index) const { return &memory_.bytes()[index * live::Receiver::kBufferBytes]; }
  void retain(Index index) { ++references_[index]; }
  void release(Index index) {
    if (--references_[index] == 0) free_.push_back(index);
  }

 private:
  static constexpr std::size_t kReserve = 2 * live::Receiver::kBatch;

  live::Mapping memory_;
  std::vector<int> references_;
  std::vector<Index> free_;
};

}  // namespace ranpool::rig
