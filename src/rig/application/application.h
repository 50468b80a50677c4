#pragma once

#include <deque>
#include <optional>

#include "daemon/ends/delivery_log.h"
#include "rig/application/downlink_source.h"
#include "rig/application/ledger_files.h"
#include "rig/application/ledger_memory.h"

namespace ranpool::rig {

using daemon::DeliveryLog;
using daemon::SurvivingLayout;

/// One life of the reference application. It records each uplink block, syncs its ledgers in batches to a
/// disk or a model of one, and sends the model's downlink.
class ReferenceApplication final : public upper::Application {
 public:
  /// Of one sync, at least. The next begins when it ends.
  static constexpr Nanos kSyncTime = millis(2);
  static constexpr Nanos kBetweenWholeWrites = millis(1000);

  static std::size_t surviving_bytes(const Scenario& scenario, int upper);
  /// What earlier releases have in common with today's memory is this long. What they had beyond it is
  /// ignored.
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

  /// One claim is for all of the node's sites.
  void claim(int site) override;
  std::optional<std::vector<upper::Entry>> ledger(int site) override;
  void deliver(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    log_.deliver(block, false, write(entry, now), now);
  }
  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    log_.deliver(block, true, write(entry, now), now);
  }
  void recovered(const upper::Block& block, upper::Flags flags, const upper::Entry& entry,
                 Nanos now) override {
    log_.recovered(block, flags, write(entry, now), now);
  }
  void gap(const upper::Range& range, const upper::Entry& entry, Nanos now) override {
    log_.gap(range, false, write(entry, now), now);
  }
  void given_up(const upper::Range& range, const upper::Entry& entry, Nanos now) override {
    log_.gap(range, true, write(entry, now), now);
  }
  void end(const upper::User& user, bool is_settled, const upper::Entry& entry, Nanos now) override {
    log_.end(user, is_settled, write(entry, now), now);
  }
  void note(const upper::Entry& entry, Nanos now) override { log_.note(write(entry, now), now); }
  std::size_t unsynced(Nanos now) override;
  std::span<const upper::DownlinkBlock> downlink(CarrierId carrier, Slot slot) override;

 private:
  /// Which copy of the ledgers is whole while the other is being made like it.
  enum class Copying : std::uint8_t { kNeither, kFromWritten, kFromSynced };
  struct Head {
    std::atomic<std::uint64_t> format;
    /// Moves with each claim and each write, so that a claimant sees another's claim, and a restore.
    std::uint64_t stamp;
    LedgerFiles::Version on_disk;  ///< of the synced copy
    std::atomic<Copying> copying;
  };
  struct Memory {
    Memory(const protocol::Settings& settings, int upper, SurvivingLayout&& layout);
    std::span<std::uint8_t> released;
    std::span<Head> head;
    LedgerMemory written;
    LedgerMemory synced;
    std::size_t size;
  };

  /// Makes the two copies alike, after a crash or a reboot.
  void recover();
  void load();
  void start_from(std::span<const upper::Entry> entries);
  void move_stamp(std::uint64_t by);
  const upper::Entry& write(const upper::Entry& entry, Nanos now);
  void start_sync(Nanos now);

  const Scenario& scenario_;
  int upper_;
  DiskFaults faults_;
  daemon::UpperState state_;
  Memory memory_;
  Head& head_;
  DeliveryLog log_;
  Slot first_slot_;
  DownlinkSource downlink_;
  node::Disk* disk_ = nullptr;
  std::optional<LedgerFiles> files_;
  std::optional<std::uint64_t> stamp_;  ///< once it has claimed
  bool is_loaded_ = false;
  std::vector<upper::Entry>
      of_other_sites_;  ///< that a larger pool saved, and a mistyped start must not erase
  std::deque<upper::Entry> unsynced_;
  std::size_t syncing_ = 0;
  std::optional<LedgerFiles::Version> syncing_version_;
  Nanos sync_ends_ = kLongAgo;
  Nanos next_whole_write_ = kLongAgo;
};

}  // namespace ranpool::rig
