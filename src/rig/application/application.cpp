#include "rig/application/application.h"

namespace ranpool::rig {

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
      faults_(disk_faults(scenario, NodeId::upper(upper))),
      state_(scenario.settings, upper, SurvivingLayout(surviving)),
      log_(scenario.settings, upper, state_.log, history),
      first_slot_(state_.next_slot.front()),
      downlink_(scenario, upper, history) {
  log_.start();
}

ReferenceApplication::ReferenceApplication(const Scenario& scenario, int upper, history::Recorder& history,
                                           MutableBytes surviving, node::Disk& disk, node::Counters& counters)
    : scenario_(scenario),
      faults_(disk_faults(scenario, NodeId::upper(upper))),
      state_(scenario.settings, upper, SurvivingLayout(surviving)),
      log_(scenario.settings, upper, state_.log, history),
      first_slot_(state_.next_slot.front()),
      downlink_(scenario, upper, history),
      file_(std::in_place, scenario.settings, log_.places(), state_.log.cursors.size(), disk, counters) {
  log_.start_from_disk(file_->cursors());
  log_.record_start();
}

std::size_t ReferenceApplication::unsynced(Nanos now) {
  if (now < sync_ends_ || faults_.is_full(now)) return log_.unsynced();
  using enum node::Disk::State;
  const node::Disk::State last = file_ ? file_->state() : kDone;
  if (last == kBusy) return log_.unsynced();
  if (last == kDone) log_.sync(log_.unsynced() - syncing_, now);
  syncing_ = log_.unsynced();
  if (syncing_ > 0) sync_ends_ = now + kSyncTime;
  if (syncing_ > 0 && file_) file_->write(state_.log.cursors, log_.take_aside_changed());
  return log_.unsynced();
}

std::span<const upper::DownlinkBlock> ReferenceApplication::downlink(CarrierId carrier, Slot slot) {
  if (!state_.begin_slot(first_slot_, slot, scenario_.duration)) return {};
  return downlink_.blocks(carrier, slot);
}

}  // namespace ranpool::rig
