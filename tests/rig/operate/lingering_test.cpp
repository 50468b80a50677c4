#include "daemon/lingering.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "support/loopback.h"

namespace ranpool::daemon {
namespace {

using test::eventually;

TEST(Lingering, AnOrderToServeDoesNotCallOffASitesStop) {
  const std::vector<NodeId> nodes = {NodeId::site(0)};
  const live::Descriptor file(memfd_create("state", MFD_CLOEXEC));
  PartTable table(file);
  for (const Need& need : common_needs({})) provide(table, need);
  for (const Need& need : own_needs({}, 1, nodes[0], 100)) provide(table, need);
  const NodeMemory memory(file);
  node::Duty& duty = memory.control(nodes[0]).duty;
  std::atomic<bool> asked = false;
  {
    const Lingering lingering(asked, memory, nodes, {live::wall_now() - live::kWallSecond, 40}, 0, [] {});
    asked = true;
    ASSERT_TRUE(eventually([&] { return duty.is_leaving(); }));
    // As the follower does with the first pool map that it reads.
    duty.set_leaving(false);
    ASSERT_TRUE(duty.is_leaving());
    EXPECT_FALSE(lingering.stop());
    duty.report_left(duty.order());
    EXPECT_TRUE(eventually([&] { return lingering.stop().load(); }));
  }
  EXPECT_FALSE(duty.is_leaving());
}

TEST(Lingering, ADrainThatIsCalledOffDuringAStopEndsOnlyAfterIt) {
  node::Duty duty;
  duty.set_leaving(true);
  duty.report_left(duty.order());
  duty.leave_to_stop();
  EXPECT_TRUE(duty.has_left());
  duty.set_leaving(false);
  EXPECT_TRUE(duty.is_leaving());
  duty.forget_stop();
  EXPECT_FALSE(duty.is_leaving());

  duty.leave_to_stop();
  duty.set_leaving(true);
  duty.forget_stop();
  EXPECT_TRUE(duty.is_leaving());
  duty.set_leaving(false);
  EXPECT_FALSE(duty.is_leaving());
}

TEST(Lingering, AnUpperNodeWithNothingToDeliverWaitsForItsSitesSeals) {
  const std::vector<NodeId> nodes = {NodeId::upper(0)};
  const live::Descriptor file(memfd_create("state", MFD_CLOEXEC));
  PartTable table(file);
  for (const Need& need : common_needs({})) provide(table, need);
  for (const Need& need : own_needs({}, 1, nodes[0], 100)) provide(table, need);
  const NodeMemory memory(file);
  memory.counters(nodes[0]).set(node::Counter::sites_serving, 1);
  const live::Timebase timebase{live::wall_now() - live::kWallSecond, 40};
  std::atomic<bool> asked = false;
  const Lingering lingering(asked, memory, nodes, timebase, 0, [] {});
  const Nanos later = timebase.now() + Lingering::kLongest / 4;
  asked = true;
  ASSERT_TRUE(eventually([&] { return timebase.now() > later; }));
  EXPECT_FALSE(lingering.stop());
  memory.counters(nodes[0]).set(node::Counter::sites_serving, 0);
  EXPECT_TRUE(eventually([&] { return lingering.stop().load(); }));
}

}  // namespace
}  // namespace ranpool::daemon
