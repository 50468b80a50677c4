#pragma once

#include <algorithm>

#include "protocol/limit_messages.h"
#include "protocol/settings.h"

namespace ranpool::ru {

/// Keeps a site's plans within what its upper node has said that it can take.
class IntakeBucket {
 public:
  /// Under TDD, a whole pattern's blocks may come in one slot.
  explicit IntakeBucket(const protocol::Settings& settings)
      : depth_(2 * std::max<Slot>(std::ssize(settings.tdd_pattern), 1)) {}

  void on_intake(const protocol::Intake& intake) {
    rate_ = intake.blocks;
    if (plans_left_ == 0) tokens_ = most();
    plans_left_ = protocol::Intake::kLasts;
  }
  /// Once a slot: how many blocks its plan may have.
  std::size_t start_plan() {
    if (plans_left_ == 0) return SIZE_MAX;
    --plans_left_;
    tokens_ = std::min(tokens_ + rate_, most());
    return tokens_ / kBlock;
  }
  void spend(std::size_t blocks) { tokens_ -= std::min(tokens_, blocks * kBlock); }

 private:
  static constexpr std::size_t kBlock = protocol::Intake::kSlots;

  std::size_t most() const { return rate_ * depth_ + kBlock - 1; }

  std::size_t depth_;  ///< in slots
  std::size_t rate_ = 0;
  std::size_t tokens_ = 0;
  Slot plans_left_ = 0;
};

}  // namespace ranpool::ru
