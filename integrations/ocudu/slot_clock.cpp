#include "slot_clock.h"

#include <algorithm>

namespace ranpool::connector {

SlotClock::SlotClock(const du::Client& client, int cell, std::optional<int> hold_slots)
    : client_(client), cell_(client.cells()[cell]), hold_slots_(hold_slots) {}

du::Slot SlotClock::next_like(ocudu::slot_point slot) const {
  const du::Slot frame = slot.nof_slots_per_frame();
  const du::Slot next = cell_.slot_at(client_.now()) + 1;
  return next + ((slot.slot_index() - next) % frame + frame) % frame;
}

std::optional<du::Slot> SlotClock::announce(ocudu::slot_point slot) {
  du::Slot chosen = next_like(slot);
  if (last_.valid()) {
    const du::Slot in_step = pool_slot(last_) + (slot - last_);
    if (hold_slots_ && chosen > in_step) ++slips_;
    chosen = hold_slots_ ? std::max(chosen, in_step) : matcher_.match(chosen, in_step);
  }
  last_ = slot;
  recent_[slot.system_slot() % recent_.size()] = chosen;
  if (!hold_slots_) return std::nullopt;
  const du::Slot on_air = chosen - *hold_slots_;
  client_.sleep_until(cell_.start_of(on_air));
  return on_air;
}

}  // namespace ranpool::connector
