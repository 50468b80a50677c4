// What the upper node asks of servers while its application is far behind.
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

TEST_F(Backlog, AClosingSweepAsksAboutFewOfItsBlocksAtOnce) {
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
  stage.start(NodeId::server(2), nullptr, 1);
  stage.run_for(millis(100));
  std::vector<std::size_t> questions;
  for (const fake::Packet& packet : stage.log) {
    packet.for_each(protocol::Census::kType, [&](Bytes payload, Slot /*slot*/) {
      protocol::for_each_entry<protocol::Census>(payload, [&](const protocol::Census& census, Bytes blocks) {
        if (!census.wants_masks) return true;
        std::size_t& about_backlog = questions.emplace_back();
        return protocol::for_each_entry<protocol::BlockId>(blocks, [&](const protocol::BlockId& from) {
          about_backlog += from.user < kUsers && from.seq < kBlocks ? 1 : 0;
        });
      });
    });
  }
  EXPECT_THAT(questions, testing::Contains(testing::Gt(0)));
  EXPECT_THAT(questions, testing::Each(testing::Le(8)));
}

}  // namespace
}  // namespace ranpool::custody
