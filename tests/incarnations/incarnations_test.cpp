#include <gtest/gtest.h>

#include "protocol/incarnation_messages.h"
#include "support/stage.h"

namespace ranpool::protocol {
namespace {

using node::Counter;

class Incarnations : public testing::TestWithParam<std::tuple<NodeId, Life>> {};

TEST_P(Incarnations, ALifeThatGoesBackOrRepeatsIsRaisedAboveAllEarlierOnes) {
  const auto [node, claimed] = GetParam();
  fake::Stage stage;
  stage.start_all();
  for (int restart = 0; restart < 2; ++restart) {
    stage.run_for(millis(5));
    stage.start(node);
  }
  stage.run_for(millis(5));
  ASSERT_EQ(stage.host(node).life(), 3);
  EXPECT_EQ(stage.counter(node, Counter::lives_raised), 0);

  stage.start(node, nullptr, claimed);
  stage.run_for(millis(10));
  EXPECT_EQ(stage.host(node).life(), 4);
  const Slot slot = slot_at(stage.now()) + 5;
  stage.cell().add(slot, 0, 0);
  stage.application.add(0, slot, 0, 0, 4, 4);
  stage.run_for(millis(10));
  EXPECT_EQ(stage.application.delivered.size(), 1);
  EXPECT_EQ(stage.cell().aired.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(EveryKind, Incarnations,
                         testing::Combine(testing::Values(NodeId::server(0), NodeId::site(0),
                                                          NodeId::upper(0)),
                                          testing::Values<Life>(1, 2, 3)));

class Replaced : public testing::TestWithParam<NodeId> {};

/// An upper node is replaced, and its process then has the address again.
class ReplacedUpper : public testing::Test {
 protected:
  static constexpr NodeId kUpper = NodeId::upper(0);

  ReplacedUpper() {
    stage.start_all();
    stage.run_for(millis(100));
    stage.replace(kUpper);
    stage.run_for(millis(20));
    stage.log.clear();
  }
  void expect_to_take_nothing_back() {
    stage.bring_back(kUpper);
    stage.cell().add(slot_at(stage.now()) + 5, 0, stage.cell().mark(0));
    stage.run_for(millis(50));
    EXPECT_EQ(stage.host(kUpper).life(), 1);
    EXPECT_TRUE(stage.sent<Alive>(kUpper).empty());
    EXPECT_TRUE(stage.application.delivered.empty());
  }

  fake::Stage stage;
};

TEST_F(ReplacedUpper, StopsAndTakesNothingBack) {
  expect_to_take_nothing_back();
  EXPECT_GT(stage.counter(kUpper, Counter::replaced), 0);
}

TEST_F(ReplacedUpper, TakesNothingBackWhileItHasNoStore) {
  stage.has_store = false;
  expect_to_take_nothing_back();
}

TEST(ServerOrSite, ThatAnswersAtTheAddressServesWithoutAStore) {
  for (const NodeId node : {NodeId::server(0), NodeId::site(0)}) {
    fake::Stage stage;
    stage.start_all();
    stage.run_for(millis(100));
    stage.kill(NodeId::server(2));
    stage.replace(node);
    stage.run_for(millis(20));
    stage.bring_back(node);
    stage.run_for(millis(200));
    EXPECT_EQ(stage.host(node).life(), 3);
    stage.cell().add(slot_at(stage.now()) + 5, 0, stage.cell().mark(0));
    stage.run_for(millis(20));
    EXPECT_EQ(stage.application.delivered.size(), 1) << node.name();
  }
}

TEST(Server, IsToldThatItsFolderIsRetiredByTheOfficeAlone) {
  for (const NodeId teller : {NodeId::server(1), NodeId::upper(0), NodeId::site(0)}) {
    const NodeId node = NodeId::server(0);
    fake::Stage stage;
    stage.start_all();
    stage.run_for(millis(20));
    const node::FolderId folder = stage.host(node).folder;
    stage.replace(node);
    stage.run_for(millis(20));
    stage.host(teller).known_map().retire(node, folder);
    stage.passes = [&](const fake::Packet& packet, NodeId /*to*/) {
      return !packet.has(Superseded::kType) || packet.envelope.from == teller;
    };
    stage.bring_back(node);
    stage.run_for(millis(120));
    EXPECT_EQ(stage.host(node).known_map().retired_of(node).size(), teller.kind() == NodeKind::kSite ? 0 : 1)
        << teller.name();
  }
}

TEST_P(Replaced, ANodeThatKeepsItsAddressOutlivesAStartBesideIt) {
  fake::Stage stage;
  stage.start_all();
  stage.run_for(millis(100));
  // It has heard nobody, so it has no time.
  const Nanos unset = node::AirClock().at(stage.now());
  for (const NodeId to :
       {NodeId::server(1), GetParam() == NodeId::upper(0) ? NodeId::server(0) : NodeId::upper(0)}) {
    const auto hello = [](Outbox& outbox) { outbox.add(Hello{}); };
    stage.deliver(fake::compose(stage.settings, {GetParam(), 7}, to, unset, hello).at(0), to);
  }
  stage.run_for(millis(100));
  EXPECT_EQ(stage.counter(GetParam(), Counter::replaced), 0);
  EXPECT_EQ(stage.host(GetParam()).life(), 8);
}

INSTANTIATE_TEST_SUITE_P(EveryKind, Replaced,
                         testing::Values(NodeId::server(0), NodeId::site(0), NodeId::upper(0)));

class SitesWord : public testing::TestWithParam<NodeId> {};

TEST_P(SitesWord, NeitherRaisesNorStopsANodeOfTheOffice) {
  fake::Stage stage;
  stage.start_all();
  stage.run_for(millis(100));
  for (int times = 0; times < 2; ++times) {
    stage.say({NodeId::site(0)}, GetParam(), Superseded{stage.host(GetParam()).boot(), UINT32_MAX - 1, 9});
    stage.run_for(millis(10));
  }
  EXPECT_EQ(stage.host(GetParam()).life(), 1);
  EXPECT_EQ(stage.counter(GetParam(), Counter::replaced), 0);
}

INSTANTIATE_TEST_SUITE_P(Office, SitesWord, testing::Values(NodeId::server(0), NodeId::upper(0)));

TEST(Site, TakesAnOfficeWhoseLivesHaveAllGoneBack) {
  fake::Stage stage;
  const std::array office = {NodeId::server(0), NodeId::server(1), NodeId::server(2), NodeId::upper(0)};
  stage.start(NodeId::site(0));
  for (const Life life : {9, 2}) {
    for (const NodeId node : office) stage.start(node, nullptr, life);
    stage.run_for(millis(20));
  }
  stage.cell().add(slot_at(stage.now()) + 5, 0, 0);
  stage.run_for(millis(10));
  EXPECT_EQ(stage.application.delivered.size(), 1);
}

TEST(Replays, OfAnEarlierLifeChangeNothing) {
  fake::Stage stage;
  stage.start_all();
  stage.run_for(millis(5));
  const std::vector<fake::Packet> old = stage.log;
  stage.start_all();
  stage.run_for(millis(5));
  for (const fake::Packet& packet : old) {
    stage.deliver(packet, packet.envelope.to);
    stage.run_for(micros(200));
  }
  for (const NodeId node : {NodeId::server(0), NodeId::server(1), NodeId::site(0), NodeId::upper(0)})
    EXPECT_EQ(stage.host(node).life(), 2);
}

}  // namespace
}  // namespace ranpool::protocol
