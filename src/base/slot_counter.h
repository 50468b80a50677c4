#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace ranpool {

/// A sum for one slot, which any cores change at once. It carries its slot's number, so the first to write
/// for a later slot starts it afresh, and nobody has to clear it or to wait for a core that has stalled.
class SlotCounter {
 public:
  std::int64_t get(Slot slot) const { return value_in(word_.load(std::memory_order_relaxed), slot); }
  void add(Slot slot, std::int64_t more) {
    if (more != 0) change(slot, [&](std::int64_t value) { return value + more; });
  }
  void set(Slot slot, std::int64_t to) {
    change(slot, [&](std::int64_t /*value*/) { return to; });
  }
  void raise(Slot slot, std::int64_t least) {
    change(slot, [&](std::int64_t value) { return std::max(value, least); });
  }
  /// Adds only to a sum that is within these bounds before.
  bool try_add(Slot slot, std::int64_t more, std::int64_t least, std::int64_t most) {
    bool fits = false;
    change(slot, [&](std::int64_t value) {
      fits = least <= value && value <= most;
      return fits ? value + more : value;
    });
    return fits;
  }

  /// Sums are below this either way: 34 s, or 34 GB.
  static constexpr std::int64_t kMost = std::int64_t{1} << 35;

 private:
  static constexpr int kSlotBits = 28;
  static constexpr std::int64_t kSlotMask = (std::int64_t{1} << kSlotBits) - 1;
  /// A core that comes back from a stall of up to this many slots does not wipe a later slot's sum.
  static constexpr Slot kLongestStall = 1024;

  static std::int64_t value_in(std::int64_t word, Slot slot) {
    return ((word ^ slot) & kSlotMask) == 0 ? word >> kSlotBits : 0;
  }
  static bool is_later(std::int64_t word, Slot slot) {
    const std::int64_t by = ((word & kSlotMask) - slot) & kSlotMask;
    return word >> kSlotBits != 0 && by > 0 && by <= kLongestStall;
  }
  template <typename Change>
  void change(Slot slot, Change&& to) {
    for (std::int64_t word = word_.load(std::memory_order_relaxed); !is_later(word, slot);) {
      const std::int64_t value = value_in(word, slot);
      const std::int64_t changed = std::clamp(to(value), -kMost, kMost - 1);
      if (changed == value || word_.compare_exchange_weak(word, changed << kSlotBits | (slot & kSlotMask),
                                                          std::memory_order_relaxed))
        return;
    }
  }

  std::atomic<std::int64_t> word_ = 0;
};

}  // namespace ranpool
