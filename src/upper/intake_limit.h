#pragma once

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>
#include <utility>

#include "protocol/limit_messages.h"

namespace ranpool::upper {

/// Bounds the uplink of an endpoint's sites by what its thread can take, which only the application's speed
/// decides. While datagrams queue, the thread is full, so what it delivers is all that it can. The sites
/// share a little less than that, and those that send the least keep all of theirs.
class IntakeLimit {
 public:
  /// A datagram was read this long after it had come.
  void on_datagram(Nanos wait) { least_wait_ = std::min(least_wait_, wait); }
  /// Returns whether a round ends. A stall is one tick, so it alone is no standing queue.
  bool tick() { return ++ticks_ % kRoundTicks == 0; }
  /// With the blocks that each site has had delivered in it, which it sorts. `paced` is
  /// DeliveryPace::capacity.
  void end_round(Nanos now, std::span<std::int64_t> blocks, std::optional<double> paced = {}) {
    const auto slots =
        std::max<double>(static_cast<double>(now - std::exchange(began_, now)) / kSlotTime, kRoundTicks);
    const Nanos wait = std::exchange(least_wait_, kNever);
    const bool is_full = wait != kNever && wait > kSlotTime;
    const double taken = is_full ? static_cast<double>(std::reduce(blocks.begin(), blocks.end())) / slots : 0;
    if (const double before = std::exchange(taken_, taken); paced || (before > 0 && taken > 0)) {
      // A stall may have spoilt one of the two.
      budget_ = kDrainShare * paced.value_or(std::max(before, taken));
      is_paced_ = paced.has_value();
      calm_ = 0;
    } else if (calm_ < kCalmRounds) {
      budget_ *= 1 + kRegain * ++calm_;
    }
    if (calm_ == kCalmRounds || blocks.empty()) return;
    // A round has too few paced blocks to show which sites send the least.
    part_ =
        is_paced_ ? budget_ / static_cast<double>(blocks.size()) : fair_part(budget_ * slots, blocks) / slots;
  }

  /// For each site, if there is a limit.
  std::optional<protocol::Intake> intake() const {
    if (calm_ == kCalmRounds) return std::nullopt;
    return protocol::Intake{
        static_cast<std::uint32_t>(std::clamp<double>(part_ * protocol::Intake::kSlots, 1, INT32_MAX))};
  }

 private:
  static constexpr int kRoundTicks = 8;
  static constexpr double kDrainShare = 0.75;
  /// Without a queue the budget grows ever faster, and after this many rounds it is far beyond any load.
  static constexpr double kRegain = 1.0 / 128;
  static constexpr int kCalmRounds = 64;

  static double fair_part(double budget, std::span<std::int64_t> blocks) {
    std::ranges::sort(blocks);
    auto left = static_cast<double>(blocks.size());
    for (const std::int64_t least : blocks) {
      // One that is near its part may have been held to it.
      if (left == 1 || static_cast<double>(least) >= kDrainShare * budget / left) return budget / left;
      budget -= static_cast<double>(least);
      --left;
    }
    return budget;
  }

  std::int64_t ticks_ = 0;
  Nanos began_ = 0;
  Nanos least_wait_ = kNever;  ///< in this round
  // In blocks a slot.
  double taken_ = 0;  ///< in the last round, if the thread was full
  double budget_ = 0;
  double part_ = 0;
  int calm_ = kCalmRounds;
  bool is_paced_ = false;
};

}  // namespace ranpool::upper
