// Servers that can learn of no withdrawal stop serving.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

class Leases : public WholePool {
 protected:
  explicit Leases(const protocol::Settings& settings = fake::small_pool()) : WholePool(settings) {
    stage.logging = false;
    for (int index = 0; index < settings.servers; ++index) servers.push_back(NodeId::server(index));
    for (const NodeId server : servers) stage.host(server).known_map().date_warrants(kLongAgo);
    send(1);
  }

  bool gets_an_ack() {
    const Seq mark = cell.mark(kUser);
    cell.add(slot_at(stage.now()) + 4, kUser, mark);
    stage.run_for(millis(10));
    return cell.mark(kUser) > mark;
  }
  bool always_gets_acks(bool has_store) {
    for (const Nanos end = stage.now() + 3 * protocol::Warrant::kLease; stage.now() < end;) {
      if (!gets_an_ack()) return false;
      for (const NodeId server : servers) {
        node::KnownMap& known = stage.host(server).known_map();
        if (has_store) known.date_warrants(known.warrants_asked());
      }
    }
    return true;
  }

  std::vector<NodeId> servers;
};

class LeasesOfFourServers : public Leases {
 protected:
  LeasesOfFourServers() : Leases(with_four_servers()) {}

 private:
  static protocol::Settings with_four_servers() {
    protocol::Settings settings = fake::small_pool();
    settings.servers = 4;
    return settings;
  }
};

TEST_F(LeasesOfFourServers, AreRenewedWithoutTheStoreByAnUpperNodeThatHearsMost) {
  stage.has_store = false;
  cut_off({servers[3]});
  EXPECT_TRUE(always_gets_acks(false));
}

TEST_F(LeasesOfFourServers, AreRenewedByAnUpperNodeThatHearsHalfOnlyWhileItReadsTheStore) {
  cut_off({servers[2], servers[3]});
  stage.run_for(millis(20));
  EXPECT_TRUE(always_gets_acks(false));
  stage.has_store = false;
  stage.run_for(protocol::Warrant::kLease + protocol::Renewal::kOldest);
  EXPECT_FALSE(gets_an_ack());
  cut_off({servers[3]});
  stage.run_for(millis(60));
  EXPECT_TRUE(gets_an_ack());
}

TEST_F(Leases, NoAckRestsOnAFolderThatTheStoreHasNotEntered) {
  for (const int index : {0, 1}) stage.host(servers[index]).known_map().set_folder_entered(false);
  stage.run_for(millis(20));
  EXPECT_FALSE(gets_an_ack());
  stage.host(servers[0]).known_map().set_folder_entered(true);
  stage.run_for(millis(50));
  EXPECT_TRUE(gets_an_ack());
}

TEST_F(Leases, AreNotRenewedByAStoreThatHasNoTurnOfTheSite) {
  stage.kill(kUpper);
  for (const NodeId server : servers) stage.host(server).known_map().learn_warrants({{{}, node::Starts{}}});
  EXPECT_FALSE(always_gets_acks(true));
}

TEST_F(Leases, AreRenewedByAnUpperNodeThatHasNothingToSend) {
  stage.run_for(2 * protocol::Warrant::kLease);
  for (const NodeId server : servers) EXPECT_EQ(stage.host(server).known_map().warrants_asked(), kLongAgo);
  EXPECT_TRUE(always_gets_acks(false));
}

// W8103
TEST_F(Leases, AreRenewedByAnUpperNodeThatRunsInFewOfItsSlots) {
  stage.has_store = false;
  Nanos last_ack = stage.now();
  for (const Nanos end = stage.now() + 4 * protocol::Warrant::kLease; stage.now() < end;) {
    stage.stall(kUpper, stage.now() + millis(10) - micros(100));
    // So slow a node rightly limits its sites' uplink.
    if (gets_an_ack()) last_ack = stage.now();
    ASSERT_LT(stage.now() - last_ack, millis(300));
  }
}

TEST_F(Leases, AreRenewedByTheStoreAlone) {
  stage.kill(kUpper);
  EXPECT_TRUE(always_gets_acks(true));
}

TEST_F(Leases, EndWithoutBothAndBeginAgainWithEither) {
  stage.kill(kUpper);
  stage.run_for(protocol::Warrant::kLease);
  EXPECT_FALSE(gets_an_ack());
  for (const NodeId server : servers) stage.host(server).known_map().date_warrants(stage.now());
  stage.run_for(millis(50));
  EXPECT_TRUE(gets_an_ack());
  stage.run_for(protocol::Warrant::kLease);
  EXPECT_FALSE(gets_an_ack());
  stage.start(kUpper);
  stage.run_for(millis(50));
  EXPECT_TRUE(gets_an_ack());
  EXPECT_FALSE(pages());
  EXPECT_THAT(delivered(), testing::ElementsAre(0, 1, 2));
}

TEST_F(Leases, TwoHostsOfAServerDoNotFloodTheStore) {
  node::KnownMap& known = stage.host(servers[0]).known_map();
  int entries = 0;
  node::Start rival{7, 0};
  for (int round = 0; round < 100; ++round) {
    if (const node::Start own = known.own_start().start; own.life > rival.life) {
      ++entries;
      rival.life = own.life + 1;
    }
    known.learn_warrants(node::KnownMap::Warrants{{}, node::Starts{{0, rival}}});
    stage.run_for(millis(2));
  }
  EXPECT_EQ(entries, protocol::WriteRation::kBurst);
}

TEST_F(Leases, AnAcceptedPageStandsUntilThoseOfSilentServersHaveEnded) {
  cut_off({kUpper});
  ASSERT_TRUE(pages());
  stage.turns[0].accept();
  stage.run_for(protocol::Warrant::kLease);
  EXPECT_FALSE(protocol::Warrant::is_held(stage.turns[0].warrant));
  EXPECT_EQ(at_upper(Counter::runs_in_doubt), 1);
  stage.run_for(millis(100));
  EXPECT_EQ(at_upper(Counter::runs_in_doubt), 0);
}

}  // namespace
}  // namespace ranpool::custody
