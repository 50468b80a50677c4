// Only a site's own word covers slots that it has skipped.
#include "custody/whole_pool.h"
#include "support/open_bug.h"

namespace ranpool::custody {
namespace {

class OwnWord : public WholePool {
 protected:
  OwnWord() { send(1); }
  /// Returns just before the site goes on.
  void pause_site(Nanos span) {
    stage.stall(kSite, stage.now() + span);
    stage.run_for(span - millis(1));
  }
  void crash_upper_node() {
    stage.run_for(millis(60));
    ASSERT_EQ(at_upper(Counter::vouched_by_site_alone), 0);
    stage.start(kUpper);
  }
  std::int64_t tickets() {
    stage.run_for(millis(600));
    return at_upper(Counter::vouched_by_site_alone);
  }
};

// L8107
TEST_F(OwnWord, RaisesATicketThoughTheUpperNodeCrashesAfterTheRollHasMoved) {
  pause_site(millis(150));
  stage.start(NodeId::server(0));
  stage.kill(NodeId::server(2));
  crash_upper_node();
  EXPECT_EQ(tickets(), 1);
  stage.start(kUpper);
  EXPECT_EQ(tickets(), 0);
}

TEST_F(OwnWord, RaisesNoneAfterSuchACrashIfOnlyOneServerHasRestarted) {
  pause_site(millis(150));
  stage.start(NodeId::server(0));
  crash_upper_node();
  EXPECT_EQ(tickets(), 0);
}

TEST_F(OwnWord, RaisesATicketForAShortPause) {
  const test::OpenBug open_bug("L8108");
  pause_site(millis(50));
  stage.start_servers();
  EXPECT_EQ(tickets(), 1);
}

}  // namespace
}  // namespace ranpool::custody
