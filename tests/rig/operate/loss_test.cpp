#include "rig/gather/process_facts.h"
#include "rig/operate/by_hand.h"

namespace ranpool::rig {
namespace {

using testing::HasSubstr;

constexpr NodeId kUpper = NodeId::upper(0);

class LossByHand : public ByHandTest {
 protected:
  void SetUp() override {
    scenario = folder.write(
        "service.yaml",
        "{duration_s: forever, sites: 2, carriers_per_site: 2, pool: {servers: 3, cores_per_server: 1}}");
    configure();
    for (const auto& entry : book.nodes) start(entry.first);
    wait_for(kUpper, "delivered", 50);
    children.erase(kUpper);
    wait_for(NodeId::site(0), "acked", 50);
  }

  /// As its newest life has last saved it.
  std::pair<Life, std::int64_t> saved(NodeId node, const std::string& counter) const {
    std::pair<Life, std::int64_t> newest;
    for (const ProcessFacts& facts : read_process_facts(path(node.name())))
      newest = std::max(newest, {facts.life, facts.counters.at(counter)});
    return newest;
  }
  void wait_for(NodeId node, const std::string& counter, std::int64_t more) const {
    const auto [life, before] = saved(node, counter);
    EXPECT_TRUE(test::eventually([&, life = life, before = before] {
      const auto now = saved(node, counter);
      return now.second >= (now.first == life ? before : 0) + more;
    })) << counter;
  }
  /// They come back together, on machines with nothing but the configuration. So does the upper node, as it
  /// was.
  void replace(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) children.erase(node);
    for (const NodeId node : nodes) {
      std::filesystem::remove_all(path(node.name()));
      start(node);
    }
    start(kUpper);
  }
  int stop_upper() {
    children.at(kUpper).signal(SIGTERM);
    return status_of(children.at(kUpper));
  }
};

TEST_F(LossByHand, EveryServerIsReplacedAndNothingIsLost) {
  replace({NodeId::server(0), NodeId::server(1), NodeId::server(2)});
  wait_for(kUpper, "delivered", 500);
  EXPECT_EQ(stop_upper(), 0);
  EXPECT_THAT(text("upper-0.log"), testing::Not(HasSubstr("critical")));
}

TEST_F(LossByHand, TheUpperNodesHostRebootsAndItsApplicationGoesOnFromItsDisk) {
  std::filesystem::remove(path("upper-0/node-state"));
  start(kUpper);
  wait_for(kUpper, "delivered", 500);
  stop_all();
  Words gather = {"ranpool", "gather", "--out", path("run")};
  for (const auto& entry : book.nodes) gather.push_back(path(entry.first.name()));
  ASSERT_EQ(run(gather), 0) << text();
  run({"ranpool", "check", path("run")});
  const nlohmann::json report = json("run/report.json");
  for (const char* promise : {"in_order", "downlink"}) EXPECT_EQ(report["promises"][promise], true) << text();
  EXPECT_EQ(report["uplink"]["lost"], 0);
}

TEST_F(LossByHand, ASiteGoesWithThemAndItsUpperNodeSaysSo) {
  replace({NodeId::server(0), NodeId::server(1), NodeId::server(2), NodeId::site(0)});
  wait_for(NodeId::site(0), "acked", 50);
  // The page is due after an air second, which is more than a condition is waited for.
  live::sleep_for(static_cast<live::WallNanos>(book.time_scale * live::kWallSecond));
  EXPECT_TRUE(test::eventually([&] {
    return testing::Value(
        text("upper-0.log"),
        testing::ContainsRegex("critical upper-0: 1 sites of which a loss cannot be ruled out"));
  })) << text("upper-0.log");
  EXPECT_EQ(stop_upper(), 1);
}

}  // namespace
}  // namespace ranpool::rig
