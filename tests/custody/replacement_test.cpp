// A node is replaced while it is only cut off, and comes back.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Replacement : public WholePool {
 protected:
  Replacement() : pair(protocol::Placement(stage.settings).pair(0)) {
    stage.logging = false;
    third = NodeId::server(3 - pair.owner.index() - pair.standby.index());
  }

  /// Whether the site that has the address gets an ACK within that time.
  bool is_served_within(Nanos span) {
    fake::Cell& present = stage.cell();
    const Seq mark = present.mark(kUser);
    for (const Nanos end = stage.now() + span; stage.now() < end && present.mark(kUser) == mark;) {
      present.add(slot_at(stage.now()) + 4, kUser, mark);
      stage.run_for(millis(5));
    }
    return present.mark(kUser) != mark;
  }
  /// The site's users end without the third server's knowledge, and its first start returns.
  void replace_the_site_briefly() {
    send(1);
    cut_off({third});
    stage.replace(kSite);
    stage.run_for(millis(150));
    ASSERT_EQ(std::ssize(application.ends), stage.settings.users_per_site());
    stage.kill(kUpper);
    stage.bring_back(kSite);
  }

  protocol::Pair pair;
  NodeId third;
};

TEST_F(Replacement, OfASiteLosesNothingThatItsFirstStartStillAcknowledges) {
  replace_the_site_briefly();
  // No server that is left has heard of the other start.
  stage.start(pair.owner);
  stage.start(pair.standby);
  cut_off({});
  ASSERT_TRUE(is_served_within(millis(100)));
  stage.start(kUpper);
  stage.run_for(millis(200));
  EXPECT_THAT(delivered(), ElementsAre(0));
  EXPECT_THAT(late(), ElementsAre(1));
  EXPECT_EQ(held(), 0);
}

class ReplacedServer : public Replacement, public testing::WithParamInterface<bool> {};

TEST_P(ReplacedServer, LosesNoBlockThatASilentHolderHas) {
  const bool upper_restarts = GetParam();
  cut_off({kUpper, third});
  stage.replace(pair.owner);
  stage.run_for(millis(110));
  send(1);
  cut_off({pair.standby});
  stage.bring_back(pair.owner);
  if (upper_restarts) stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(300));
  EXPECT_THAT(delivered(), IsEmpty());
  cut_off({});
  stage.run_for(millis(100));
  EXPECT_EQ(delivered().size() + late().size(), 1);
  EXPECT_EQ(held(), 0);
}

INSTANTIATE_TEST_SUITE_P(UpperNode, ReplacedServer, testing::Bool());

}  // namespace
}  // namespace ranpool::custody
