#include "server/small_pool.h"

namespace ranpool::server {
namespace {

using history::End;

protocol::Settings pool_of(int servers, int domains, std::vector<int> hosts = {}) {
  protocol::Settings settings = fake::small_pool();
  settings.servers = servers;
  settings.domains = domains;
  settings.server_hosts = std::move(hosts);
  settings.link_gbps = 100;
  return settings;
}

class Placement : public SmallPool {
 protected:
  using SmallPool::SmallPool;

  void leave_only(std::initializer_list<int> survivors) {
    stage.run_until(millis(2));
    for (int index = 0; index < stage.settings.servers; ++index) {
      if (std::ranges::count(survivors, index) == 0) stage.kill(NodeId::server(index));
    }
  }
  /// How a block ends that is sent once the pool has had time to settle.
  End later_block() {
    const Slot slot = slot_at(stage.now() + millis(40));
    cell.add(slot, kUser, next_++, 4);
    return end_of(slot);
  }

 private:
  Seq next_ = 0;
};

struct FortyServers : Placement {
  FortyServers() : Placement(pool_of(40, 0)) {}
};

TEST_F(FortyServers, AnyTwoThatLiveServeASite) {
  const std::vector<NodeId> ranking = protocol::Placement(stage.settings).ranking(0);
  leave_only({ranking[38].index(), ranking[39].index()});
  EXPECT_EQ(later_block(), End::kAcked);
}

struct TwoRacks : Placement {
  TwoRacks() : Placement(pool_of(4, 2)) {}
};

TEST_F(TwoRacks, OneRackAloneAcknowledgesNothing) {
  leave_only({0, 2});
  EXPECT_NE(later_block(), End::kAcked);
  EXPECT_EQ(acks_sent(), 0);
}

TEST_F(TwoRacks, RepairGoesToTheOtherRack) {
  ASSERT_EQ(later_block(), End::kAcked);
  const NodeId standby = stage.sent<protocol::PlanHeader>().back().pair.standby;
  stage.kill(standby);
  stage.run_for(millis(20));
  EXPECT_TRUE(stage.host(NodeId::server(2)).holds.empty());
  EXPECT_EQ(stage.host(NodeId::server(4 - standby.index())).holds.size(), 1U);
}

TEST_F(TwoRacks, AReturningOwnerReplacesOneOfItsOwnRack) {
  const protocol::Pair first = protocol::Placement(stage.settings).pair(0);
  leave_only({2, 4 - first.standby.index()});
  stage.run_for(millis(30));
  stage.start(first.owner);
  stage.start(first.standby);
  stage.run_for(millis(60));
  const std::vector<protocol::PlanHeader> plans = stage.sent<protocol::PlanHeader>();
  EXPECT_EQ(plans.back().pair, first);
  for (const auto& plan : plans) EXPECT_NE(plan.pair.owner.index() % 2, plan.pair.standby.index() % 2);
}

struct TwoOnAHost : Placement {
  TwoOnAHost() : Placement(pool_of(3, 0, {0, 0, 2})) {}
};

TEST_F(TwoOnAHost, TheyAreNeverABlocksTwoHolders) {
  ASSERT_EQ(later_block(), End::kAcked);
  stage.kill(kSpare);
  EXPECT_NE(later_block(), End::kAcked);
  EXPECT_TRUE(stage.host(kStandby).holds.empty());
}

}  // namespace
}  // namespace ranpool::server
