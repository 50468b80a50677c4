#include "rig/switch/packet_store.h"

#include <algorithm>

namespace ranpool::rig {
namespace {
constexpr int kBuffers = 4096;
constexpr int kPrefaulted = 256;
}  // namespace

PacketStore::PacketStore(bool prefault)
    : memory_(kBuffers * live::Receiver::kBufferBytes, false), references_(kBuffers) {
  for (Index index = kBuffers; index-- > 0;) free_.push_back(index);
  if (prefault) std::fill(data(0), data(kPrefaulted), 0);
}

PacketStore::Index PacketStore::take() {
  const Index index = free_.back();
  free_.pop_back();
  references_[index] = 1;
  return index;
}

}  // namespace ranpool::rig
