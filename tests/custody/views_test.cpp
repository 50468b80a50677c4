// Who may hold a site's blocks, and what is done when a proof was false after all.
#include "base/error.h"
#include "custody/whole_pool.h"
#include "upper/map_record.h"
#include "upper/proof.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using upper::Witness;

constexpr NodeId kOwner = NodeId::server(0);
constexpr NodeId kStandby = NodeId::server(1);

class Views : public WholePool {
 protected:
  void show_map(NodeId to, const node::Members& members) {
    node::KnownMap& map = stage.host(to).known_map();
    map.finish_read(map.begin_read(), members);
    stage.run_for(millis(10));
  }
};

TEST_F(Views, ASiteTakesNoAckThatNamesARemovedHolder) {
  // The standby never hears of its removal, and the site is kept from choosing another.
  show_map(kUpper, {1, {{kStandby, {true, 1}}}});
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return !packet.has(protocol::Verdict::kType) || to != kSite;
  };
  for (const NodeId holder : {kStandby, NodeId::server(2)}) {
    const Slot slot = slot_at(stage.now()) + 4;
    cell.add(slot, kUser, 0);
    stage.run_until(slot_end(slot) + millis(1));
    const auto write = [&](protocol::Outbox& outbox) {
      outbox.add(protocol::Verdict{{slot, 0, 0}, {kUser, 0}, true, holder});
    };
    stage.play({kOwner}, kSite, write);
    stage.run_for(millis(3));
    EXPECT_EQ(cell.mark(kUser), holder == kStandby ? 0 : 1);
  }
}

TEST_F(Views, AnAddedServerHoldsNothingUntilTheUpperNodeHasSavedThatMap) {
  const node::Members added{2, {{kStandby, {false, 2}}}};
  application.syncs = false;
  show_map(kStandby, added);
  send(1);
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 0);
  show_map(kUpper, added);
  EXPECT_EQ(upper::read_map_record(application.synced_map()), added);
  send(1);
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 1);
}

TEST_F(Views, AnUpperNodeNeverGoesBackToAnOlderMap) {
  show_map(kUpper, {2, {{kStandby, {false, 2}}}});
  stage.start(kUpper);
  stage.log.clear();
  show_map(kUpper, {1, {{kStandby, {true, 1}}}});
  EXPECT_THAT(stage.sent<protocol::View>(), testing::Not(IsEmpty()));
  EXPECT_THAT(stage.sent<protocol::View>(), testing::Each(testing::Field(&protocol::View::version, 2)));
}

TEST_F(Views, ASiteThatWasAddedAgainWaitsUntilItsUpperNodeKnows) {
  const node::Members added{2, {{kSite, {false, 2}}}};
  show_map(kSite, added);
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
  show_map(kUpper, added);
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0));
}

class RemovedWhileItRuns : public Views {
 protected:
  /// The site hears only servers, and its users are ended.
  void SetUp() override {
    send(1);
    stage.passes = [](const fake::Packet& packet, NodeId to) {
      return (packet.envelope.from != kSite || to != kUpper) &&
             (packet.envelope.from != kUpper || to != kSite);
    };
    show_map(kUpper, {1, {{kSite, {true, 1}}}});
    stage.run_for(millis(150));
    ASSERT_EQ(std::ssize(application.ends), stage.settings.users_per_site());
    ASSERT_EQ(stage.counter(kUpper, Counter::users_cut_short), 0);
  }
  /// The only way left to get an ACK for an ended user.
  void lose_two_blocks_while_the_office_restarts() {
    stage.kill(kUpper);
    stage.start_servers();
    stage.run_for(millis(10));
    send(2);
    stage.start(kUpper);
    stage.run_for(millis(10));
  }
};

TEST_F(RemovedWhileItRuns, ItGetsNoMoreAcksEvenFromServersThatRestart) {
  for (int round = 0; round < 2; ++round) {
    cell.add(slot_at(stage.now()) + 4, kUser, 1);
    stage.run_for(millis(15));
    EXPECT_EQ(cell.mark(kUser), 1);
    stage.start_servers();
    stage.run_for(millis(10));
  }
}

TEST_F(RemovedWhileItRuns, ABlockAboveItsUsersEndTripsTheWireEvenFromAServerWithAnOldMap) {
  stage.say({kOwner}, kUpper, protocol::Paired{{kUser, 1}, kStandby, 1});
  EXPECT_EQ(stage.counter(kUpper, Counter::false_proofs), 1);
  EXPECT_EQ(stage.counter(kUpper, Counter::users_cut_short), 1);
}

TEST_F(RemovedWhileItRuns, AMarkAboveItsUsersEndTripsTheWireOnce) {
  for (const Seq mark : {1, 2, 3}) {
    stage.say({kSite}, kUpper, protocol::Mark{{kUser, mark}});
    EXPECT_EQ(stage.counter(kUpper, Counter::false_proofs), mark > 1 ? 1 : 0);
  }
}

TEST_F(RemovedWhileItRuns, ALaterLifeOfTheUpperNodeRaisesTheAlarmToo) {
  lose_two_blocks_while_the_office_restarts();
  stage.passes = {};
  show_map(kUpper, {2, {{kSite, {false, 2}}}});
  stage.run_for(millis(20));
  EXPECT_EQ(stage.counter(kUpper, Counter::users_cut_short), 1);
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, first_seq(1)));
}

TEST(FirstStart, NoTimerTakesASiteForNewWhileTwoServersAreSilent) {
  protocol::Settings settings = fake::small_pool();
  settings.servers = 4;
  fake::Stage stage(settings);
  stage.logging = false;
  for (const NodeId node : {NodeId::server(2), NodeId::server(3), kSite, kUpper}) stage.start(node);
  stage.run_for(millis(2500));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
  EXPECT_THAT(stage.application.ends, IsEmpty());
}

TEST(Proof, TakesARemovalForAnOperatorsWordOnlyFromAFreshMap) {
  protocol::Settings settings = fake::small_pool();
  const node::Members members{5, {{kOwner, {true, 3}}, {kStandby, {true, 5}}}};
  const std::array answers = {Witness::kSilent, Witness::kSilent, Witness::kIntact};
  const auto weigh = [&](bool is_fresh, node::MapVersion closed) {
    const upper::Harm harm = upper::weigh(settings, members, is_fresh, closed, answers);
    return std::pair(harm.is_proof(), harm.two_domains);
  };
  EXPECT_EQ(weigh(false, 2), std::pair(false, true));
  EXPECT_EQ(weigh(true, 2), std::pair(true, true));
  EXPECT_EQ(weigh(false, 3), std::pair(true, false));
}

TEST(MapRecord, KeepsItsStoredFormAndRefusesAnyOther) {
  const fake::Block stored = {1, 0, 0, 0, 7, 0, 1, 1, 0, 0, 0, 3};
  const node::Members members{7, {{kStandby, {true, 3}}}};
  EXPECT_EQ(upper::map_record(members), stored);
  EXPECT_EQ(upper::read_map_record(stored), members);
  EXPECT_THROW(upper::read_map_record(Bytes(stored).first(8)), InputError);
}

}  // namespace
}  // namespace ranpool::custody
