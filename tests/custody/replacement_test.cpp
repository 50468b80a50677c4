// What the pool knows of a replacement outlives any one failure.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Replacement : public WholePool {
 protected:
  Replacement() : WholePool(fake::small_pool(), 7, true), pair(protocol::PoolMap(stage.settings).pair(0)) {
    stage.logging = false;
    third = NodeId::server(3 - pair.owner.index() - pair.standby.index());
  }

  void cut_off(std::vector<NodeId> nodes) {
    stage.passes = [nodes = std::move(nodes)](const fake::Packet& packet, NodeId to) {
      return std::ranges::count(nodes, to) + std::ranges::count(nodes, packet.envelope.from) == 0;
    };
  }
  /// Whether the site that has the address gets an ACK within that time.
  bool is_served_within(Nanos span) {
    fake::Cell& present = stage.cell();
    const Seq mark = present.mark(kUser);
    for (const Nanos end = stage.now() + span; stage.now() < end && present.mark(kUser) == mark;) {
      present.add(slot_at(stage.now()) + 4, kUser, mark);
      stage.run_for(millis(5));
    }
    return present.mark(kUser) != mark;
  }
  /// The site's users end without the third server's knowledge, and its first start returns.
  void replace_the_site_briefly() {
    send(1);
    cut_off({third});
    stage.replace(kSite);
    stage.run_for(millis(40));
    ASSERT_EQ(std::ssize(application.ends), stage.settings.users_per_site());
    stage.kill(kUpper);
    stage.bring_back(kSite);
  }

  protocol::Pair pair;
  NodeId third;
};

TEST_F(Replacement, OfASiteIsRememberedByAServerThatRestarts) {
  replace_the_site_briefly();
  stage.kill(pair.standby);
  stage.start(pair.owner);
  cut_off({});
  EXPECT_FALSE(is_served_within(millis(100)));
  EXPECT_GT(stage.counter(kSite, Counter::replaced), 0);
}

TEST_F(Replacement, OfASiteIsToldToAServerThatHasLostItsDisk) {
  replace_the_site_briefly();
  stage.destroy(pair.owner);
  stage.start(pair.owner);
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    const NodeId from = packet.envelope.from;
    return !(to == kSite && from == pair.standby) && !(to == pair.standby && from == kSite);
  };
  EXPECT_FALSE(is_served_within(millis(400)));
}

TEST_F(Replacement, OfAServerHoldsNothingWhileOneDomainAloneKnowsOfIt) {
  cut_off({kUpper, third});
  stage.replace(pair.owner);
  EXPECT_FALSE(is_served_within(millis(400)));
  cut_off({kUpper});
  stage.run_for(millis(20));
  cut_off({kUpper, third});
  EXPECT_TRUE(is_served_within(millis(50)));
}

TEST_F(Replacement, OfAServerIsToldToTheUpperNodeByAWitness) {
  cut_off({kUpper});
  stage.replace(pair.owner);
  stage.run_for(millis(20));
  cut_off({kUpper, third});
  stage.run_for(millis(15));
  send(1);
  // The first start and the witness do not hear each other, and the other holder is silent.
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    const NodeId from = packet.envelope.from;
    return to != pair.standby && from != pair.standby &&
           (to.kind() != NodeKind::kServer || from.kind() != NodeKind::kServer);
  };
  stage.bring_back(pair.owner);
  reboot_site();
  stage.run_for(millis(100));
  EXPECT_THAT(application.ends, IsEmpty());
  cut_off({});
  stage.destroy(pair.owner);
  stage.start(pair.owner);
  stage.run_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0));
}

}  // namespace
}  // namespace ranpool::custody
