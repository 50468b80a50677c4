#pragma once

#include "config/deployment.h"
#include "daemon/ends/delivery_log.h"
#include "upper/application.h"

namespace ranpool::daemon {

/// Stands between the endpoint and an outside program's application, and records what passes, so that a run
/// with that program is checked like any other.
class RecordedApplication final : public upper::Application {
 public:
  static std::size_t surviving_bytes(const protocol::Settings& settings, int upper);
  static void after_reboot(const protocol::Settings& settings, int upper, MutableBytes surviving);
  /// Whether the application has long had a record of the map to sync. From any thread.
  static bool awaits_sync_of_map(const protocol::Settings& settings, int upper, MutableBytes surviving);

  /// The arguments outlive it. With `history_is_whole`, `surviving` has seen every life of the run. Throws
  /// InputError if the application's state cannot be of this pool.
  RecordedApplication(const config::Deployment& deployment, int upper, history::Recorder& history,
                      MutableBytes surviving, upper::Application& outside, bool history_is_whole);

  Seq cursor(UserId user) const override { return log_.synced(user); }
  void deliver(UserId user, Seq seq, Bytes block, Nanos now) override;
  void deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos now) override;
  void gap(UserId user, Seq seq, Seq next, Nanos now) override;
  void given_up(UserId user, Seq seq, Seq next, Nanos now) override;
  std::size_t unsynced(Nanos now) override;
  void end(UserId user, Seq next, Nanos now) override;
  std::size_t most_aside() const override { return std::min(outside_.most_aside(), DeliveryLog::kMostAside); }
  void set_aside(UserId user, Seq seq, Seq next, Nanos now) override;
  std::vector<Seq> cursors_aside(UserId user) const override { return log_.synced_aside(user); }
  void save_map(Bytes record) override;
  Bytes synced_map() override;
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override;
  void downlink_rejected(CarrierId carrier, Slot slot, std::string_view reason) override {
    outside_.downlink_rejected(carrier, slot, reason);
  }
  void rx_data_indication(const upper::RxData& rx) override { outside_.rx_data_indication(rx); }
  bool wants_blank_slots() const override { return outside_.wants_blank_slots(); }
  void downlink_blank(CarrierId carrier, Slot slot, bool is_certain) override {
    outside_.downlink_blank(carrier, slot, is_certain);
  }

 private:
  void check_epoch();
  void watch_map(Nanos now);
  void record(CarrierId carrier, Slot slot, const upper::DownlinkBlock& block);

  const config::Deployment& deployment_;
  history::Recorder& history_;
  upper::Application& outside_;
  UpperState state_;
  DeliveryLog log_;
  Slot first_slot_;
  std::vector<std::uint8_t> unsynced_map_;
  Nanos map_due_ = kNever;
  std::atomic_ref<std::uint8_t> map_is_overdue_;
  std::unique_ptr<phy::Phy> phy_;  ///< only in a run with an end, whose check needs each block's symbols
  std::vector<std::uint8_t> padded_;
  std::vector<std::uint8_t> symbols_;
};

}  // namespace ranpool::daemon
