// A MAC that resends a user's newest block first, and an older one only once that has passed.
#include "custody/whole_pool.h"
#include "support/open_bug.h"

namespace ranpool::custody {
namespace {

constexpr Seq kBlocks = protocol::Settings::kWindow;
constexpr std::int64_t kMegabyte = 1 << 20;

protocol::Settings with_a_carrier_each(std::size_t kept_bytes) {
  protocol::Settings settings = fake::small_pool();
  settings.carriers_per_site = 8;
  settings.users_per_carrier = 1;
  settings.kept_bytes = kept_bytes;
  return settings;
}

/// Each user has begun a window of 26 kB blocks, which is more than a server's memory.
class InsistingMac : public WholePool {
 protected:
  explicit InsistingMac(std::size_t kept_bytes = 256 << 20) : WholePool(with_a_carrier_each(kept_bytes)) {}

  void begin(UserId users) {
    left_.assign(users, kBlocks);
    for (UserId user = 0; user < users; ++user) {
      cell.begun[user] = kBlocks;
      cell.idle.emplace(user, 0);
    }
    cell.before_plan = [this](Slot slot) {
      const auto user = static_cast<UserId>(slot % 8);
      if (user >= left_.size() || left_[user] == 0) return;
      cell.idle.erase({user, left_[user] - 1});
      cell.add(slot, user, left_[user] - 1, 200, 27).waited = 1;
    };
    cell.on_ack = [this](const ru::PlannedBlock& block) {
      left_[block.pusch.user] = block.seq;
      if (block.seq == 0) cell.marks[block.pusch.user] = kBlocks;
    };
    stage.logging = false;
  }
  /// Plays until so many blocks are delivered, or for that long. Returns the most that a server held.
  std::int64_t play(std::size_t blocks, Nanos span) {
    std::int64_t most = 0;
    for (const Nanos end = stage.now() + span; stage.now() < end && application.delivered.size() < blocks;) {
      stage.run_for(millis(1));
      for (int index = 0; index < stage.settings.servers; ++index)
        most = std::max(most, stage.counter(NodeId::server(index), Counter::held_bytes));
    }
    return most;
  }

 private:
  std::vector<Seq> left_;
};

TEST_F(InsistingMac, GetsItsBlocksThroughAMemoryThatIsFullOfLaterOnes) {
  begin(1);
  EXPECT_GT(play(kBlocks, millis(400)), kMegabyte);
  EXPECT_EQ(delivered().size(), kBlocks);
  EXPECT_TRUE(std::ranges::is_sorted(delivered()));
}

// Together they would hold 13 MB.
TEST_F(InsistingMac, ManyUsersFinishOneByOneWithinTheReserve) {
  begin(8);
  EXPECT_LT(play(8 * kBlocks, millis(2500)), 7 * kMegabyte);
  EXPECT_EQ(delivered().size(), 8 * kBlocks);
}

TEST_F(InsistingMac, GetsNoMoreRoomWhileTheUpperNodeIsAway) {
  stage.kill(kUpper);
  stage.run_for(millis(100));
  begin(1);
  EXPECT_LE(play(kBlocks, millis(300)), kMegabyte);
  EXPECT_GT(stage.counter(kSite, Counter::refused_for_memory), 0);
}

class InsistingMacOfASmallSite : public InsistingMac {
 protected:
  InsistingMacOfASmallSite() : InsistingMac(256 << 10) {}
};

TEST_F(InsistingMacOfASmallSite, GetsItsAcknowledgedBlocksDelivered) {
  const test::OpenBug open("H7001");
  begin(1);
  play(kBlocks, millis(400));
  EXPECT_GE(delivered().size(), cell.acked_above.size());
}

}  // namespace
}  // namespace ranpool::custody
