#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/time.h"

namespace ranpool::server {

/// Paces work that can wait: repair, and the relay of a backlog. It gets a small
/// part of each slot, and less while the cores are wanted, so that it ends without making any slot late.
class Allowance {
 public:
  /// Beyond its bytes, an old block costs a server as much as this many do, since its memory is cold.
  static constexpr std::int64_t kCostOfABlock = 1500;

  explicit Allowance(std::int64_t bytes_per_slot) : bytes_per_slot_(bytes_per_slot) {}

  /// A large block is paid off over the following slots.
  void refill(Nanos now, bool has_spare_time) {
    const Nanos elapsed = std::min(now - std::exchange(refilled_, now), kSlotTime);
    const std::int64_t rate =
        std::max<std::int64_t>(has_spare_time ? bytes_per_slot_ : bytes_per_slot_ / 8, 8);
    left_ = std::min(left_ + rate * elapsed / kSlotTime, rate);
  }
  bool has_room() const { return left_ > 0; }
  void spend_on_block(std::size_t bytes) { left_ -= static_cast<std::int64_t>(bytes) + kCostOfABlock; }

 private:
  std::int64_t bytes_per_slot_;
  std::int64_t left_ = 0;
  Nanos refilled_ = kLongAgo;
};

}  // namespace ranpool::server
