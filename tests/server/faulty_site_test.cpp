// What one site that keeps no rule can take of its servers.
#include <gmock/gmock.h>

#include "server/small_pool.h"
#include "server/storage/quota.h"
#include "server/uplink/soft_store.h"

namespace ranpool::server {
namespace {

using node::Counter;

/// The site's plan and samples come again to an owner that cannot have granted them.
class UngrantedSamples : public SmallPool {
 protected:
  std::int64_t decoded_by(NodeId server) {
    constexpr Slot kLater = 60;
    cell.add(kLater, kUser, 0);
    EXPECT_EQ(end_of(kLater), history::End::kAcked);
    fake::Stage alone(stage.settings);
    alone.start(server);
    for (const fake::Packet& packet : stage.log) {
      if (packet.envelope.from == kSite && packet.envelope.is_for(server))
        alone.deliver(packet, server, packet.envelope.sent + stage.settings.fibre_delay - alone.now());
    }
    // Hedges begin then, and take only time that nobody wants.
    alone.run_until(slot_start(kLater) + protocol::Timing(stage.settings).hedge - 1);
    EXPECT_EQ(alone.counter(server, Counter::refused_alone), 1);
    EXPECT_GT(alone.counter(server, Counter::rx_on_time), 0);
    return alone.counter(server, Counter::code_blocks_decoded);
  }
};

TEST_F(UngrantedSamples, AreNotDecodedByTheServerThatRefusedThem) { EXPECT_EQ(decoded_by(kOwner), 0); }

TEST_F(UngrantedSamples, AreNotCoveredForAPartnerThatWasLongDead) { EXPECT_EQ(decoded_by(kStandby), 0); }

TEST_F(SmallPool, ASiteThatWillNotMoveIsNamedAndHoldsUpADrainUntilItIsRemoved) {
  stage.logging = false;
  stage.run_for(millis(20));
  stage.passes = [](const fake::Packet& /*packet*/, NodeId to) { return to != kSite; };
  stage.kill(kSite);
  stage.kill(kSpare);
  node::Duty& duty = stage.host(kOwner).duty(kOwner);
  duty.set_leaving(true);
  const auto plan_on = [&] {
    for (const Nanos end = stage.now() + millis(700); stage.now() < end; stage.run_for(kSlotTime))
      stage.say({kSite}, kOwner, protocol::PlanHeader{slot_at(stage.now()) + 2, {kOwner, kStandby}});
  };
  plan_on();
  EXPECT_FALSE(duty.has_left());
  stage.start(kSpare);
  plan_on();
  EXPECT_FALSE(duty.has_left());
  EXPECT_EQ(stage.counter(kOwner, Counter::awaited_site), 1);
  EXPECT_THAT(stage.host(kOwner).logged, testing::Contains(testing::HasSubstr("waits for site-0 to move")));
  stage.host(kOwner).known_map().learn({1, {{kSite, {true, 1}}}});
  plan_on();
  EXPECT_TRUE(duty.has_left());
}

TEST_F(SmallPool, ABlockThatNoUpperNodeWouldConfirmIsNotHeld) {
  stage.run_until(millis(20));
  cell.add(slot_at(stage.now()) + 4, kUser, cell.marks[kUser] = first_seq(generation_of(~Seq{0}) - 1));
  stage.run_for(millis(10));
  ASSERT_GT(stage.counter(kOwner, Counter::code_blocks_decoded), 0);
  EXPECT_EQ(holders(), 0);
}

/// Server-0 owns sites 0, 3 and 6. Those for which `is_slow` holds report a long queue on the link.
std::int64_t refusals_behind_a_queue(const std::function<bool(NodeId)>& is_slow, int sites = 9) {
  protocol::Settings settings = fake::small_pool();
  settings.sites = sites;
  fake::Stage stage(settings);
  stage.logging = false;
  stage.start_all();
  stage.run_until(millis(20));
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    const bool is_held_up = to.kind() == NodeKind::kSite && is_slow(to);
    if (is_held_up) stage.deliver(packet, to, millis(1));
    return !is_held_up;
  };
  stage.cell().add(slot_at(millis(30)), kUser, 0, 40);
  stage.run_until(millis(35));
  return stage.counter(kOwner, Counter::refused_link);
}

TEST(LinkQueue, IsNotHiddenByOneSiteThatDeniesIt) {
  ASSERT_GT(refusals_behind_a_queue([](NodeId /*site*/) { return true; }), 0);
  EXPECT_GT(refusals_behind_a_queue([](NodeId site) { return site != NodeId::site(3); }), 0);
}

TEST(LinkQueue, IsNotInventedByOneSite) {
  for (const int sites : {6, 9})
    EXPECT_EQ(refusals_behind_a_queue([](NodeId site) { return site == NodeId::site(3); }, sites), 0);
}

TEST(LinkQueue, IsNotHiddenByOneOfAServersTwoSites) {
  ASSERT_GT(refusals_behind_a_queue([](NodeId /*site*/) { return true; }, 6), 0);
  EXPECT_GT(refusals_behind_a_queue([](NodeId site) { return site != NodeId::site(3); }, 6), 0);
}

class SharedMemory : public testing::Test {
 protected:
  static constexpr std::size_t kBlockBytes = 100'000;

  const protocol::Settings settings = a_site_each();
  const UserId neighbour = settings.users_per_site();
  fake::Host host;
  protocol::Context context{settings, kOwner, host, 8 << 20, 0};
};

TEST_F(SharedMemory, OneSitesSoftStateLeavesAnothersAlone) {
  Liveness liveness(settings, kOwner, {});
  Peers peers(context, liveness, {});
  SoftStore soft(context, peers, 4 << 20);
  const auto keep = [&](UserId user, Seq seq) {
    Kept kept{{}, context.arena.buffer(kBlockBytes)};
    ASSERT_TRUE(kept.buffer);
    soft.keep({1, user, seq}, std::move(kept));
    soft.tick();
  };
  keep(neighbour, 0);
  for (Seq seq = 0; seq < 100; ++seq) keep(kUser, seq);
  EXPECT_NE(soft.find({1, neighbour, 0}), nullptr);
  EXPECT_EQ(soft.find({1, kUser, 0}), nullptr);
  EXPECT_NE(soft.find({1, kUser, 99}), nullptr);
}

TEST_F(SharedMemory, ASiteThatCallsEachBlockAwaitedLeavesRoomForAnothers) {
  Relayer relayer(context);
  spool::HostSpool host_spool(settings, kOwner, host);
  spool::Spool spool(context, host_spool);
  Quota quota(context, relayer, spool);
  HeldBlock block;
  block.id.user = kUser;
  const Buffer bytes = context.arena.buffer(kBlockBytes);
  block.bytes = bytes.bytes();
  while (quota.fits(kUser, kBlockBytes, true)) quota.charge(block);
  EXPECT_TRUE(quota.fits(neighbour, kBlockBytes, false));
}

}  // namespace
}  // namespace ranpool::server
