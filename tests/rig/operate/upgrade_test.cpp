#include "released/released.h"
#include "rig/gather/process_facts.h"

namespace ranpool::rig {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// Today's nodes in the folder that those of 0.1.0 left, at ports that are free here.
class Upgrade : public Released {
 protected:
  void start_all(std::optional<live::WallNanos> epoch) {
    book = live::read_address_book(path("by-hand/network.yaml"));
    book.epoch = epoch.value_or(book.epoch);
    book.switch_uplink.clear();
    book.switch_downlink.clear();
    for (auto& [id, address] : book.nodes) address = hold_port(id);
    live::write_address_book(path("by-hand/network.yaml"), book, {});
    fs::remove(path("by-hand/pool-map.json"));
    fs::rename(path("by-hand/node-keys"), path("keys"));
    for (const auto& [node, address] : book.nodes) {
      fs::create_directory_symlink(path("by-hand"), path(node.name()));
      start(node);
    }
  }
  /// Returns the history, as `output`.
  void stop_after_deliveries(std::uint64_t count) {
    EXPECT_TRUE(test::eventually([&] {
      return std::ranges::any_of(read_process_facts(path("by-hand")),
                                 [&](const ProcessFacts& facts) { return facts.blocks_delivered >= count; });
    }));
    for (const auto& [node, child] : children) child.signal(SIGTERM);
    for (auto& [node, child] : children) statuses[node] = status_of(child);
    ASSERT_EQ(run({"ranpool", "history", path("by-hand")}), 0) << text();
  }

  std::map<NodeId, int> statuses;
};

TEST_F(Upgrade, AConfiguredFolderCarriesTraffic) {
  for (const char* output : {"history", "facts", "spool"}) fs::remove_all(path("by-hand/") + output);
  start_all(live::wall_now() + 3 * live::kWallSecond);
  stop_after_deliveries(10);
  EXPECT_THAT(statuses, testing::Each(testing::Pair(testing::_, 0)));
  EXPECT_THAT(text(), HasSubstr(R"("ev":"air")"));
}

TEST_F(Upgrade, TheSpoolsAreDeliveredThoughEveryNodesStateIsOfNoUse) {
  if (live::wall_now() < live::read_address_book(path("by-hand/network.yaml")).epoch)
    GTEST_SKIP() << "this host's clock is before the spools' slot 0";
  ASSERT_EQ(run({"tar", "-xf", path("by-hand-state.tar.gz"), "-C", path("by-hand")}), 0) << text();
  start_all({});
  const Blocks acked = blocks("by-hand.jsonl", "end", "acked");
  stop_after_deliveries(acked.size());
  EXPECT_EQ(blocks("output", "ev", "deliver"), acked);
  EXPECT_EQ(blocks("output", "end", "acked"), acked) << "the old history goes on in the new";
}

}  // namespace
}  // namespace ranpool::rig
