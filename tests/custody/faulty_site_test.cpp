#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

constexpr Generation kLast = generation_of(~Seq{0}) - 0x10000;

class StolenKey : public WholePool {
 protected:
  void ask_for(Generation least) {
    stage.kill(kSite);
    stage.play({kSite, 2}, kUpper, [&](protocol::Outbox& outbox) {
      outbox.add(protocol::RunContext{77});
      outbox.add(protocol::RunStart{.upper = stage.host(kUpper).boot(), .least = least});
      outbox.add(protocol::PairNotice{
          slot_at(stage.now()), {NodeId::server(0), NodeId::server(1)}, protocol::PairNotice::Phase::kFresh});
    });
  }
  void expect_users_after_a_reboot(Nanos within) {
    stage.run_for(millis(20));
    reboot_site();
    stage.run_for(within);
    EXPECT_EQ(stage.counter(kSite, Counter::joining), 0);
  }
};

TEST_F(StolenKey, ThatAsksForTheLastGenerationLeavesItsSiteSome) {
  ask_for(kLast);
  expect_users_after_a_reboot(millis(300));
}

TEST_F(StolenKey, ThatMarksTheLastGenerationLeavesItsSiteSome) {
  stage.say({kSite}, kUpper, stage.run(), protocol::Mark{{0, first_seq(kLast)}});
  expect_users_after_a_reboot(millis(300));
}

TEST_F(StolenKey, ThatSendsABlockOfTheLastGenerationLeavesItsSiteSome) {
  stage.cell().add(slot_at(stage.now()) + 4, 0, stage.cell().marks[0] = first_seq(kLast));
  expect_users_after_a_reboot(millis(300));
}

TEST_F(StolenKey, ThatTakesAllThatItMayCostsItsSiteSeconds) {
  stage.logging = false;
  const Generation most = generation_of(~Seq{0}) / 2;
  ask_for(most);
  expect_users_after_a_reboot(millis(4300));
  EXPECT_GT(generation_of(stage.cell().mark(0)), most);
}

}  // namespace
}  // namespace ranpool::custody
