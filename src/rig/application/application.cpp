#include "rig/application/application.h"

#include <random>

#include "base/error.h"
#include "rig/released/cursors.h"

namespace ranpool::rig {
namespace {

constexpr std::uint64_t kFormat = 0x3153'5245'4744'454C;  // "LEDGERS1"

}  // namespace

ReferenceApplication::Memory::Memory(const protocol::Settings& settings, int upper, SurvivingLayout&& layout)
    : released(layout.take<std::uint8_t>(daemon::UpperState(settings, upper, {}).size)),
      head(layout.take<Head>()),
      written(settings, upper, layout),
      synced(settings, upper, layout),
      size(layout.size()) {}

std::size_t ReferenceApplication::surviving_bytes(const Scenario& scenario, int upper) {
  return Memory(scenario.settings, upper, {}).size;
}

std::size_t ReferenceApplication::released_surviving_bytes(const Scenario& scenario, int upper) {
  return daemon::UpperState(scenario.settings, upper, {}).size;
}

void ReferenceApplication::after_reboot(const Scenario& scenario, int upper, MutableBytes surviving) {
  daemon::UpperState(scenario.settings, upper, SurvivingLayout(surviving)).log.totals.front().rewinding =
      true;
}

std::uint64_t ReferenceApplication::blocks_delivered(Bytes surviving) {
  return reinterpret_cast<const DeliveryLog::Totals*>(surviving.data())
      ->published;  // the layout's first piece
}

ReferenceApplication::ReferenceApplication(const Scenario& scenario, int upper, history::Recorder& history,
                                           MutableBytes surviving)
    : scenario_(scenario),
      upper_(upper),
      faults_(disk_faults(scenario, NodeId::upper(upper))),
      state_(scenario.settings, upper, SurvivingLayout(surviving)),
      memory_(scenario.settings, upper, SurvivingLayout(surviving)),
      head_(memory_.head.front()),
      log_(scenario.settings, state_.log, history),
      first_slot_(state_.next_slot.front()),
      downlink_(scenario, upper, history) {}

ReferenceApplication::ReferenceApplication(const Scenario& scenario, int upper, history::Recorder& history,
                                           MutableBytes surviving, node::Disk& disk, node::Counters& counters)
    : ReferenceApplication(scenario, upper, history, surviving) {
  // A start that is refused must not claim anything.
  if (!LedgerFiles::read(scenario.settings, disk)) {
    std::vector<Seq> rows(state_.log.synced.size());
    released::add_saved_cursors(scenario.settings, upper, disk, rows);
  }
  disk_ = &disk;
  files_.emplace(scenario.settings, disk, counters, head_.format == kFormat ? head_.on_disk.claim : 0);
}

void ReferenceApplication::claim(int /*site*/) {
  if (stamp_) return;
  stamp_ = head_.stamp;
  // It is only ever compared, so a simulation stays repeatable.
  move_stamp(std::uint64_t{std::random_device()()} << 32);
  load();
}

void ReferenceApplication::move_stamp(std::uint64_t by) {
  if (stamp_ != head_.stamp) {
    throw ReplacedError(
        "the application's ledgers have been claimed by another process, or restored. To take them back, "
        "start "
        "this one again");
  }
  stamp_ = head_.stamp += by;
}

void ReferenceApplication::start_from(std::span<const upper::Entry> entries) {
  head_.copying = Copying::kFromSynced;
  memory_.written.assign(entries);
  head_.copying = Copying::kFromWritten;
  memory_.synced.assign(entries);
  head_.copying = Copying::kNeither;
}

void ReferenceApplication::recover() {
  std::atomic<bool>& has_rebooted = state_.log.totals.front().rewinding;
  // After a mere crash the host still has what was written, and a modelled disk syncs it now.
  const bool goes_back = has_rebooted || disk_ != nullptr;
  if (head_.copying == Copying::kFromWritten || (head_.copying == Copying::kNeither && !goes_back)) {
    head_.copying = Copying::kFromWritten;
    memory_.synced.assign(memory_.written.all());
  }
  start_from(memory_.synced.all());
  has_rebooted = false;
}

void ReferenceApplication::load() {
  if (files_ && !files_->claim()) return;
  const protocol::Settings& settings = scenario_.settings;
  std::optional<LedgerFiles::Saved> saved = files_ ? files_->load() : std::nullopt;
  if (head_.format == kFormat) {
    recover();
  } else {
    const bool goes_back = state_.log.totals.front().rewinding.exchange(false) || disk_ != nullptr;
    const std::span<const Seq> own = goes_back ? state_.log.synced : state_.log.cursors;
    std::vector<Seq> rows(own.begin(), own.end());
    if (files_ && !saved) released::add_saved_cursors(settings, upper_, *disk_, rows);
    start_from(released::ledgers_from(settings, upper_, rows));
    head_.on_disk = {};
    head_.format = kFormat;
  }
  if (saved) {
    const auto others = std::partition(
        saved->entries.begin(), saved->entries.end(),
        [&](const upper::Entry& entry) { return static_cast<int>(entry.site) < settings.sites; });
    of_other_sites_.assign(others, saved->entries.end());
    // The memory is further only if a file has been lost, or an older one put back.
    if (saved->version >= head_.on_disk) start_from({saved->entries.begin(), others});
  }
  is_loaded_ = true;
}

std::optional<std::vector<upper::Entry>> ReferenceApplication::ledger(int site) {
  if (!is_loaded_) load();
  if (!is_loaded_) return std::nullopt;
  std::vector<upper::Entry> entries = memory_.synced.of(site);
  log_.found(site, entries);
  return entries;
}

const upper::Entry& ReferenceApplication::write(const upper::Entry& entry, Nanos now) {
  move_stamp(1);
  // The edit must be committed by its own event.
  log_.record_found(now);
  memory_.written.put(entry, log_.undo_log());
  return unsynced_.emplace_back(entry);
}

std::size_t ReferenceApplication::unsynced(Nanos now) {
  if (!is_loaded_) return 0;
  move_stamp(0);
  log_.record_found(now);
  if (now < sync_ends_ || faults_.is_full(now)) return unsynced_.size();
  using enum node::Disk::State;
  const node::Disk::State last = files_ ? files_->state() : kDone;
  if (last == kBusy) return unsynced_.size();
  if (last == kDone) {
    if (syncing_ > 0) move_stamp(1);
    for (; syncing_ > 0; --syncing_, unsynced_.pop_front()) {
      memory_.synced.put(unsynced_.front(), log_.undo_log());
      log_.undo_log().commit();
    }
    head_.on_disk = syncing_version_.value_or(head_.on_disk);
  }
  start_sync(now);
  return unsynced_.size();
}

void ReferenceApplication::start_sync(Nanos now) {
  syncing_ = unsynced_.size();
  syncing_version_.reset();
  // Nothing shows an older copy that is written over a file in place.
  if (files_ && now >= next_whole_write_) {
    next_whole_write_ = now + kBetweenWholeWrites;
    files_->distrust();
  }
  if (syncing_ == 0 && !(files_ && files_->is_lost())) return;
  sync_ends_ = now + kSyncTime;
  if (!files_) return;
  std::vector<upper::Entry> entries = memory_.written.all();
  entries.insert(entries.end(), of_other_sites_.begin(), of_other_sites_.end());
  syncing_version_ = files_->write(entries);
}

std::span<const upper::DownlinkBlock> ReferenceApplication::downlink(CarrierId carrier, Slot slot) {
  if (!state_.begin_slot(first_slot_, slot, scenario_.duration)) return {};
  return downlink_.blocks(carrier, slot);
}

}  // namespace ranpool::rig
