#pragma once

#include "base/slot_ring.h"

namespace ranpool::server {

/// Counts a shard's attempts that have samples and no result from either server. Mostly there are none, and a
/// turn then has no slot to look at.
class Outstanding {
 public:
  explicit Outstanding(Slot open_slots) : slots_(open_slots) {}

  void add(Slot slot, int count) {
    slots_[slot] += count;
    all_ += count;
  }
  int all() const { return all_; }
  int in(Slot slot) const { return slots_[slot]; }

 private:
  SlotRing<int> slots_;
  int all_ = 0;
};

}  // namespace ranpool::server
