// A server is ready, and its drain is done, only when each site that runs has confirmed the new roll.
#include "custody/whole_pool.h"
#include "protocol/roll_messages.h"
#include "support/open_bug.h"

namespace ranpool::custody {
namespace {

constexpr NodeId kServer = NodeId::server(1);

class ConfirmedRolls : public WholePool {
 protected:
  node::Duty& duty() { return stage.host(kServer).duty(kServer); }
  bool drains_within(Nanos span) {
    duty().set_leaving(true);
    stage.run_for(span);
    return duty().has_left();
  }
  bool awaits_site() { return stage.counter(kServer, Counter::awaited_site) == 1; }
  void lose(std::uint8_t type) {
    stage.passes = [type](const fake::Packet& packet, NodeId /*to*/) { return !packet.has(type); };
  }
  void expect_it_to_serve() {
    stage.kill(NodeId::server(0));
    stage.run_for(millis(20));
    send(2);
  }
  /// The servers still have a third.
  void leave_the_site_no_other_pair() {
    stage.passes = [this](const fake::Packet& packet, NodeId to) {
      const auto concerns = [&](NodeId node) { return to == node || packet.envelope.from == node; };
      return !concerns(kSite) || (!is_stalled_ && !concerns(NodeId::server(2)));
    };
  }
  void stall_the_site() {
    is_stalled_ = true;
    stage.run_for(millis(60));
    is_stalled_ = false;
  }

 private:
  bool is_stalled_ = false;
};

TEST_F(ConfirmedRolls, ADrainWaitsForASiteThatLacksTheNewRoll) {
  lose(protocol::Roll::kType);
  EXPECT_FALSE(drains_within(millis(700)));
  EXPECT_TRUE(awaits_site());
  EXPECT_EQ(stage.counter(kServer, Counter::out_of_service), 0);
  cut_off({});
  EXPECT_TRUE(drains_within(millis(30)));
  EXPECT_FALSE(awaits_site());
}

TEST_F(ConfirmedRolls, ASiteThatCannotMoveIsNotLeftInItsStall) {
  leave_the_site_no_other_pair();
  ASSERT_FALSE(drains_within(millis(200)));
  stall_the_site();
  EXPECT_FALSE(drains_within(millis(100)));
  send(2);
}

TEST_F(ConfirmedRolls, NorIsOneThatStallsAsTheDrainBegins) {
  const test::OpenBug open("H7202");
  leave_the_site_no_other_pair();
  duty().set_leaving(true);
  stall_the_site();
  EXPECT_FALSE(drains_within(millis(300)));
}

TEST_F(ConfirmedRolls, ADrainEndsWhileTheSiteIsDown) {
  stage.kill(kSite);
  EXPECT_TRUE(drains_within(millis(120)));
}

TEST_F(ConfirmedRolls, AServerThatIsCalledBackIsReadyOnlyOnceTheSiteMayUseIt) {
  ASSERT_TRUE(drains_within(millis(50)));
  lose(protocol::RollQuestion::kType);
  duty().set_leaving(false);
  stage.run_for(millis(200));
  lose(protocol::Roll::kType);
  stage.run_for(millis(200));
  EXPECT_TRUE(awaits_site());
  cut_off({});
  stage.run_for(millis(30));
  EXPECT_FALSE(awaits_site());
  expect_it_to_serve();
}

TEST_F(ConfirmedRolls, ALateWordOfADrainKeepsNoServerFromTheRoll) {
  ASSERT_TRUE(drains_within(millis(50)));
  const protocol::RollQuestion late = stage.sent<protocol::RollQuestion>().back();
  ASSERT_TRUE(late.is_leaving);
  duty().set_leaving(false);
  stage.run_for(millis(30));
  stage.say({kServer}, kUpper, late);
  stage.run_for(millis(30));
  expect_it_to_serve();
}

TEST_F(ConfirmedRolls, ASiteThatCrashesAfterADrainKeepsItsWarrant) {
  application.syncs = false;
  send(2);
  ASSERT_TRUE(drains_within(millis(50)));
  stage.kill(kSite);
  show_map(kUpper, {1, {{kServer, {.is_drained = true}}}});
  stage.run_for(millis(300));
  EXPECT_TRUE(protocol::Warrant::is_held(stage.sent<protocol::Permit>().back().number));
}

}  // namespace
}  // namespace ranpool::custody
