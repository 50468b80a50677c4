#include "custody/whole_pool.h"
#include "support/open_bug.h"

namespace ranpool::custody {
namespace {

TEST_F(WholePool, ASiteIsServedAgainAfterAFaultyOneAskedForTheLastGeneration) {
  stage.kill(kSite);
  stage.play({kSite, 2}, kUpper, [&](protocol::Outbox& outbox) {
    outbox.add(protocol::RunContext{77});
    outbox.add(
        protocol::RunStart{.upper = stage.host(kUpper).boot(), .least = generation_of(~Seq{0}) - 0x10000});
    outbox.add(protocol::PairNotice{
        slot_at(stage.now()), {NodeId::server(0), NodeId::server(1)}, protocol::PairNotice::Phase::kFresh});
  });
  stage.run_for(millis(20));
  reboot_site();
  stage.run_for(millis(300));
  const test::OpenBug bug("S566");
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 0);
}

}  // namespace
}  // namespace ranpool::custody
