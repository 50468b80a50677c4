#include "rig/network/network.h"

#include <gtest/gtest.h>

namespace ranpool::rig {
namespace {

constexpr NodeId kSite = NodeId::site(0);
constexpr NodeId kOwner = NodeId::server(0);
constexpr NodeId kStandby = NodeId::server(1);
// 50,000 bits on the wire: 500 ns at 100 Gbit/s.
constexpr std::size_t kBytes = 6250 - node::kLinkOverheadBytes;

class Net {
 public:
  explicit Net(std::vector<Event> events = {}) : scenario_(with(std::move(events))) {}

  std::vector<Delivery> send(NodeId from, NodeId to, Nanos now = 0, NodeId also_to = {},
                             std::size_t bytes = kBytes) {
    const auto copies = router_.route({.from = from, .to = to, .also_to = also_to}, bytes, now);
    return {copies.begin(), copies.end()};
  }
  const NetworkStats& stats() const { return router_.stats(); }

 private:
  static Scenario with(std::vector<Event> events) {
    Scenario scenario;
    scenario.events = std::move(events);
    return scenario;
  }
  Scenario scenario_;
  Links links_{scenario_.settings};
  Router router_{scenario_, links_, 1};
};

Event during_first_second(Event::Action action) {
  Event event;
  event.action = action;
  event.end = millis(1000);
  return event;
}

TEST(Link, QueuesAlikeAtAnyAge) {
  // The last two are where picoseconds pass 63 and 64 bits.
  for (const Nanos now : {Nanos{-5000}, millis(400LL * 86'400'000), Nanos{9'223'372'036'854'000},
                          Nanos{18'446'744'073'709'000}}) {
    Link link;
    const Link::Rate rate{8};
    EXPECT_EQ(link.carry(1000, now, rate, 2500).value_or(Link::Passage{}).leaves, now + 1000);
    EXPECT_EQ(link.carry(1000, now, rate, 2500).value_or(Link::Passage{}).leaves, now + 2000);
    EXPECT_FALSE(link.carry(1000, now, rate, 2500));
    EXPECT_EQ(link.carry(1000, now + 5000, rate, 2500).value_or(Link::Passage{}).leaves, now + 6000);
  }
}

TEST(Network, ADatagramTakesItsSlowestLinkPlusTheDelay) {
  Net net;
  EXPECT_EQ(net.send(kSite, kOwner).at(0).at, micros(2 + 75));
  EXPECT_EQ(net.send(kOwner, kStandby).at(0).at, 500 + kOfficeDelay);
}

TEST(Network, WhatIsQueuedOnASlowedLinkGoesAtFullRateOnceItIsBack) {
  Event slow = during_first_second(Event::Action::kImpair);
  slow.links = Event::Links::kPool;
  slow.gbps = 0.1;
  slow.end = millis(1);
  Net net({slow});
  EXPECT_NEAR(net.send(kOwner, kStandby).at(0).at, micros(500) + kOfficeDelay, 10);
  EXPECT_NEAR(net.send(kOwner, kStandby).at(0).at, micros(1000) + kOfficeDelay, 10);
  EXPECT_NEAR(net.send(kOwner, kStandby).at(0).at, micros(1000) + 500 + kOfficeDelay, 10);
}

TEST(Network, TheSecondCopyTakesNothingOfTheSharedLink) {
  Net net;
  const auto copies = net.send(kSite, kOwner, 0, kStandby);
  ASSERT_EQ(copies.size(), 2U);
  EXPECT_EQ(copies[1].to, kStandby);
  EXPECT_EQ(net.stats().uplink_bytes, 6250U);
}

TEST(Network, ABurstOverflowsTheSharedQueueAndTheSameBytesPacedDoNot) {
  Net burst;
  Net paced;
  for (int site = 0; site < 240; ++site) {
    burst.send(NodeId::site(site), kOwner);
    paced.send(NodeId::site(site), kOwner, site * kSlotTime / 240);
  }
  EXPECT_EQ(burst.stats().dropped, 240 - (1U << 20) / 6250);
  EXPECT_EQ(paced.stats().dropped, 0U);
  EXPECT_EQ(paced.stats().peak_queue_bytes, 0U);
}

TEST(Network, OnlyTheFronthaulHasAnMtu) {
  Net net;
  EXPECT_TRUE(net.send(kSite, kOwner, 0, {}, 8973).empty());
  EXPECT_EQ(net.send(kSite, kOwner, 0, {}, 8972).size(), 1U);
  EXPECT_EQ(net.send(kOwner, kStandby, 0, {}, 50'000).size(), 1U);
}

TEST(Network, ADatagramForANodeThatDoesNotExistIsCounted) {
  Net net;
  EXPECT_TRUE(net.send(kSite, NodeId::server(40)).empty());
  EXPECT_EQ(net.stats().unroutable, 1U);
}

TEST(Network, AOneWayPartitionLosesOnlyWhatItsNodesSend) {
  Event cut = during_first_second(Event::Action::kPartition);
  cut.nodes = {kOwner};
  cut.from = {kSite};
  cut.one_way = true;
  Net net({cut});
  EXPECT_TRUE(net.send(kOwner, kSite).empty());
  EXPECT_FALSE(net.send(kSite, kOwner).empty());
  EXPECT_FALSE(net.send(kOwner, kStandby).empty());
  EXPECT_FALSE(net.send(kOwner, kSite, cut.end).empty());
}

TEST(Network, APartitionCutsOneCopyAndLeavesTheOther) {
  Event cut = during_first_second(Event::Action::kPartition);
  cut.nodes = {kOwner};
  const auto copies = Net({cut}).send(kSite, kOwner, 0, kStandby);
  ASSERT_EQ(copies.size(), 1U);
  EXPECT_EQ(copies[0].to, kStandby);
}

// 17 pieces at this MTU, in two stripes, each of which outlives one loss.
TEST(Network, ALongDatagramIsLostAsOftenAsItsPiecesWouldLoseIt) {
  Event impair = during_first_second(Event::Action::kImpair);
  impair.links = Event::Links::kAll;
  impair.loss = 0.1;
  Net net({impair});
  int arrived = 0;
  for (int i = 0; i < 10'000; ++i)
    arrived += net.send(kOwner, kStandby, i * micros(50), {}, 150'000).empty() ? 0 : 1;
  EXPECT_NEAR(arrived, 5700, 200);
}

TEST(Network, ImpairmentsHappenAtTheirRatesAndOnTheirLinks) {
  Event impair = during_first_second(Event::Action::kImpair);
  impair.loss = impair.duplicate = impair.corrupt = impair.misroute = 0.1;
  Net net({impair});
  int copies = 0;
  int damaged = 0;
  int astray = 0;
  for (int i = 0; i < 20'000; ++i) {
    ASSERT_EQ(net.send(kOwner, kStandby, micros(10) * i).size(), 1U);
    for (const Delivery& copy : net.send(kSite, kOwner, micros(10) * i)) {
      ++copies;
      damaged += copy.damage != 0 ? 1 : 0;
      astray += copy.to != kOwner ? 1 : 0;
    }
  }
  EXPECT_NEAR(copies, 20'000 * 1.1 * 0.9, 300);
  EXPECT_NEAR(damaged, copies * 0.1, 200);
  EXPECT_NEAR(astray, copies * 0.1, 200);
}

TEST(Network, AnImpairmentThatNamesNodesSparesTheRest) {
  Event impair = during_first_second(Event::Action::kImpair);
  impair.links = Event::Links::kAll;
  impair.nodes = {kOwner};
  impair.loss = 1;
  impair.gbps = 0.1;
  Net net({impair});
  EXPECT_EQ(net.send(kStandby, kSite).at(0).at, Net().send(kStandby, kSite).at(0).at);
  EXPECT_TRUE(net.send(kOwner, kSite).empty());
  EXPECT_TRUE(net.send(kStandby, kOwner).empty());
  const auto copies = net.send(kSite, kOwner, 0, kStandby);
  ASSERT_EQ(copies.size(), 1U);
  EXPECT_EQ(copies[0].to, kStandby);

  impair.loss = 0;
  for (const NodeId slowed : {kOwner, kSite}) {
    impair.nodes = {slowed};
    EXPECT_NEAR(Net({impair}).send(kSite, kOwner).at(0).at, micros(500 + 75), 10);
  }
}

TEST(Network, ReplayDeliversOldCopiesDuringItsWindow) {
  Event replay;
  replay.action = Event::Action::kReplay;
  replay.start = replay.age = millis(2560);
  replay.end = millis(2570);
  Net net({replay});
  const auto copies = net.send(kOwner, kSite);
  ASSERT_EQ(copies.size(), 2U);
  EXPECT_EQ(copies[1].at, copies[0].at + replay.age);
  EXPECT_EQ(net.send(kOwner, kSite, millis(10)).size(), 1U);
}

}  // namespace
}  // namespace ranpool::rig
