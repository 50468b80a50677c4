#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "base/time.h"

namespace ranpool::node {

/// Says when cores are to read a shard's queue beside its rounds, and who has what they read.
///
/// A *reader* has room for one burst. Any core may take the next one, receive a burst into it and verify
/// that. The shard's rounds hand the bursts in, so its state still has one writer. Readers work only while
/// the shard is *flooded*, since samples are otherwise best decoded in the cache that they came to.
/// Nobody waits for a reader whose core stalls: its burst comes late, as if the network had held it up.
class Readers {
 public:
  static constexpr int kCount = 8;
  /// Between the starts of two reads.
  static constexpr Nanos kInterval = micros(10);

  // For any core.
  /// From when `claim` would succeed.
  Nanos due() const {
    const Nanos next = next_.load(std::memory_order_relaxed);
    return next == kNever || idle_ == 0 ? kNever : next;
  }
  /// The core then has that reader until `finish`.
  std::optional<int> claim(Nanos now) {
    Nanos next = due();
    if (now < next || !next_.compare_exchange_strong(next, now + kInterval)) return std::nullopt;
    for (unsigned idle = idle_; idle != 0;) {
      const int reader = std::countr_zero(idle);
      if (!idle_.compare_exchange_weak(idle, idle & ~bit(reader))) continue;
      claimed_at_[reader] = now;
      return reader;
    }
    return std::nullopt;
  }
  void finish(int reader) { finished_ |= bit(reader); }

  // For the core that has the shard's round.
  bool has_finished(int reader) const { return (finished_ & bit(reader)) != 0; }
  /// Of those that have finished, the one that began first. The round has it until `release`.
  std::optional<int> oldest() const {
    std::optional<int> found;
    for (unsigned left = finished_; left != 0; left &= left - 1) {
      const int reader = std::countr_zero(left);
      if (!found || claimed_at_[reader] < claimed_at_[*found]) found = reader;
    }
    return found;
  }
  void release(int reader) {
    finished_ &= ~bit(reader);
    idle_ |= bit(reader);
  }
  /// Once a round: all that it handed in took `spent` to receive, verify and hand in, on whichever cores.
  void note_round(Nanos started, Nanos spent) {
    const Nanos elapsed = started - std::max(last_round_, started - kSlotTime);
    last_round_ = started;
    excess_ = std::clamp<Nanos>(excess_ + spent - elapsed / kFloodShare, 0, kMostExcess);
    const bool is_flooded = excess_ > kFloodExcess;
    if (is_flooded == (next_.load(std::memory_order_relaxed) == kNever))
      next_ = is_flooded ? started : kNever;
  }

 private:
  // A shard is flooded once its datagrams have taken this much more than a third of a core.
  static constexpr Nanos kFloodShare = 3;
  static constexpr Nanos kFloodExcess = micros(20);
  static constexpr Nanos kMostExcess = micros(60);

  static constexpr unsigned bit(int reader) { return 1U << reader; }

  // Idle cores poll this line, which only a flood writes.
  alignas(64) std::atomic<Nanos> next_ = kNever;
  std::atomic<unsigned> idle_ = bit(kCount) - 1;
  std::atomic<unsigned> finished_ = 0;
  std::array<Nanos, kCount> claimed_at_{};
  alignas(64) Nanos last_round_ = kLongAgo;
  Nanos excess_ = 0;
};

}  // namespace ranpool::node
