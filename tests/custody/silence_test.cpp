// A site reboots while servers are silent, which proves nothing of what they hold.
#include <set>

#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

protocol::Settings four_servers() {
  protocol::Settings settings = fake::small_pool();
  settings.servers = 4;
  return settings;
}

class Silence : public WholePool {
 protected:
  Silence() : WholePool(four_servers()) {
    stage.logging = false;
    stage.passes = [this](const fake::Packet& packet, NodeId to) {
      return far_side.contains(packet.envelope.from) == far_side.contains(to);
    };
  }

  /// Blocks 1 and 2 are then only on two servers that the upper node cannot hear.
  void reboot_site_out_of_a_split() {
    send(1);
    far_side = {kSite, NodeId::server(0), NodeId::server(1)};
    stage.run_for(millis(20));
    send(2);
    far_side.erase(kSite);
    reboot_site();
    stage.run_for(millis(60));
  }
  void heal() {
    far_side.clear();
    stage.run_for(millis(150));
  }
  void restart(int server) {
    stage.start(NodeId::server(server), nullptr, 1);
    stage.run_for(millis(40));
  }

  std::set<NodeId> far_side;
};

TEST_F(Silence, NewUsersStartAndTheOldOnesBlocksComeWhenTheSplitHeals) {
  reboot_site_out_of_a_split();
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, first_seq(1)));
  EXPECT_TRUE(pages());
  EXPECT_THAT(application.ends, IsEmpty());
  EXPECT_EQ(at_upper(Counter::users_awaiting_servers), places);
  heal();
  EXPECT_THAT(delivered(), ElementsAre(0, first_seq(1), 1, 2));
  EXPECT_THAT(application.gaps, IsEmpty());
  EXPECT_EQ(std::ssize(application.ends), places);
  EXPECT_EQ(at_upper(Counter::orphaned_users), 0);
  EXPECT_EQ(held(), 0);
  EXPECT_FALSE(pages());
}

TEST_F(Silence, UsersWaitThroughRestartsOfTheUpperNodeAndTheSite) {
  reboot_site_out_of_a_split();
  send(1);
  stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(60));
  send(1);
  EXPECT_EQ(at_upper(Counter::orphaned_users), 2 * places);
  heal();
  EXPECT_THAT(delivered(), ElementsAre(0, first_seq(1), first_seq(2), 1, 2));
  EXPECT_THAT(application.gaps, IsEmpty());
  EXPECT_EQ(at_upper(Counter::orphaned_users), 0);
}

TEST_F(Silence, TheNewUsersProgressDoesNotHideTheOldOnesLoss) {
  reboot_site_out_of_a_split();
  stage.kill(NodeId::server(1));
  stage.start(NodeId::server(0));
  far_side = {NodeId::server(1)};
  for (int round = 0; round < 4; ++round) send(1);
  stage.start(NodeId::server(1));
  heal();
  EXPECT_THAT(application.ends, testing::UnorderedElementsAreArray(all_ends(0, false)));
  EXPECT_TRUE(pages());
}

TEST_F(Silence, RestartsInTurnWhileACrashedSiteIsAwayRaiseNoPage) {
  send(1);
  stage.kill(kSite);
  for (int server = 0; server < 4; ++server) restart(server);
  stage.start(kUpper);
  stage.kill(NodeId::server(3));
  reboot_site();
  EXPECT_FALSE(pages());
  EXPECT_THAT(application.gaps, IsEmpty());
  EXPECT_THAT(application.ends, testing::UnorderedElementsAreArray(all_ends()));
}

TEST_F(Silence, UsersWaitForOneSilentHolderIfTheOtherHasRestarted) {
  reboot_site_out_of_a_split();
  far_side = {NodeId::server(1)};
  restart(0);
  EXPECT_TRUE(pages());
  EXPECT_THAT(application.ends, IsEmpty());
  heal();
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2));
  EXPECT_EQ(std::ssize(application.ends), places);
}

TEST_F(Silence, ARestartIsNotForgivenUntilItsBlocksAreCopiedAgain) {
  stage.passes = [this](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Relay::kType) &&
           !(packet.has(protocol::Copy::kType) && cell.mark(kUser) > 0);
  };
  send(1);
  stage.kill(kSite);
  stage.start(kUpper);
  restart(0);
  restart(1);
  reboot_site();
  stage.run_for(millis(60));
  EXPECT_THAT(application.ends, testing::Contains(End{kUser, 0, false}));
  EXPECT_TRUE(pages());
}

TEST_F(Silence, QuestionsThatCannotSettleARunGrowRare) {
  reboot_site();
  stage.start_servers();
  stage.run_for(millis(600));
  stage.log.clear();
  stage.logging = true;
  stage.run_for(millis(500));
  EXPECT_LE(stage.sent<protocol::Census>(kUpper, NodeId::server(0)).size(), 2);
}

}  // namespace
}  // namespace ranpool::custody
