// A whole small pool with blocks of 273 PRBs and four layers, which need long datagrams.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using protocol::BlockCheck;
using testing::ElementsAre;

class LargeBlocks : public WholePool, public testing::WithParamInterface<BlockCheck> {
 protected:
  explicit LargeBlocks(const protocol::Settings& settings = four_layers()) : WholePool(settings) {
    stage.logging = false;
    stage.kill(kUpper);
  }
  static protocol::Settings four_layers() {
    protocol::Settings settings = fake::small_pool();
    settings.carriers_per_site = 1;
    settings.cores_per_server = 16;
    settings.phy.antennas = settings.ul_layers = 4;
    settings.block_check = GetParam();
    return settings;
  }

  void send_large(int attempts) {
    for (; attempts > 0 && cell.mark(kUser) == 0; --attempts) {
      const Slot slot = slot_at(stage.now()) + 4;
      cell.add(slot, kUser, 0, phy::kMaxPrbs, phy::kMaxMcs, 4).waited = UINT8_MAX;
      stage.run_until(stage.settings.deadline_of(slot));
    }
    ASSERT_EQ(cell.ended.back().outcome.end, history::End::kAcked);
  }
  void expect_delivery() {
    stage.start(kUpper);
    stage.run_for(millis(200));
    ASSERT_THAT(delivered(), ElementsAre(0));
    EXPECT_EQ(application.delivered[0].bytes.size(), protocol::checked_bytes(GetParam(), 147'483));
    EXPECT_EQ(held(), 0);
  }
};

TEST_P(LargeBlocks, OutliveTheirSiteAndBothOfTheirFirstHoldersInTurn) {
  send_large(1);
  reboot_site();
  for (const int server : {0, 1}) {
    stage.kill(NodeId::server(server));
    stage.run_for(millis(20));
    stage.start(NodeId::server(server));
    stage.run_for(millis(20));
  }
  expect_delivery();
}

TEST_P(LargeBlocks, AreRecalledFromTheirSite) {
  send_large(1);
  stage.start_servers();
  expect_delivery();
}

class LargeBlocksInParts : public LargeBlocks {
 protected:
  LargeBlocksInParts() : LargeBlocks(slow()) {}
  static protocol::Settings slow() {
    protocol::Settings settings = four_layers();
    settings.cores_per_server = 4;
    settings.kept_bytes = 1 << 20;
    settings.phy.kind = phy::Config::Kind::kTunable;
    settings.phy.us_per_block = 400;
    return settings;
  }
};

TEST_P(LargeBlocksInParts, GoToTheirSiteAsTheirOwnThirdCopy) {
  int parts = 0;
  stage.on_arrival = [&](const fake::Packet& packet, NodeId /*to*/) {
    parts += packet.has(protocol::DecodedPart::kType) ? 1 : 0;
  };
  send_large(200);
  EXPECT_GT(parts, 0);
  stage.start_servers();
  expect_delivery();
}

INSTANTIATE_TEST_SUITE_P(Checks, LargeBlocks, testing::Values(BlockCheck::kPool, BlockCheck::kCrc));
INSTANTIATE_TEST_SUITE_P(Checks, LargeBlocksInParts, testing::Values(BlockCheck::kPool, BlockCheck::kCrc));

}  // namespace
}  // namespace ranpool::custody
