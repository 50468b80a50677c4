#include "rig/gather/process_facts.h"
#include "rig/launch/deployment.h"
#include "rig/operate/by_hand.h"

// The sanitizers stand in for clock_gettime themselves.
#ifdef RANPOOL_HOST_MOCK

namespace ranpool::rig {
namespace {

class WrongClocks : public ByHandTest {
 protected:
  void start_all() {
    start_in_time([&] { start_with_their_clocks(); });
  }

  void start_with_their_clocks() {
    for (const auto& [node, offset] : ahead) {
      const live::WallNanos lead = live::Timebase(0, book.time_scale).wall_span(offset);
      const std::string clock =
          folder.write(node.name() + ".clock", {reinterpret_cast<const char*>(&lead), sizeof lead});
      wrappers[node] = {"env", "LD_PRELOAD=" RANPOOL_HOST_MOCK, "HOST_CLOCK=" + clock};
    }
    start_every_node();
  }

  void stop_and_check() {
    let_run_until(millis(200));
    stop_all();
    for (const auto& [node, offset] : ahead) {
      const ProcessFacts facts = read_process_facts(path(node.name())).at(0);
      EXPECT_LT(std::abs(facts.correction.last + offset), micros(300)) << node.name();
    }
    Words gather = {"ranpool", "gather", "--out", path("run")};
    for (const auto& entry : book.nodes) gather.push_back(path(entry.first.name()));
    ASSERT_EQ(run(gather), 0) << text();
    EXPECT_THAT(run({"ranpool", "check", path("run")}), testing::AnyOf(0, 1)) << text();
    for (const char* promise : {"one_outcome", "two_copies", "in_order", "downlink"}) {
      EXPECT_EQ(json("run/report.json")["promises"][promise], true) << text();
    }
  }

  std::map<NodeId, Nanos> ahead;
};

TEST_F(WrongClocks, AreCorrectedByTheNodesAndAgainInTheGatheredHistory) {
  ahead = {{NodeId::server(1), millis(3)}, {NodeId::upper(0), millis(-4)}};
  start_all();
  stop_and_check();
  for (const ClockOffset& clock : read_run_facts(path("run")).clocks) {
    const Nanos real = ahead.contains(clock.node) ? ahead.at(clock.node) : 0;
    EXPECT_LE(std::abs(clock.offset - real), clock.doubt + micros(1)) << clock.node.name();
    EXPECT_LT(clock.doubt, micros(300)) << clock.node.name();
  }
}

TEST_F(WrongClocks, ThatAreFarOutGiveWayToThePoolsTime) {
  ahead = {{NodeId::server(0), millis(37'000)}, {NodeId::upper(0), millis(3'600'000)}};
  start_all();
  stop_and_check();
  EXPECT_GT(json("run/report.json")["uplink"]["delivered"], 100);
  for (const ClockOffset& clock : read_run_facts(path("run")).clocks) {
    const Nanos real = ahead.contains(clock.node) ? ahead.at(clock.node) : 0;
    EXPECT_LT(std::abs(clock.offset - real), micros(600)) << clock.node.name();
  }
}

TEST_F(WrongClocks, DoNotMisdateASiteThatRebootsAfterTheOfficeHasSteppedBack) {
  for (const NodeId node : {NodeId::server(0), NodeId::server(1), NodeId::server(2), NodeId::upper(0)})
    ahead[node] = millis(2);
  start_all();
  sleep_until(millis(80));
  children.erase(NodeId::site(0));
  std::filesystem::remove(path("site-0") + "/" + kStateFile);
  start(NodeId::site(0));
  stop_and_check();
}

}  // namespace
}  // namespace ranpool::rig

#endif
