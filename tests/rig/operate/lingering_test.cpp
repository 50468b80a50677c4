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
    ASSERT_TRUE(eventually([&] { return duty.is_leaving(); }));
    EXPECT_FALSE(lingering.stop());
    duty.report_left(duty.order());
    EXPECT_TRUE(eventually([&] { return lingering.stop().load(); }));
  }
  EXPECT_FALSE(duty.is_leaving());
}

}  // namespace
}  // namespace ranpool::daemon
