#include <gmock/gmock.h>
#include <sys/mman.h>

#include "daemon/state/node_memory.h"

namespace ranpool::daemon {
namespace {

using node::Counter;

constexpr NodeId kSite = NodeId::site(1);

class State : public testing::Test {
 protected:
  void provide_for(NodeId node, double time_scale = 1) const {
    PartTable table(file);
    for (const Need& need : own_needs({}, time_scale, node, 100)) provide(table, need);
  }

  live::Descriptor file{memfd_create("state", MFD_CLOEXEC)};
};

TEST_F(State, CountersThatAnotherReleaseListedOtherwiseAreCarriedOverByName) {
  const std::string_view names = "missed since_removed acked ";
  const std::array<std::int64_t, 3> values = {3, 4, 5};
  PartTable table(file);
  table.add(kSite, Part::kCounters, sizeof values,
            {reinterpret_cast<const std::uint8_t*>(values.data()), sizeof values});
  table.add(kSite, Part::kCounterNames, names.size(),
            {reinterpret_cast<const std::uint8_t*>(names.data()), names.size()});
  provide_for(kSite);
  const NodeMemory memory(file);
  EXPECT_EQ(memory.counters(kSite).get(Counter::missed), 3);
  EXPECT_EQ(memory.counters(kSite).get(Counter::acked), 5);
  EXPECT_EQ(memory.counters(kSite).get(Counter::failed), 0);
}

TEST_F(State, ANewNodeMovesNothingAndARestartAddsNothing) {
  provide_for(kSite);
  const NodeMemory running(file);
  running.surviving(kSite)[99] = 7;
  provide_for(NodeId::site(0));
  const std::uint64_t end = PartTable(file).end();
  provide_for(kSite, 100);
  EXPECT_EQ(PartTable(file).end(), end);
  running.counters(kSite).add(Counter::acked);
  const NodeMemory later(file);
  EXPECT_EQ(later.surviving(kSite)[99], 7);
  EXPECT_EQ(later.counters(kSite).get(Counter::acked), 1);
  EXPECT_THAT(later.surviving(NodeId::site(0)), testing::Each(0));
}

}  // namespace
}  // namespace ranpool::daemon
