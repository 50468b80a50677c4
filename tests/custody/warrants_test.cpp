// A site that was removed or replaced runs on.
#include "custody/whole_pool.h"
#include "ru/kept_memory.h"
#include "support/open_bug.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

constexpr NodeId kOwner = NodeId::server(0);
constexpr NodeId kStandby = NodeId::server(1);
constexpr NodeId kThird = NodeId::server(2);

class Warrants : public WholePool {
 protected:
  Warrants() {
    stage.logging = false;
    send(1);
  }

  bool gets_an_ack() {
    const std::size_t before = cell.ended.size();
    for (int left = 10; left > 0; --left) {
      cell.add(slot_at(stage.now()) + 4, kUser, cell.mark(kUser));
      stage.run_for(millis(5));
    }
    return std::ranges::any_of(std::span(cell.ended).subspan(before),
                               [](const auto& one) { return one.outcome.end == history::End::kAcked; });
  }
  void cut(std::vector<std::pair<NodeId, NodeId>> links) {
    stage.passes = [links = std::move(links)](const fake::Packet& packet, NodeId to) {
      const NodeId from = packet.envelope.from;
      return std::ranges::count(links, std::pair(from, to)) +
                 std::ranges::count(links, std::pair(to, from)) ==
             0;
    };
  }
  void remove_site() {
    show_map(kUpper, removed);
    stage.run_for(millis(250));
    ASSERT_THAT(application.ends, testing::IsSupersetOf(all_ends()));
  }
  void release_after_a_drain_and_two_restarts(bool is_a_copy);
  /// The first run stays unsettled, and the next one serves new users until the site is drained and added.
  void drain_and_add_beside_a_doubt();

  const node::Members removed{1, {{kSite, {true, 1}}}};
  const node::Members added{2, {{kSite, {false, 2}}}};
};

TEST_F(Warrants, ARemovedSiteThatHearsOnlyServersGetsNoAck) {
  cut({{kSite, kUpper}});
  remove_site();
  EXPECT_FALSE(gets_an_ack());
  stage.start_servers();
  stage.run_for(millis(10));
  EXPECT_FALSE(gets_an_ack());
  EXPECT_THAT(late(), IsEmpty());
}

TEST_F(Warrants, NorFromServersThatKnowItOnlyByTheMap) {
  stage.kill(kUpper);
  for (const NodeId server : {kOwner, kStandby, kThird}) show_map(server, removed);
  EXPECT_FALSE(gets_an_ack());
}

TEST_F(Warrants, NorFromOneThatKnowsNothingAndCopiesToASpareHolder) {
  cut({{kSite, kUpper}, {kOwner, kUpper}, {kSite, kStandby}, {kSite, kThird}});
  remove_site();
  EXPECT_FALSE(gets_an_ack());
}

TEST_F(Warrants, OneThatHasNoMapLosesItsUsersAndWaitsUntilItIsAdded) {
  for (const NodeId server : {kOwner, kStandby, kThird}) show_map(server, removed);
  remove_site();
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
  // The servers miss this one.
  show_map(kUpper, added);
  stage.run_for(millis(30));
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, testing::Ge(first_seq(1))));
  EXPECT_FALSE(pages());
}

TEST_F(Warrants, ASiteThatIsAddedAgainGetsNoAckForItsEndedUsers) {
  stage.kill(kSite);
  remove_site();
  show_map(kUpper, added);
  stage.kill(kUpper);
  stage.start(kSite);
  EXPECT_FALSE(gets_an_ack());
  stage.start(kUpper);
  stage.run_for(millis(50));
  EXPECT_TRUE(gets_an_ack());
  EXPECT_THAT(late(), IsEmpty());
}

TEST_F(Warrants, ARemovedSiteStillSuppliesWhatTheOfficeHasLost) {
  stage.kill(kUpper);
  send(2);
  cut_off({kSite});
  stage.start_servers();
  stage.start(kUpper);
  show_map(kUpper, removed);
  stage.run_for(millis(150));
  ASSERT_THAT(application.ends, UnorderedElementsAreArray(all_ends(0, false)));
  cut_off({});
  stage.run_for(millis(100));
  EXPECT_THAT(late(), testing::UnorderedElementsAre(1, 2));
  EXPECT_EQ(stage.counter(kSite, Counter::kept_bytes), 0);
  show_map(kUpper, added);
  stage.run_for(millis(30));
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, testing::Ge(first_seq(1))));
}

TEST_F(Warrants, AReplacedSiteGetsNoAckFromServersThatNeverHeardTheOther) {
  cut({{kSite, kOwner}, {kSite, kStandby}});
  stage.replace(kSite);
  stage.run_for(millis(50));
  ASSERT_THAT(application.ends, UnorderedElementsAreArray(all_ends()));
  cut({{kSite, kUpper}, {kSite, kThird}});
  stage.bring_back(kSite);
  EXPECT_FALSE(gets_an_ack());
}

TEST_F(Warrants, ARebootedSiteKeepsItsOwnThroughACrashWhileItsUpperNodeIsAway) {
  reboot_site();
  stage.run_for(millis(30));
  stage.kill(kUpper);
  stage.start(kSite);
  // The second holder is a spare, which sees no plan.
  cut({{kSite, kStandby}, {kSite, kThird}});
  EXPECT_TRUE(gets_an_ack());
}

TEST_F(Warrants, UsersThatEndLongAfterAnAcceptEndUnsettled) {
  stage.kill(kUpper);
  send(2);
  stage.kill(kSite);
  stage.start_servers();
  stage.start(kUpper);
  ASSERT_TRUE(pages());
  stage.turns[0].accept();
  ASSERT_FALSE(pages());
  stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(200));
  EXPECT_THAT(application.ends, UnorderedElementsAreArray(all_ends(0, false)));
  application.ends.clear();
  reboot_site();
  stage.run_for(millis(200));
  EXPECT_THAT(application.ends, UnorderedElementsAreArray(all_ends(1, true)));
}

TEST_F(Warrants, AnAdoptedLedgerServesNoUserThatTheLastHadEnded) {
  const auto adopt = [&](const auto& ledgers) {
    stage.kill(kUpper);
    application.ledgers = ledgers;
    stage.turns[0].adopt(kUpper.index(), stage.now());
    stage.start(kUpper);
    show_map(kUpper, added);
  };
  const auto backup = application.ledgers;
  stage.kill(kSite);
  remove_site();
  const auto first = application.ledgers;
  adopt(backup);
  stage.start(kSite);
  stage.run_for(millis(100));
  EXPECT_EQ(cell.mark(kUser), first_seq(1));
  stage.kill(kUpper);
  send(1);
  adopt(first);
  stage.run_for(millis(100));
  EXPECT_THAT(late(), testing::Each(testing::Ge(first_seq(1))));
  EXPECT_TRUE(gets_an_ack());
}

TEST_F(Warrants, AServerWhoseFolderIsRetiredIsNoWitness) {
  stage.kill(kSite);
  stage.host(kUpper).known_map().retire(kOwner, stage.host(kOwner).folder);
  stage.start(kStandby);
  reboot_site();
  EXPECT_TRUE(pages());
  EXPECT_THAT(application.ends, UnorderedElementsAreArray(all_ends(0, false)));
}

void Warrants::release_after_a_drain_and_two_restarts(bool is_a_copy) {
  stage.kill(kSite);
  for (const NodeId node : {kUpper, kOwner, kStandby, kThird})
    show_map(node, {1, {{kOwner, {.is_drained = true}}}});
  stage.host(kOwner).duty(kOwner).set_leaving(true);
  stage.run_for(millis(150));
  stage.start(kStandby);
  stage.start(kThird);
  stage.run_for(millis(100));
  if (is_a_copy) ru::KeptMemory(stage.settings, cell.kept).settle_in(1);
  stage.start(kSite);
  stage.run_for(millis(100));
  send(1);

  // The servers hold the next block, and the site never hears its ACK.
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Verdict::kType);
  };
  cell.add(slot_at(stage.now()) + 4, kUser, 2);
  stage.run_for(millis(15));
  ASSERT_EQ(cell.mark(kUser), 2);
  cell.departed = {kUser};
  stage.run_for(millis(1500));
}

TEST_F(Warrants, ACopyOfAReturnedSitesStateSettlesNoEnd) {
  release_after_a_drain_and_two_restarts(true);
  EXPECT_THAT(application.ends, ElementsAre(End{kUser, 0, false}));
}

TEST_F(Warrants, AUserThatAReturnedSiteReleasesLeavesNothingInDoubt) {
  release_after_a_drain_and_two_restarts(false);
  EXPECT_THAT(delivered(), ElementsAre(0, 1));
  EXPECT_THAT(application.ends, ElementsAre(End{kUser, 0, true}));
}

TEST_F(Warrants, AnAcceptNeedsTheWordThatHostsAreOffWhichWereReplacedInTheSameFolder) {
  const test::OpenBug open_bug("L8109");
  stage.kill(kSite);
  for (const NodeId server : {kOwner, kStandby}) stage.replace(server);
  ASSERT_TRUE(pages());
  EXPECT_TRUE(stage.turns[0].awaits_power_off());
}

void Warrants::drain_and_add_beside_a_doubt() {
  stage.kill(kSite);
  stage.start_servers();
  reboot_site();
  ASSERT_TRUE(pages());
  send(1);
  stage.host(kSite).duty(kSite).set_leaving(true);
  stage.run_for(millis(50));
  ASSERT_EQ(stage.counter(kSite, Counter::out_of_service), 1);
  stage.host(kSite).duty(kSite).set_leaving(false);
  stage.run_for(millis(100));
  send(1);
  application.ends.clear();
}

TEST_F(Warrants, ADoubtFromBeforeAUserCameDoesNotUnsettleItsEndAfterADrain) {
  drain_and_add_beside_a_doubt();
  cell.departed = {kUser};
  EXPECT_TRUE(pages());
  EXPECT_THAT(application.ends, ElementsAre(End{kUser, 1, true}));
}

TEST_F(Warrants, ARunFromAfterAUserCameStillUnsettlesItsEndAtACopy) {
  drain_and_add_beside_a_doubt();
  stage.kill(kSite);
  stage.start_servers();
  ru::KeptMemory(stage.settings, cell.kept).settle_in(2);
  stage.start(kSite);
  stage.run_for(millis(200));
  send(1);
  cell.departed = {kUser};
  EXPECT_TRUE(pages());
  EXPECT_THAT(application.ends, ElementsAre(End{kUser, 1, false}));
}

}  // namespace
}  // namespace ranpool::custody
