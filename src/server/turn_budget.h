#pragma once

#include "base/slot_ring.h"
#include "server/core_budget.h"

namespace ranpool::server {

/// Limits a slot's blocks and bytes to what the node's turn can handle. Turns are taken one at a time, so on
/// a server with many cores, or with a cheap decoder, they run out before the cores do.
class TurnBudget {
 public:
  TurnBudget(const protocol::Context& context, const CoreBudget& cores)
      : context_(context), cores_(cores), slots_(context.timing.open_slots) {}

  bool has_room(Slot slot, std::int64_t bytes) const {
    const Nanos used = slots_[slot].slot == slot ? slots_[slot].used : 0;
    return used == 0 || static_cast<double>(used + cores_.turn_cost(bytes)) <=
                            share_ * kSlotTime - static_cast<double>(downlink_);
  }
  void take(Slot slot, std::int64_t bytes) {
    if (slots_[slot].slot != slot) slots_[slot] = {slot, 0};
    slots_[slot].used += cores_.turn_cost(bytes);
  }

  /// A slot's downlink so far, whose packets take turns too, though on one server only.
  void expect_downlink(std::int64_t bytes) { downlink_ = std::max(downlink_, cores_.turn_cost(bytes) / 3); }

  /// Whether the last slot left the turn no time for work that can be done without.
  bool is_full() const { return full_slots_ > 1; }

  /// Once a slot. The estimate protects the first slots of a surge, and the measured time corrects it.
  void tick() {
    const node::Host& host = context_.host;
    const Nanos spent = context_.settings.network_core ? host.overhead_time() : host.turn_time();
    const Nanos elapsed = context_.now - std::exchange(last_tick_, context_.now);
    const bool full = spent - std::exchange(last_spent_, spent) > elapsed / 4 * 3;
    full_slots_ = full ? full_slots_ + 1 : 0;
    // A stall fills a slot or two. And a cut shows only once the slots granted before it have passed.
    if (full && full_slots_ % kSlotsToCut == 0) {
      Nanos most = 0;
      for (const Used& slot : slots_) most = std::max(most, slot.used);
      share_ = std::max(kLeast, std::min(share_, static_cast<double>(most) / kSlotTime) * kCut);
    }
    downlink_ -= downlink_ / 4;
    if (!full) share_ = std::min(kMost, share_ + kRecovery);
  }

 private:
  struct Used {
    Slot slot = slot_at(kLongAgo);
    Nanos used = 0;
  };

  static constexpr int kSlotsToCut = 4;
  static constexpr double kMost = 0.85;
  static constexpr double kLeast = 0.05;
  static constexpr double kCut = 0.85;
  static constexpr double kRecovery = 0.01;

  const protocol::Context& context_;
  const CoreBudget& cores_;
  SlotRing<Used> slots_;
  double share_ = kMost;
  Nanos last_tick_ = kLongAgo;
  Nanos last_spent_ = 0;
  Nanos downlink_ = 0;
  std::uint64_t full_slots_ = 0;
};

}  // namespace ranpool::server
