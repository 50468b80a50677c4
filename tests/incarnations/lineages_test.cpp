#include <gtest/gtest.h>

#include "support/stage.h"

namespace ranpool::protocol {
namespace {

using node::Counter;

class Lineage : public testing::TestWithParam<NodeId> {
 protected:
  Lineage() {
    stage.keeps_lineages = true;
    stage.logging = false;
    stage.start_all();
    stage.run_for(millis(20));
  }

  void restart_its_peers() {
    for (const NodeId peer : {NodeId::server(1), NodeId::server(2), NodeId::upper(0), NodeId::server(0)}) {
      if (peer != node) stage.start(peer);
    }
  }
  bool has_stopped() { return stage.counter(node, Counter::replaced) > 0; }

  fake::Stage stage;
  const NodeId node = GetParam();
};

TEST_P(Lineage, AReplacedFolderStopsWhateverItsLifeThoughAllPeersHaveRestarted) {
  stage.replace(node);
  stage.run_for(millis(20));
  stage.bring_back(node);
  restart_its_peers();
  stage.start(node, nullptr, 1000);
  stage.run_for(millis(20));
  EXPECT_TRUE(has_stopped());
}

TEST_P(Lineage, AFolderThatWasNotReplacedCarriesOnWhateverItsLife) {
  for (const Life life : {50, 1, 51}) {
    restart_its_peers();
    stage.start(node, nullptr, life);
    stage.run_for(millis(20));
    EXPECT_FALSE(has_stopped());
    EXPECT_GE(stage.host(node).life(), 50);
    EXPECT_EQ(stage.host(node).lineages()->own(), 1);
  }
}

TEST_P(Lineage, ANewFolderTakesOverThoughItsClockIsBehindAndItsPeersHaveRestarted) {
  for (const Life life : {50, 1}) {
    stage.destroy(node);
    restart_its_peers();
    stage.start(node, nullptr, life);
    stage.run_for(millis(150));
    EXPECT_FALSE(has_stopped());
  }
  EXPECT_GT(stage.host(node).lineages()->own(), 50);
  stage.start(node);
  stage.run_for(millis(20));
  EXPECT_FALSE(has_stopped());
}

TEST_P(Lineage, AFirstStartThatIsReplacedAtOnceStops) {
  stage.replace(node);
  stage.run_for(millis(10));
  stage.bring_back(node);
  stage.run_for(millis(10));
  EXPECT_TRUE(has_stopped());
}

TEST(Upper, TakesNoBlockUntilAServerHasRecognisedItsStart) {
  fake::Stage stage;
  stage.keeps_lineages = true;
  stage.start_all();
  stage.run_for(millis(20));
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return packet.envelope.from != NodeId::upper(0) || to.kind() == NodeKind::kSite;
  };
  stage.start(NodeId::upper(0));
  stage.cell().add(slot_at(stage.now()) + 5, 0, 0);
  stage.run_for(millis(50));
  EXPECT_TRUE(stage.application.delivered.empty());
  stage.passes = {};
  stage.run_for(millis(50));
  EXPECT_EQ(stage.application.delivered.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(EveryKind, Lineage,
                         testing::Values(NodeId::server(0), NodeId::site(0), NodeId::upper(0)));

}  // namespace
}  // namespace ranpool::protocol
