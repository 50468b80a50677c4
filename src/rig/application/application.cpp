#include "rig/application/application.h"

namespace ranpool::rig {

namespace {

/// The written record of the map and then the synced one follow the state.
MutableBytes map_memory(const Scenario& scenario, int upper, MutableBytes surviving, int which) {
  const std::size_t size = SavedMap::bytes_for(scenario.settings);
  return surviving.subspan(ReferenceApplication::released_surviving_bytes(scenario, upper) + which * size,
                           size);
}

}  // namespace

std::size_t ReferenceApplication::surviving_bytes(const Scenario& scenario, int upper) {
  return released_surviving_bytes(scenario, upper) + 2 * SavedMap::bytes_for(scenario.settings);
}

std::size_t ReferenceApplication::released_surviving_bytes(const Scenario& scenario, int upper) {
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
      written_map_(map_memory(scenario, upper, surviving, 0)),
      synced_map_(map_memory(scenario, upper, surviving, 1)),
      first_slot_(state_.next_slot.front()),
      downlink_(scenario, upper, history) {
  // After a mere crash the host still has what was written, and syncs it now.
  if (!state_.log.totals.front().rewinding) synced_map_.put(written_map_.latest());
  written_map_.go_back_to(synced_map_);
  log_.start();
}

ReferenceApplication::ReferenceApplication(const Scenario& scenario, int upper, history::Recorder& history,
                                           MutableBytes surviving, node::Disk& disk, node::Counters& counters)
    : scenario_(scenario),
      faults_(disk_faults(scenario, NodeId::upper(upper))),
      state_(scenario.settings, upper, SurvivingLayout(surviving)),
      log_(scenario.settings, upper, state_.log, history),
      written_map_(map_memory(scenario, upper, surviving, 0)),
      synced_map_(map_memory(scenario, upper, surviving, 1)),
      first_slot_(state_.next_slot.front()),
      downlink_(scenario, upper, history),
      file_(std::in_place, scenario.settings, upper, disk, counters) {
  synced_map_.put(file_->map());
  written_map_.go_back_to(synced_map_);
  log_.start_from_disk(file_->cursors());
  log_.record_start();
  if (!std::ranges::equal(state_.log.synced, file_->cursors()) ||
      synced_map_.latest().serial > file_->map().serial)
    file_->distrust();
}

std::size_t ReferenceApplication::unsynced(Nanos now) {
  if (now < sync_ends_ || faults_.is_full(now)) return log_.unsynced();
  using enum node::Disk::State;
  const node::Disk::State last = file_ ? file_->state() : kDone;
  if (last == kBusy) return log_.unsynced();
  if (last == kDone) {
    synced_map_.put({syncing_serial_, syncing_map_});
    log_.sync(log_.unsynced() - syncing_, now);
  }
  // Nothing shows an older copy that is written over the file in place.
  if (file_ && now >= next_whole_write_) {
    next_whole_write_ = kNever;
    file_->distrust();
  }
  if (file_ && file_->is_inherited())
    next_whole_write_ = std::min(next_whole_write_, now + kBetweenWholeWrites);
  syncing_ = log_.unsynced();
  const SavedMap::Record map = written_map_.latest();
  if (syncing_ == 0 && map.serial == synced_map_.latest().serial && !(file_ && file_->is_lost())) return 0;
  if (std::exchange(syncing_serial_, map.serial) != map.serial)
    syncing_map_.assign(map.bytes.begin(), map.bytes.end());
  sync_ends_ = now + kSyncTime;
  next_whole_write_ = std::min(next_whole_write_, now + kBetweenWholeWrites);
  if (file_) file_->write(state_.log.cursors, log_.take_aside_changed(), map);
  return syncing_;
}

std::span<const upper::DownlinkBlock> ReferenceApplication::downlink(CarrierId carrier, Slot slot) {
  if (!state_.begin_slot(first_slot_, slot, scenario_.duration)) return {};
  return downlink_.blocks(carrier, slot);
}

}  // namespace ranpool::rig
