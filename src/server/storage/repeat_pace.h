#pragma once

#include <algorithm>

#include "protocol/settings.h"

namespace ranpool::server {

/// How many bytes of blocks one shard may send again to one upper node. All servers together keep within half
/// of that node's port. The port may be slower than stated, so the pace also falls while repeats get no
/// receipt.
class RepeatPace {
 public:
  /// A repeat whose receipt takes longer was lost, or has met a long queue.
  static constexpr Nanos kRound = millis(4);

  /// `most` is for a slot, whatever the port.
  RepeatPace(const protocol::Settings& settings, std::int64_t most)
      : most_(std::clamp<std::int64_t>(static_cast<std::int64_t>(settings.port_gbps / 8 * kSlotTime / 2) /
                                           settings.servers / settings.shards,
                                       kSlowest, std::max(most, kSlowest))),
        per_slot_(most_) {}

  /// Once a slot.
  void refill(Nanos now) {
    left_ = std::min(left_ + per_slot_, per_slot_);
    if (now < round_ends_) return;
    round_ends_ = now + kRound;
    // A link that loses a packet now and then is not full.
    if (3 * lost_ > received_) {
      per_slot_ = std::max(per_slot_ / 2, most_ / kSlowest);
    } else if (received_ > 0) {
      per_slot_ = std::min(per_slot_ + most_ / kSlowest, most_);
    }
    lost_ = received_ = 0;
  }
  bool has_room() const { return left_ > 0; }
  /// In bytes a slot.
  std::size_t slowest() const { return static_cast<std::size_t>(most_ / kSlowest); }
  /// A packet that is larger than a slot's share is paid off over the following slots.
  void spend(std::size_t bytes) { left_ -= static_cast<std::int64_t>(bytes); }
  void on_receipt() { ++received_; }
  void on_loss() { ++lost_; }

 private:
  /// It never falls by more than this factor.
  static constexpr std::int64_t kSlowest = 32;

  std::int64_t most_;
  std::int64_t per_slot_;
  std::int64_t left_ = 0;
  std::int64_t received_ = 0;
  std::int64_t lost_ = 0;
  Nanos round_ends_ = kLongAgo;
};

}  // namespace ranpool::server
