#pragma once

#include "upper/application.h"

namespace ranpool::fake {

/// The required calls that a test may not care about, for an application whose memory outlives its endpoints.
/// It sets nobody aside, takes a block in doubt like any other, and sends no downlink.
class MemoryApplication : public upper::Application {
 public:
  void deliver_in_doubt(UserId user, Seq seq, Bytes block, Nanos now) override {
    deliver(user, seq, block, now);
  }
  std::size_t most_aside() const override { return 0; }
  void set_aside(UserId /*user*/, Seq /*seq*/, Seq /*next*/, Nanos /*now*/) override {}
  std::vector<Seq> cursors_aside(UserId /*user*/) const override { return {}; }
  std::size_t unsynced(Nanos /*now*/) override { return 0; }
  void save_map(Bytes record) override { map_.assign(record.begin(), record.end()); }
  Bytes synced_map() override { return map_; }
  std::span<const upper::DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }

 private:
  std::vector<std::uint8_t> map_;
};

}  // namespace ranpool::fake
