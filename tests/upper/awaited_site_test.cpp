#include "node/awaited_site.h"

#include <gtest/gtest.h>

#include "support/fake_host.h"

namespace ranpool::node {
namespace {

/// Returns how many lines are logged of waits of 200 ms, with such breaks.
std::size_t lines_with_breaks(Nanos each) {
  fake::Host host;
  AwaitedSite awaited(NodeId::server(0), host);
  for (int wait = 0; wait < 10; ++wait) {
    for (Slot tick = 0; tick < slot_at(millis(200)); ++tick) awaited.tick(0, true);
    for (Slot tick = 0; tick < slot_at(each); ++tick) awaited.tick(std::nullopt, true);
  }
  return host.logged.size();
}

TEST(AwaitedSite, IsNamedThoughItStallsNowAndThen) { EXPECT_EQ(lines_with_breaks(millis(30)), 1); }

TEST(AwaitedSite, IsNotNamedForShortWaitsThatAreFarApart) { EXPECT_EQ(lines_with_breaks(millis(600)), 0); }

TEST(AwaitedSite, StaysTheCauseOfADrainThroughABreakAndNotBeyondItsEnd) {
  fake::Host host;
  AwaitedSite awaited(NodeId::server(0), host);
  host.counters().set(Counter::draining, 1);
  awaited.tick(3, true);
  awaited.tick(std::nullopt, true);
  EXPECT_EQ(host.counters().get(Counter::awaited_site), 4);
  host.counters().set(Counter::draining, 0);
  awaited.tick(std::nullopt, true);
  EXPECT_EQ(host.counters().get(Counter::awaited_site), 0);
}

}  // namespace
}  // namespace ranpool::node
