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

TEST_F(Views, ARemovedSiteGetsNoAckThroughAServerThatMissedOnlyTheFence) {
  send(1);
  bool is_owner_cut = false;
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    if (packet.envelope.from == kUpper) return to != kSite && !(is_owner_cut && to == kOwner);
    return packet.envelope.from != kSite || to != kUpper;
  };
  show_map(kUpper, {1, {{kSite, {true, 1}}}});
  stage.run_for(millis(85));
  is_owner_cut = true;
  stage.run_for(millis(55));
  ASSERT_EQ(std::ssize(application.ends), stage.settings.users_per_site());
  for (Slot ahead = 4; ahead < 200; ++ahead) cell.add(slot_at(stage.now()) + ahead, kUser, 1);
  stage.run_for(millis(110));
  EXPECT_EQ(cell.mark(kUser), 1);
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

TEST_F(Views, AStoreThatHasLostItsDatesStillMakesASiteJoinAgain) {
  show_map(kUpper, {1, {{kSite, {true, 1}}}});
  show_map(kUpper, {2, {}});
  EXPECT_EQ(upper::read_map_record(application.synced_map()).of(kSite).since, 2);
  EXPECT_EQ(stage.sent<protocol::Join>().back().since, 2);
}

TEST_F(Views, ADrainedServerThatHasNoMapGetsNoWork) {
  application.syncs = false;
  const node::Members drained{2, {{kStandby, {.is_drained = true}}}};
  for (const NodeId node : {kUpper, kOwner, NodeId::server(2)}) show_map(node, drained);
  send(2);
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 0);
}

TEST_F(Views, AServerWithAnOldMapCopiesToOneThatWasCalledBack) {
  application.syncs = false;
  send(1);
  show_map(kOwner, {2, {{NodeId::server(2), {.is_drained = true}}}});
  show_map(kUpper, {3, {}});
  stage.kill(kStandby);
  stage.run_for(millis(30));
  EXPECT_EQ(stage.counter(NodeId::server(2), Counter::held_blocks), 1);
}

TEST_F(Views, AServerThatWasDrainedLongAgoIsNeitherAwaitedNorHarmed) {
  send(1);
  show_map(kUpper, {2, {{kStandby, {.is_drained = true}}}});
  stage.kill(kStandby);
  stage.run_for(millis(20));
  stage.start(kUpper);
  stage.start(kOwner);
  reboot_site();
  stage.run_for(millis(30));
  EXPECT_EQ(std::ssize(application.ends), stage.settings.users_per_site());
  EXPECT_THAT(application.gaps, IsEmpty());
}

TEST_F(Views, AnAddedServerThatRanBeforeTheSiteWasGivenItIsUnharmed) {
  const NodeId added = NodeId::server(2);
  send(1);
  show_map(kUpper, {1, {{added, {true, 1}}}});
  // Neither the site nor the servers close another view.
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    const auto is_closing = [](const protocol::PairNotice& notice) { return notice.view.closed > 0; };
    return !packet.has(protocol::Census::kType) &&
           std::ranges::none_of(packet.entries<protocol::PairNotice>(), is_closing);
  };
  stage.start(added);
  stage.start(kOwner);
  stage.run_for(millis(5));
  show_map(kUpper, {2, {{added, {false, 2}}}});
  // As the site would have been told with its next report.
  stage.say({kSite}, kUpper, protocol::PairNotice{slot_at(stage.now()) + 9, {kOwner, kStandby}, true});
  reboot_site();
  stage.run_for(millis(3));
  stage.passes = {};
  stage.run_for(millis(60));
  EXPECT_EQ(std::ssize(application.ends), stage.settings.users_per_site());
  EXPECT_THAT(application.gaps, IsEmpty());
}

TEST_F(Views, ADrainedSiteThatHasNoMapIsBarred) {
  show_map(kUpper, {2, {{kSite, {.is_drained = true}}}});
  EXPECT_TRUE(cell.is_barred);
  show_map(kUpper, {3, {}});
  EXPECT_FALSE(cell.is_barred);
}

TEST_F(Views, TheUpperNodeKnowsThatASiteHasDrainedOnlyByItsWordForThatMap) {
  node::Duty& known = stage.host(kUpper).duty(kSite);
  known.set_leaving(true);
  show_map(kUpper, {3, {}});
  stage.host(kSite).duty(kSite).set_leaving(true);
  show_map(kSite, {1, {}});
  EXPECT_FALSE(known.has_left());
  show_map(kSite, {3, {}});
  EXPECT_TRUE(known.has_left());
}

TEST_F(Views, ASiteThatWasCutOffTakesNoWordOfServersThatHaveRestartedSince) {
  stage.passes = [](const fake::Packet& /*packet*/, NodeId to) { return to != kSite; };
  stage.run_for(millis(110));
  stage.start(kStandby);
  stage.start(NodeId::server(2));
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) { return packet.envelope.from != kUpper; };
  stage.run_for(millis(100));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 1);
  stage.passes = {};
  stage.run_for(millis(10));
  send(1);
  EXPECT_THAT(application.ends, IsEmpty());
}

TEST_F(Views, TheServersCloseNoViewOverABlockThatIsUnsyncedAndHasOneCopy) {
  application.syncs = false;
  send(1);
  stage.kill(kSite);
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) { return !packet.has(protocol::Copy::kType); };
  stage.start(kOwner);
  stage.log.clear();
  stage.run_for(millis(50));
  const Boot boot = stage.host(kOwner).boot();
  EXPECT_THAT(stage.sent<protocol::Vouch>(kUpper, kOwner),
              testing::Each(testing::Field(&protocol::Vouch::boot, testing::Ne(boot))));
}

class ReplacedServer : public Views, public testing::WithParamInterface<bool> {};

TEST_P(ReplacedServer, ThatNobodyRemembersIsNoProofWhileTheOtherHolderIsSilent) {
  const bool upper_restarts = GetParam();
  const auto apart_from = [&](std::vector<NodeId> nodes) {
    stage.passes = [nodes = std::move(nodes)](const fake::Packet& packet, NodeId to) {
      return std::ranges::count(nodes, to) + std::ranges::count(nodes, packet.envelope.from) == 0;
    };
  };
  apart_from({kUpper, NodeId::server(2)});
  stage.replace(kOwner);
  stage.run_for(millis(110));
  send(1);
  apart_from({kStandby});
  stage.bring_back(kOwner);
  if (upper_restarts) stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(100));
  EXPECT_THAT(application.ends, IsEmpty());
  stage.passes = {};
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0));
}

INSTANTIATE_TEST_SUITE_P(UpperNode, ReplacedServer, testing::Bool());

TEST_F(Views, ASiteThatIsAddedAgainIsWelcomedWhileItsOrphansWait) {
  application.room_aside = 1;
  stage.start(NodeId::server(2));
  stage.start(kUpper);
  stage.kill(kSite);
  // Both other servers are harmed or silent, so there is no proof.
  stage.kill(kOwner);
  show_map(kUpper, {1, {{kSite, {true, 1}}}});
  stage.run_for(millis(150));
  ASSERT_THAT(application.ends, IsEmpty());
  show_map(kUpper, {2, {{kSite, {false, 2}}}});
  stage.start(kSite);
  stage.run_for(millis(150));
  EXPECT_EQ(stage.counter(kSite, Counter::joining), 0);
  // It is not drained before they have ended.
  stage.host(kSite).duty(kSite).set_leaving(true);
  stage.run_for(millis(20));
  EXPECT_EQ(stage.counter(kSite, Counter::out_of_service), 0);
  stage.start(kOwner);
  stage.run_for(millis(150));
  EXPECT_EQ(stage.counter(kSite, Counter::out_of_service), 1);
}

TEST_F(Views, ARemovedSiteThatStillRunsKeepsNoServerFromDraining) {
  stage.host(kSite).duty(kSite).set_leaving(true);
  const node::Members removed{1, {{kSite, {true, 1}}}};
  for (const NodeId node : {kSite, kUpper}) show_map(node, removed);
  // As if the only other server had joined since the site's last view.
  stage.passes = [](const fake::Packet& packet, NodeId to) {
    return to != kSite || packet.envelope.from != NodeId::server(2);
  };
  stage.host(kOwner).duty(kOwner).set_leaving(true);
  stage.run_for(millis(150));
  EXPECT_EQ(stage.counter(kOwner, Counter::out_of_service), 1);
}

TEST(Records, OfOneSiteLeaveRoomForAnothers) {
  protocol::Settings settings = fake::small_pool();
  settings.sites = 2;
  settings.shards = 1;
  fake::Stage stage(settings);
  stage.start_servers();
  stage.run_for(millis(10));
  const auto send_part = [&](int site, Seq seq, std::uint32_t total) {
    const protocol::BlockId block{static_cast<UserId>(site * settings.users_per_site()), seq};
    stage.play({NodeId::site(site)}, kOwner, [&](protocol::Outbox& outbox) {
      outbox.add_with(protocol::RecordPart{block, total}, fake::Block(std::min<std::size_t>(total, 1024)));
    });
    return block;
  };
  send_part(0, 0, 16 << 20);
  for (Seq seq = 1; seq < 2000; ++seq) send_part(0, seq, 100'000);
  // A record that has been taken whole is not asked for again.
  stage.stall(kOwner, stage.now() + 1);
  stage.say({NodeId::site(1)}, kOwner, protocol::Recall{send_part(1, 0, 100)});
  stage.run_for(millis(2));
  EXPECT_THAT(stage.sent<protocol::Pull>(kOwner), IsEmpty());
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

TEST(MapRecord, HasWhenEachSitesUsersBecameOrphansWithinItsRoom) {
  node::Members members{7, {}};
  upper::Orphanings orphanings;
  for (int site = 0; site < 1000; ++site) {
    members.terms[NodeId::site(site)] = {true, 3, true, 5};
    orphanings[site] = {millis(site + 1), site % 2 == 0};
  }
  const fake::Block record = upper::map_record(members, orphanings);
  EXPECT_LE(record.size(), upper::most_map_bytes(0, 1000));
  upper::Orphanings found;
  EXPECT_EQ(upper::read_map_record(record, &found), members);
  EXPECT_EQ(found, orphanings);
  EXPECT_THROW(upper::read_map_record(Bytes(record).first(record.size() - 8)), InputError);
}

}  // namespace
}  // namespace ranpool::custody
