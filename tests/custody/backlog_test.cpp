// What servers tell the upper node while its application is far behind.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

protocol::Settings many_users() {
  protocol::Settings settings = fake::small_pool();
  settings.users_per_carrier = 16;
  settings.held_bytes = 64 << 20;
  return settings;
}

class Backlog : public WholePool {
 protected:
  Backlog() : WholePool(many_users()) {}
};

TEST_F(Backlog, ACensusNamesOneBlockOfEachUserHoweverManyAreHeld) {
  constexpr UserId kUsers = 24;
  constexpr Seq kBlocks = 64;
  stage.logging = false;
  application.syncs = false;
  Slot slot = slot_at(stage.now()) + 4;
  for (Seq seq = 0; seq < kBlocks; ++seq) {
    for (UserId user = 0; user < kUsers; ++user) cell.add(slot++, user, seq);
  }
  stage.run_until(slot_start(slot) + millis(10));
  ASSERT_EQ(cell.mark(kUsers - 1), kBlocks);

  stage.logging = true;
  stage.start(kSite);
  stage.run_for(millis(100));
  std::vector<std::size_t> entries;
  for (const protocol::Holding& holding : stage.sent<protocol::Holding>())
    entries.push_back(holding.length / wire_size<protocol::Held>());
  EXPECT_THAT(entries, testing::Contains(kUsers));
  EXPECT_THAT(entries, testing::Each(testing::Le(kUsers)));
}

}  // namespace
}  // namespace ranpool::custody
