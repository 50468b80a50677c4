// Datagrams that come twice, or to the wrong shard, and copies that come without end.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Repeats : public WholePool {
 protected:
  void deliver_everything_four_times() {
    stage.passes = [this](const fake::Packet& packet, NodeId to) {
      for (const Nanos delay : {micros(80), micros(300), millis(3)}) stage.deliver(packet, to, delay);
      return true;
    };
  }
  /// The site then has the only copy.
  void send_and_lose_the_office(int count) {
    stage.kill(kUpper);
    send(count);
    stage.start_servers();
  }
};

TEST_F(Repeats, ChangeNothingInARecoveryOrAReboot) {
  deliver_everything_four_times();
  send_and_lose_the_office(3);
  stage.start(kUpper);
  stage.run_for(millis(50));
  reboot_site();
  stage.run_for(millis(30));
  send(1);
  EXPECT_THAT(delivered(), ElementsAre(0, 1, 2, first_seq(1)));
  EXPECT_THAT(application.gaps, IsEmpty());
  EXPECT_EQ(application.ends.size(), stage.settings.users_per_site());
  EXPECT_EQ(held(), 0);
}

TEST_F(Repeats, OfOneFailureToDecodeLeaveTheThirdCopyForTheStandby) {
  // So that only the upper node's want has it decoded again.
  stage.passes = [](const fake::Packet& packet, NodeId /*to*/) {
    return !packet.has(protocol::Secure::kType);
  };
  send_and_lose_the_office(1);
  stage.run_for(millis(30));
  for (int copy = 0; copy < 8; ++copy)
    stage.say({NodeId::server(0), 2}, kSite, protocol::Undecodable{{stage.run(), kUser, 0}, 0});
  stage.start(kUpper);
  stage.run_for(millis(50));
  EXPECT_THAT(delivered(), ElementsAre(0));
  const protocol::Pair pair = stage.sent<protocol::PairNotice>().back().pair;
  EXPECT_THAT(stage.sent<protocol::Recall>(kSite, pair.standby), testing::Not(IsEmpty()));
  EXPECT_THAT(stage.sent<protocol::Recall>(kSite, pair.owner), IsEmpty());
}

protocol::Settings two_shards() {
  protocol::Settings settings = fake::small_pool();
  settings.sites = settings.shards = 2;
  settings.site_shards = {0, 1};
  return settings;
}

TEST(WrongShard, GivesNoAnswerThatCouldPassForAWitness) {
  fake::Stage stage(two_shards());
  fake::Host host;
  const std::unique_ptr<node::Node> server = stage.make(NodeId::server(0), host);
  const auto answers = [&](int part, int addressed_to) {
    const auto write = [&](protocol::Outbox& outbox) {
      outbox.set_shard(addressed_to);
      outbox.add(protocol::Census{0, 1});
    };
    const fake::Packet packet = fake::compose(stage.settings, {kUpper}, NodeId::server(0), 0, write).at(0);
    server->part(part).on_datagram({packet.envelope, packet.messages(), 0}, 0);
    return std::exchange(host.sent, {}).size();
  };
  EXPECT_EQ(answers(0, 0), 1);
  EXPECT_EQ(answers(1, 0), 0);
  EXPECT_EQ(host.counters().get(Counter::missteered_datagrams), 1);
  EXPECT_EQ(answers(1, 1), 0);
  EXPECT_EQ(host.counters().get(Counter::bad_messages), 1);
}

TEST(HeldMemory, HasOneCeilingForAllShardsAndForPartnersCopies) {
  constexpr std::size_t kBlockBytes = 30'000;
  constexpr std::size_t kCeiling = (2 + 32) << 20;
  fake::Stage stage(two_shards());
  stage.start(NodeId::server(0));
  stage.run_until(millis(20));
  const auto is_taken = [&](std::uint16_t site, Seq seq, Slot slot, bool at_mark) {
    stage.log.clear();
    stage.play({NodeId::server(1)}, NodeId::server(0), [&](protocol::Outbox& outbox) {
      const UserId user = site * stage.settings.users_per_site();
      outbox.set_shard(site);
      outbox.add_with(protocol::Copy{{1, user, seq}, {slot, site}, at_mark},
                      fake::block_of(user, seq, kBlockBytes));
    });
    stage.run_for(micros(150));
    return !stage.sent<protocol::Receipt>().empty();
  };
  std::size_t taken = 0;
  for (Seq seq = 1; seq < 1500; ++seq) taken += is_taken(seq % 2, seq, 0, false) ? kBlockBytes : 0;
  EXPECT_NEAR(taken, kCeiling, 0.02 * kCeiling);
  EXPECT_TRUE(is_taken(0, 0, slot_at(stage.now()), true));
}

}  // namespace
}  // namespace ranpool::custody
