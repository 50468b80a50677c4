#pragma once

#include "config/deployment.h"
#include "daemon/ends/delivery_log.h"
#include "daemon/ends/served_log.h"
#include "phy/pdsch_digest.h"
#include "upper/application.h"

namespace ranpool::daemon {

/// Stands between the endpoint and an outside program's application, and records what passes, so that a run
/// with that program is checked like any other.
class RecordedApplication final : public upper::Application {
 public:
  static std::size_t surviving_bytes(const protocol::Settings& settings, int upper);

  /// The arguments outlive it. With `sees_every_life`, `surviving` is as old as the pool, which has no epoch
  /// to tell its ledgers by.
  RecordedApplication(const config::Deployment& deployment, int upper, history::Recorder& history,
                      MutableBytes surviving, upper::Application& outside, bool sees_every_life = false);

  /// They outlive it.
  void follow(const protocol::Settings& settings) { settings_ = &settings; }

  void claim(int site) override { outside_.claim(site); }
  bool resume(int site) override { return outside_.resume(site); }
  bool shares_storage() const override { return outside_.shares_storage(); }
  bool has_lost(int site) override { return outside_.has_lost(site); }
  void release(int site) override { outside_.release(site); }
  std::optional<std::vector<upper::Entry>> ledger(int site) override;
  std::size_t most_entries() const override { return outside_.most_entries(); }
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override;
  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) override;
  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                 Nanos now) override;
  void gap(const upper::Range& range, const upper::Entry& entry, Nanos now) override;
  void given_up(const upper::Range& range, const upper::Entry& entry, Nanos now) override;
  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now) override;
  void note(const upper::Entry& entry, Nanos now) override;
  std::size_t unsynced(Nanos now) override;
  std::optional<std::size_t> unsynced_of(int site) override { return outside_.unsynced_of(site); }
  void attached(const upper::User& user) override { outside_.attached(user); }
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override;
  void downlink_rejected(CarrierId carrier, Slot slot, std::string_view reason) override {
    outside_.downlink_rejected(carrier, slot, reason);
  }
  bool wants_blank_slots() const override { return outside_.wants_blank_slots(); }
  void downlink_blank(CarrierId carrier, Slot slot, bool is_certain) override {
    outside_.downlink_blank(carrier, slot, is_certain);
  }

 private:
  void record(CarrierId carrier, Slot slot, std::span<const upper::DownlinkBlock> blocks);

  const config::Deployment& deployment_;
  const protocol::Settings* settings_ = &deployment_.settings;
  history::Recorder& history_;
  upper::Application& outside_;
  UpperState state_;
  DeliveryLog log_;
  ServedLog served_{history_};
  Slot first_slot_;
  std::optional<Slot> asked_;
  bool sees_every_life_;
  std::uint8_t& has_begun_;  ///< 1 once a life has found a ledger
  /// Only in a run with an end, whose check needs each block's bits.
  std::optional<phy::SecondEncoder> encoder_;
};

}  // namespace ranpool::daemon
