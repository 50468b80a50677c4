#pragma once

#include <optional>

#include "daemon/ends/delivery_log.h"
#include "rig/application/cursor_file.h"
#include "rig/application/downlink_source.h"

namespace ranpool::rig {

using daemon::DeliveryLog;
using daemon::SurvivingLayout;

/// One life of the reference application. It records each uplink block, syncs in batches to a disk or a model
/// of one, and sends the model's downlink.
class ReferenceApplication final : public upper::Application {
 public:
  /// Of one sync, at least. The next begins when it ends.
  static constexpr Nanos kSyncTime = millis(2);
  static constexpr Nanos kBetweenWholeWrites = millis(1000);

  using State = daemon::UpperState;

  static std::size_t surviving_bytes(const Scenario& scenario, int upper);
  /// Of release 0.3.0, whose memory is the start of today's.
  static std::size_t released_surviving_bytes(const Scenario& scenario, int upper);
  static void after_reboot(const Scenario& scenario, int upper, MutableBytes surviving);
  /// Repeats after a reboot count again. Safe to call from another process.
  static std::uint64_t blocks_delivered(Bytes surviving);

  /// The arguments outlive it. This life must not have recorded anything yet.
  ReferenceApplication(const Scenario& scenario, int upper, history::Recorder& history,
                       MutableBytes surviving);
  /// For a host that can really lose `surviving`.
  ReferenceApplication(const Scenario& scenario, int upper, history::Recorder& history,
                       MutableBytes surviving, node::Disk& disk, node::Counters& counters);

  Seq cursor(UserId user) const override { return log_.synced(user); }
  void deliver(UserId user, Seq seq, Bytes block, Nanos now) override {
    log_.deliver(user, seq, block, now, false);
  }
  void deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos now) override {
    log_.deliver(user, seq, block, now, true);
  }
  void gap(UserId user, Seq seq, Seq next, Nanos now) override { log_.gap(user, seq, next, now); }
  void end(UserId user, Seq next, Nanos now) override { log_.end(user, next, now); }
  std::size_t most_aside() const override { return DeliveryLog::kMostAside; }
  void set_aside(UserId user, Seq seq, Seq next, Nanos now) override { log_.set_aside(user, seq, next, now); }
  std::vector<Seq> cursors_aside(UserId user) const override { return log_.synced_aside(user); }
  std::size_t unsynced(Nanos now) override;
  void save_map(Bytes record) override { written_map_.put({written_map_.latest().serial + 1, record}); }
  Bytes synced_map() override { return synced_map_.latest().bytes; }
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override;

 private:
  const Scenario& scenario_;
  DiskFaults faults_;
  State state_;
  DeliveryLog log_;
  SavedMap written_map_;
  SavedMap synced_map_;
  Slot first_slot_;
  DownlinkSource downlink_;
  std::optional<CursorFile> file_;
  std::size_t syncing_ = 0;
  std::uint64_t syncing_serial_ = 0;
  std::vector<std::uint8_t> syncing_map_;
  Nanos sync_ends_ = kLongAgo;
  Nanos next_whole_write_ = kNever;  ///< a start that never writes may have a mistyped size
};

}  // namespace ranpool::rig
