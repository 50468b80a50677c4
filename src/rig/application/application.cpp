#include "rig/application/application.h"

namespace ranpool::rig {

ReferenceApplication::State::State(const protocol::Settings& settings, int upper, SurvivingLayout&& layout)
    : log(settings, upper, layout), next_slot(layout.take<std::atomic<Slot>>()), size(layout.size()) {}

bool ReferenceApplication::State::begin_slot(const Scenario& scenario, Slot first, Slot slot) const {
  if (slot < first || slot_start(slot) >= scenario.duration) return false;
  next_slot.front().store(slot + 1, std::memory_order_relaxed);
  return true;
}

std::size_t ReferenceApplication::surviving_bytes(const Scenario& scenario, int upper) {
  return State(scenario.settings, upper, SurvivingLayout()).size;
}

void ReferenceApplication::after_reboot(const Scenario& scenario, int upper, MutableBytes surviving) {
  State(scenario.settings, upper, SurvivingLayout(surviving)).log.totals.front().rewinding = true;
}

std::uint64_t ReferenceApplication::blocks_delivered(Bytes surviving) {
  return reinterpret_cast<const DeliveryLog::Totals*>(surviving.data())
      ->published;  // the layout's first piece
}

ReferenceApplication::ReferenceApplication(const Scenario& scenario, int upper, history::Recorder& history,
                                           MutableBytes surviving)
    : scenario_(scenario),
      state_(scenario.settings, upper, SurvivingLayout(surviving)),
      log_(scenario.settings, upper, state_.log, history),
      first_slot_(state_.next_slot.front()),
      downlink_(scenario, upper, history) {
  log_.start();
}

std::size_t ReferenceApplication::unsynced(Nanos now) {
  if (now >= sync_ends_) {
    log_.sync(log_.unsynced() - syncing_, now);
    syncing_ = log_.unsynced();
    if (syncing_ > 0) sync_ends_ = now + kSyncTime;
  }
  return log_.unsynced();
}

std::span<const upper::DownlinkBlock> ReferenceApplication::downlink(CarrierId carrier, Slot slot) {
  if (!state_.begin_slot(scenario_, first_slot_, slot)) return {};
  return downlink_.blocks(carrier, slot);
}

}  // namespace ranpool::rig
