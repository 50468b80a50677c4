#include "live/burst.h"

namespace ranpool::live {
namespace {

constexpr std::size_t kArenaBytes = std::size_t{256} << 20;
constexpr std::size_t kPrefaultBytes = std::size_t{4} << 20;

}  // namespace

Burst::Burst() { datagrams_.reserve(kMaxDatagrams); }

Burst::Burst(bool prefault) : Burst() {
  joiner_.emplace(arena_.emplace(kArenaBytes, prefault ? kPrefaultBytes : 0));
  joined_.reserve(kMaxDatagrams);
}

void Burst::add(Bytes packet, WallNanos arrived, const Buffer* memory) {
  if (datagrams_.size() == kMaxDatagrams) return;
  // A damaged piece goes on to the keyed check, which counts it.
  if (!joiner_ || !is_piece(packet) || !is_sound(packet))
    return datagrams_.push_back({packet, arrived, memory});
  if (Buffer whole = joiner_->add(packet)) {
    const Buffer& kept = joined_.emplace_back(std::move(whole));
    datagrams_.push_back({kept.bytes(), arrived, &kept});
  }
}

}  // namespace ranpool::live
