// Both holders of a block that the upper node does not ask for are lost, and later its site reboots.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;

using Holders = WholePool;

TEST_F(Holders, AreFoundAgainForABlockBehindAnOpenOne) {
  send(1);
  cell.add(slot_at(stage.now()) + 4, kUser, 2);
  stage.run_for(millis(15));
  ASSERT_TRUE(cell.is_acked(kUser, 2));
  stage.start_servers();
  stage.start(kUpper);
  stage.run_for(millis(100));
  EXPECT_EQ(held(), 2);
  reboot_site();
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0, 2));
}

TEST_F(Holders, AreFoundAgainWhileTheUpperNodeIsAwayAndAfterTheSitesCrash) {
  stage.kill(kUpper);
  send(3);
  for (const bool crashes : {false, true}) {
    if (crashes) stage.start(kSite);
    stage.start_servers();
    stage.run_for(millis(100));
    EXPECT_EQ(held(), 6);
  }
  reboot_site();
  stage.start(kUpper);
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2));
}

TEST_F(Holders, NeedNoDecodingWhileOneIsLeft) {
  stage.kill(kUpper);
  send(3);
  stage.start(NodeId::server(0));
  stage.run_for(millis(200));
  for (int server = 0; server < stage.settings.servers; ++server)
    EXPECT_EQ(stage.counter(NodeId::server(server), Counter::redecoded_blocks), 0);
}

}  // namespace
}  // namespace ranpool::custody
