// Who may hold a site's blocks as servers and sites come and go.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

constexpr NodeId kOwner = NodeId::server(0);
constexpr NodeId kStandby = NodeId::server(1);

using Rolls = WholePool;

TEST_F(Rolls, ASiteTakesNoAckThatNamesARemovedHolder) {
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
      outbox.add(protocol::Verdict{{slot, 0, 0}, {stage.run(), kUser, 0}, true, holder});
    };
    stage.play({kOwner}, kSite, write);
    stage.run_for(millis(3));
    EXPECT_EQ(cell.mark(kUser), holder == kStandby ? 0 : 1);
  }
}

TEST_F(Rolls, AnAddedServerIsNotUsedUntilTheLedgerHasIt) {
  show_map(kUpper, {1, {{kStandby, {true, 1}}}});
  application.syncs = false;
  show_map(kUpper, {2, {{kStandby, {false, 2}}}});
  send(1);
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 0);
  application.syncs = true;
  stage.run_for(millis(50));
  application.syncs = false;
  send(1);
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 1);
}

TEST_F(Rolls, ADrainedServerThatHasNoMapGetsNoWork) {
  application.syncs = false;
  const node::Members drained{2, {{kStandby, {.is_drained = true}}}};
  for (const NodeId node : {kUpper, kOwner, NodeId::server(2)}) show_map(node, drained);
  send(2);
  EXPECT_EQ(stage.counter(kStandby, Counter::held_blocks), 0);
}

TEST_F(Rolls, AServerWithAnOldMapCopiesToOneThatWasCalledBack) {
  application.syncs = false;
  send(1);
  show_map(kOwner, {2, {{NodeId::server(2), {.is_drained = true}}}});
  show_map(kUpper, {3, {}});
  stage.kill(kStandby);
  stage.run_for(millis(30));
  EXPECT_EQ(stage.counter(NodeId::server(2), Counter::held_blocks), 1);
}

TEST_F(Rolls, AServerThatWasDrainedLongAgoIsNeitherAwaitedNorHarmed) {
  send(1);
  show_map(kUpper, {2, {{kStandby, {.is_drained = true}}}});
  stage.kill(kStandby);
  stage.run_for(millis(20));
  stage.start(kUpper);
  stage.start(kOwner);
  reboot_site();
  show_map(kUpper, {2, {{kStandby, {.is_drained = true}}}});
  stage.run_for(millis(20));
  EXPECT_THAT(application.ends, UnorderedElementsAreArray(all_ends()));
  EXPECT_THAT(application.gaps, IsEmpty());
}

TEST_F(Rolls, TheUpperNodeKnowsThatASiteHasDrainedOnlyByItsWordForThatMap) {
  node::Duty& known = stage.host(kUpper).duty(kSite);
  known.set_leaving(true);
  show_map(kUpper, {3, {}});
  stage.host(kSite).duty(kSite).set_leaving(true);
  show_map(kSite, {1, {}});
  EXPECT_FALSE(known.has_left());
  show_map(kSite, {3, {}});
  EXPECT_TRUE(known.has_left());
}

TEST_F(Rolls, ASiteThatWasCutOffServesOnThoughServersHaveRestartedAndItsUpperNodeIsAway) {
  stage.passes = [](const fake::Packet& /*packet*/, NodeId to) { return to != kSite; };
  stage.run_for(millis(110));
  stage.start(kStandby);
  stage.start(NodeId::server(2));
  cut_off({kUpper});
  stage.run_for(millis(20));
  send(1);
  cut_off({});
  stage.run_for(millis(50));
  EXPECT_THAT(delivered(), ElementsAre(0));
  EXPECT_THAT(application.ends, IsEmpty());
}

TEST_F(Rolls, ASealedSiteNeedsNoWitness) {
  stage.logging = false;
  send(1);
  stage.host(kSite).duty(kSite).set_leaving(true);
  stage.run_for(millis(10));
  ASSERT_EQ(stage.counter(kSite, Counter::out_of_service), 1);
  stage.kill(kSite);
  stage.start_servers();
  EXPECT_FALSE(pages());
  stage.start(kSite);
  stage.run_for(millis(10));
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, 1));
  EXPECT_FALSE(pages());
}

TEST_F(Rolls, ARemovedSiteThatRestartsHasLeftAtOnce) {
  send(1);
  for (int life = 0; life < 2; ++life) {
    stage.host(kSite).duty(kSite).set_leaving(true);
    for (const NodeId node : {kUpper, kSite}) show_map(node, {1, {{kSite, {true, 1}}}});
    EXPECT_EQ(stage.counter(kSite, Counter::out_of_service), 1);
    stage.start(kSite);
  }
  EXPECT_THAT(application.ends, UnorderedElementsAreArray(all_ends()));
}

TEST_F(Rolls, ARemovedSiteThatRebootsHasNoUsersToDismiss) {
  reboot_site();
  stage.host(kSite).duty(kSite).set_leaving(true);
  stage.kill(kUpper);
  show_map(kSite, {1, {{kSite, {true, 1}}}});
  EXPECT_EQ(stage.counter(kSite, Counter::out_of_service), 1);
  EXPECT_FALSE(cell.has_dismissed);
}

TEST_F(Rolls, ASiteThatIsAddedAgainServesWhileItsOrphansWait) {
  stage.kill(kSite);
  stage.kill(kOwner);
  stage.kill(kStandby);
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
  for (const NodeId server : {kOwner, kStandby}) stage.start(server);
  stage.run_for(millis(150));
  EXPECT_EQ(stage.counter(kSite, Counter::out_of_service), 1);
}

TEST_F(Rolls, ARemovedSiteThatStillRunsKeepsNoServerFromDraining) {
  stage.host(kSite).duty(kSite).set_leaving(true);
  const node::Members removed{1, {{kSite, {true, 1}}}};
  for (const NodeId node : {kSite, kUpper}) show_map(node, removed);
  // As if the only other server had joined since the site's last roll.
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
    const protocol::CopyId block{1, static_cast<UserId>(site * settings.users_per_site()), seq};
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

TEST(FirstStart, ASiteServesOnTheServersThatHaveAnswered) {
  protocol::Settings settings = fake::small_pool();
  settings.servers = 4;
  fake::Stage stage(settings);
  for (const NodeId node : {NodeId::server(2), NodeId::server(3), kSite, kUpper}) stage.start(node);
  stage.cell().add(100, kUser, 0);
  stage.run_until(millis(60));
  EXPECT_EQ(stage.application.delivered.size(), 1);
  EXPECT_THAT(stage.application.ends, IsEmpty());
}

}  // namespace
}  // namespace ranpool::custody
