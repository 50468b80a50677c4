#pragma once

#include <deque>
#include <map>

#include "rig/scenario/scenario.h"
#include "upper/application.h"

namespace ranpool::rig {

/// A model of storage that all upper nodes reach, and that no host's failure harms. It is for one thread.
struct SharedStorage {
  struct Site {
    std::uint64_t claims = 0;
    std::vector<upper::Entry> entries;  ///< by key
  };
  std::map<int, Site> sites;
};

/// One life's way to it. It keeps nothing but the entries, and loses what it has not synced.
class ModelledLedgers final : public upper::Application {
 public:
  /// `storage` outlives it.
  ModelledLedgers(SharedStorage& storage, DiskFaults faults)
      : storage_(storage), faults_(std::move(faults)) {}

  bool shares_storage() const override { return true; }
  void claim(int site) override { claims_[site] = ++storage_.sites[site].claims; }
  bool has_lost(int site) override { return claims_[site] != storage_.sites[site].claims; }
  std::optional<std::vector<upper::Entry>> ledger(int site) override;
  void deliver(const upper::Block& /*block*/, const upper::Entry& entry, Nanos now) override {
    note(entry, now);
  }
  void deliver_in_doubt(const upper::Block& /*block*/, const upper::Entry& entry, Nanos now) override {
    note(entry, now);
  }
  void recovered(const upper::Block& /*block*/, upper::Flags /*flags*/, const upper::Entry& entry,
                 Nanos now) override {
    note(entry, now);
  }
  void gap(const upper::Range& /*range*/, const upper::Entry& entry, Nanos now) override { note(entry, now); }
  void end(const upper::User& /*user*/, bool /*is_settled*/, const upper::Entry& entry, Nanos now) override {
    note(entry, now);
  }
  void note(const upper::Entry& entry, Nanos now) override;
  std::size_t unsynced(Nanos now) override;
  std::span<const upper::DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }

 private:
  struct Write {
    upper::Entry entry;
    std::uint64_t claim = 0;
  };

  SharedStorage& storage_;
  DiskFaults faults_;
  std::map<int, std::uint64_t> claims_;
  std::deque<Write> unsynced_;
  std::size_t syncing_ = 0;
  Nanos sync_ends_ = kLongAgo;
};

}  // namespace ranpool::rig
