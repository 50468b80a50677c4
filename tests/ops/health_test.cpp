#include "ops/health.h"

#include <gtest/gtest.h>

namespace ranpool::ops {
namespace {

using node::Counter;

void talk(node::Counters& counters) {
  counters.add(Counter::fresh_datagrams);
  counters.add(Counter::datagrams_out);
}

void look(Health& health, int times, Nanos last_act) {
  for (int time = 0; time < times; ++time) health.look(last_act);
}

TEST(Health, OnlyANodeThatHasRunAndStandsStillIsUnhealthy) {
  node::Counters counters;
  Health health({{NodeId::server(1), &counters}}, 1);
  look(health, 100, kLongAgo);
  EXPECT_EQ(health.why_unhealthy(), "");
  talk(counters);
  look(health, Health::kPatience, millis(5));
  EXPECT_EQ(health.why_unhealthy(), "");
  health.look(millis(5));
  EXPECT_EQ(health.why_unhealthy(), "server-1: it has been stuck for 10 s\n");
  EXPECT_EQ(health.why_unready(), health.why_unhealthy());
  health.look(millis(6));
  EXPECT_EQ(health.why_unhealthy(), "");
}

TEST(Health, AServerWithOneStuckPartIsUnhealthy) {
  node::Counters counters;
  Health health({{NodeId::server(1), &counters}}, 1);
  counters.set(Counter::stuck_parts, 1);
  for (int second = 1; second < Health::kPatience; ++second) health.look(millis(second));
  EXPECT_EQ(health.why_unhealthy(), "");
  health.look(millis(20));
  EXPECT_EQ(health.why_unhealthy(), "server-1: a part of it has been stuck for 10 s\n");
  counters.set(Counter::stuck_parts, 0);
  health.look(millis(21));
  EXPECT_EQ(health.why_unhealthy(), "");
}

TEST(Health, ASlotOfStretchedTimeIsNoStandstill) {
  const node::Counters counters;
  Health health({{NodeId::server(1), &counters}}, 100'000);
  look(health, 100, millis(5));
  EXPECT_EQ(health.why_unhealthy(), "");
}

TEST(Health, AProcessIsReadyFromItsFirstExchangeToItsStopIfAllItsNodesAre) {
  node::Counters first;
  node::Counters second;
  // In an earlier life.
  talk(first);
  Health health({{NodeId::site(0), &first}, {NodeId::site(1), &second}}, 1);
  first.add(Counter::datagrams_out);
  EXPECT_EQ(health.why_unready(), "site-0: it has not talked with another node yet\n");
  talk(first);
  second.set(Counter::draining, 1);
  EXPECT_EQ(health.why_unready(), "site-1: it is draining\n");
  second.set(Counter::draining, 0);
  EXPECT_EQ(health.why_unready(), "");
  health.note_stop_asked();
  EXPECT_EQ(health.why_unready(), "site-0: it is stopping\n");
  EXPECT_EQ(health.why_unhealthy(), "");
}

}  // namespace
}  // namespace ranpool::ops
