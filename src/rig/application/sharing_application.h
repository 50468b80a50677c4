#pragma once

#include "daemon/ends/delivery_log.h"
#include "daemon/ends/served_log.h"
#include "rig/application/downlink_source.h"

namespace ranpool::rig {

/// One life of the reference application, where all upper nodes share its storage. It records each uplink
/// block and sends the model's downlink, and leaves its ledgers to `storage`.
class SharingApplication final : public upper::Application {
 public:
  /// As ReferenceApplication, whose `surviving` it takes.
  SharingApplication(const Scenario& scenario, int upper, history::Recorder& history, MutableBytes surviving,
                     std::shared_ptr<upper::Application> storage)
      : scenario_(scenario),
        storage_(std::move(storage)),
        state_(scenario.settings, upper, daemon::SurvivingLayout(surviving)),
        log_(scenario.settings, state_.log, history),
        first_slot_(state_.next_slot.front()),
        served_(history),
        downlink_(scenario, upper, history) {}

  bool shares_storage() const override { return true; }
  void claim(int site) override { storage_->claim(site); }
  bool resume(int site) override { return storage_->resume(site); }
  std::optional<std::size_t> unsynced_of(int site) override { return storage_->unsynced_of(site); }
  bool has_lost(int site) override { return storage_->has_lost(site); }
  void release(int site) override { storage_->release(site); }
  std::optional<std::vector<upper::Entry>> ledger(int site) override {
    std::optional<std::vector<upper::Entry>> entries = storage_->ledger(site);
    if (entries) log_.found(site, *entries);
    return entries;
  }
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    log_.deliver(block, false, entry, now);
    storage_->note(entry, now);
  }
  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    log_.deliver(block, true, entry, now);
    storage_->note(entry, now);
  }
  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                 Nanos now) override {
    log_.recovered(block, flags, entry, now);
    storage_->note(entry, now);
  }
  void gap(const upper::Range& range, const upper::Entry& entry, Nanos now) override {
    log_.gap(range, false, entry, now);
    storage_->note(entry, now);
  }
  void given_up(const upper::Range& range, const upper::Entry& entry, Nanos now) override {
    log_.gap(range, true, entry, now);
    storage_->note(entry, now);
  }
  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now) override {
    log_.end(user, is_settled, entry, now);
    storage_->note(entry, now);
  }
  void note(const upper::Entry& entry, Nanos now) override {
    log_.note(entry, now);
    storage_->note(entry, now);
  }
  std::size_t unsynced(Nanos now) override {
    log_.record_found(now);
    return storage_->unsynced(now);
  }
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override {
    if (!state_.begin_slot(first_slot_, slot, scenario_.duration)) return {};
    served_.on_asked(scenario_.settings.site_of_carrier(carrier), slot);
    return downlink_.blocks(carrier, slot);
  }

 private:
  const Scenario& scenario_;
  std::shared_ptr<upper::Application> storage_;
  daemon::UpperState state_;
  daemon::DeliveryLog log_;
  Slot first_slot_;
  daemon::ServedLog served_;
  DownlinkSource downlink_;
};

}  // namespace ranpool::rig
