#pragma once

#include <bit>
#include <vector>

#include "base/time.h"

namespace ranpool {

/// State for a moving window of slots. Slots a ring's length apart share a place, so `T` must say which slot
/// it holds.
template <typename T>
class SlotRing {
 public:
  explicit SlotRing(Slot at_least) : items_(std::bit_ceil(static_cast<std::size_t>(at_least))) {}

  T& operator[](Slot slot) { return items_[static_cast<std::size_t>(slot) & (items_.size() - 1)]; }
  const T& operator[](Slot slot) const {
    return items_[static_cast<std::size_t>(slot) & (items_.size() - 1)];
  }
  Slot size() const { return static_cast<Slot>(items_.size()); }
  auto begin() { return items_.begin(); }
  auto end() { return items_.end(); }

 private:
  std::vector<T> items_;
};

/// Visits each slot once, when the clock passes a fixed offset from its start.
class SlotTimer {
 public:
  /// After a stall, only the last `catch_up` slots are visited.
  SlotTimer(Nanos offset, Slot catch_up) : offset_(offset), catch_up_(catch_up) {}

  /// Returns the time of the next visit.
  template <typename Visit>
  Nanos advance(Nanos now, Visit&& visit) {
    const Slot last = slot_at(now - offset_);
    for (next_ = std::max(next_, last - catch_up_ + 1); next_ <= last;) visit(next_++);
    return time_of(next_);
  }
  Nanos time_of(Slot slot) const { return slot_start(slot) + offset_; }
  bool passed(Slot slot) const { return slot < next_; }

 private:
  Nanos offset_;
  Slot catch_up_;
  Slot next_ = slot_at(kLongAgo);
};

}  // namespace ranpool
