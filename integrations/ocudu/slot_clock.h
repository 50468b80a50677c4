#pragma once

#include <array>
#include <atomic>
#include <optional>

#include <ocudu/ran/slot_point.h>
#include <ranpool/api/du.h>

#include "frame_matcher.h"

namespace ranpool::connector {

/// Gives each of a cell's slots, whose numbers wrap in OCUDU, a slot of the pool with the same place in its
/// frame.
class SlotClock {
 public:
  /// With `hold_slots`, the radio has no clock of its own, and is made to keep the pool's.
  SlotClock(const du::Client& client, int cell, std::optional<int> hold_slots);

  /// Called on the radio's thread, before the MAC hears of the slot. A held radio sleeps here, and is told
  /// which of the pool's slots it sends next.
  std::optional<du::Slot> announce(ocudu::slot_point slot);
  /// For a slot that was announced in the last 128 ms. Any thread may ask.
  du::Slot pool_slot(ocudu::slot_point slot) const { return recent_[slot.system_slot() % recent_.size()]; }
  /// How often a held radio has fallen so far behind that it went on in a later frame of the pool.
  int slips() const { return slips_; }

 private:
  du::Slot next_like(ocudu::slot_point slot) const;

  const du::Client& client_;
  const du::Cell& cell_;
  const std::optional<int> hold_slots_;
  FrameMatcher matcher_{std::chrono::milliseconds(100) / cell_.slot_time};
  ocudu::slot_point last_;
  std::array<std::atomic<du::Slot>, 256> recent_{};
  std::atomic<int> slips_ = 0;
};

}  // namespace ranpool::connector
