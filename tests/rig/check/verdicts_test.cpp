// Breaches that the checker must not pass, and a right answer that it must not blame.

#include "rig/check/story.h"

namespace ranpool::rig {
namespace {

using history::End;
using testing::Contains;

TEST(Verdict, ASurgeThatIsHalfRigLateIsNotKept) {
  // Slots 100 to 119, of which the last ten are missed.
  Story story("[{at_s: 0.05, do: surge, uplink_load: 1, for_s: 0.01}]");
  for (Slot slot = 0; slot < 2000; ++slot) story.good_block(slot, 0, slot);
  for (Slot slot = 110; slot < 120; ++slot) story.end(slot, 1, 0, End::kMissed);
  story.good_block(1999, 1, 0);
  story.node(NodeId::the_switch()).record(history::Late{slot_start(110), slot_end(120)});
  const Report report = story.check();
  EXPECT_EQ(report.json["uplink"]["slots_rig_late"], 10);
  EXPECT_FALSE(report.on_time);
}

TEST(Verdict, ACopyOnAServerThatDiedFortyMillisecondsAgoDoesNotCount) {
  Story story;
  story.save(20, 1, 0);
  story.kill(0, Story::at(20, 800));
  story.ack(100, 1, 0);
  story.deliver(1, 0, Story::at(100, 1300));
  EXPECT_THAT(violations(story.check()), Contains("two_copies: acknowledged before two servers held it"));
}

// A gap that came too soon has the same history, so only word of the operator's act tells them apart.
TEST(Verdict, ADiskThatReturnsAfterAGapMakesItWrongUnlessItHadBeenGivenUp) {
  Story story;
  story.save(10, 9, 0);
  story.ack(10, 9, 0);
  for (const int index : {0, 1}) story.kill(index, millis(20));
  story.node(NodeId::site(1)).record(history::Forgot{millis(30)});
  story.upper().record(history::Gap{9, 0, first_seq(1) - 1, millis(42)});
  story.upper().record(history::Ending{9, first_seq(1) - 1, history::Ending::Step::kEnded, millis(42)});
  story.facts.faults.front().end = millis(60);
  story.server(0).begin_life(2);
  story.hold(0, 9, 0, millis(61));
  const std::vector<history::Stream> streams = story.streams();
  EXPECT_THAT(violations(check_run(story.scenario, story.facts, streams)),
              Contains("two_copies: named as lost, though a server had it"));
  story.facts.returned_spools = {{NodeId::server(0), millis(25), millis(60)}};
  EXPECT_EQ(check_run(story.scenario, story.facts, streams).json["loss"]["named_with_every_copy_gone"], 1);
}

}  // namespace
}  // namespace ranpool::rig
