#pragma once

#include <map>

#include "upper/application.h"

namespace ranpool::fake {

/// The required calls that a test may not care about, for an application whose memory outlives its endpoints.
/// It keeps the ledgers, takes a block in doubt like any other, and sends no downlink. An override of a call
/// with an Entry passes it to `note`.
class MemoryApplication : public upper::Application {
 public:
  void claim(int /*site*/) override {}
  std::optional<std::vector<upper::Entry>> ledger(int site) override {
    std::vector<upper::Entry> entries;
    for (const auto& [key, entry] : ledgers[site]) entries.push_back(entry);
    return entries;
  }
  void deliver(const upper::Block& /*block*/, const upper::Entry& entry, Nanos now) override {
    note(entry, now);
  }
  void deliver_in_doubt(const upper::Block& block, const upper::Entry& entry, Nanos now) override {
    deliver(block, entry, now);
  }
  void recovered(const upper::Block& /*block*/, upper::Flags /*flags*/, const upper::Entry& entry,
                 Nanos now) override {
    note(entry, now);
  }
  void gap(const upper::Range& /*range*/, const upper::Entry& entry, Nanos now) override { note(entry, now); }
  void end(const upper::User& /*user*/, bool /*is_settled*/, const upper::Entry& entry, Nanos now) override {
    note(entry, now);
  }
  void note(const upper::Entry& entry, Nanos /*now*/) override {
    ledgers[static_cast<int>(entry.site)][entry.key] = entry;
    ++unsynced_;
  }
  std::size_t unsynced(Nanos /*now*/) override { return syncs ? unsynced_ = 0 : unsynced_; }
  std::span<const upper::DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }

  /// By site and key. A test restores the application by putting a copy back.
  std::map<int, std::map<std::uint32_t, upper::Entry>> ledgers;
  bool syncs = true;

 private:
  std::size_t unsynced_ = 0;
};

}  // namespace ranpool::fake
