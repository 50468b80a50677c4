// A node is replaced while it is only cut off, and comes back.
#include "custody/whole_pool.h"

namespace ranpool::custody {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Replacement : public WholePool {
 protected:
  Replacement() : pair(protocol::Placement(stage.settings).pair(0)) {
    stage.logging = false;
    third = NodeId::server(3 - pair.owner.index() - pair.standby.index());
  }

  virtual void play_for(Nanos span) { stage.run_for(span); }
  /// Whether the site that has the address gets an ACK within that time.
  bool is_served_within(Nanos span) {
    fake::Cell& present = stage.cell();
    const Seq mark = present.mark(kUser);
    for (const Nanos end = stage.now() + span; stage.now() < end && present.mark(kUser) == mark;) {
      present.add(slot_at(stage.now()) + 4, kUser, mark);
      play_for(millis(5));
    }
    return present.mark(kUser) != mark;
  }
  /// The site's users end without the third server's knowledge, and its first start returns.
  void replace_the_site_briefly() {
    send(1);
    cut_off({third});
    stage.replace(kSite);
    play_for(millis(150));
    ASSERT_EQ(std::ssize(application.ends), stage.settings.users_per_site());
    stage.kill(kUpper);
    stage.bring_back(kSite);
  }

  protocol::Pair pair;
  NodeId third;
};

// The stage's servers have no store, which would have fenced that start.
TEST_F(Replacement, OfASiteLosesNothingThatItsFirstStartStillAcknowledges) {
  replace_the_site_briefly();
  // No server that is left has heard of the other start.
  stage.start(pair.owner);
  stage.start(pair.standby);
  cut_off({});
  ASSERT_TRUE(is_served_within(millis(100)));
  stage.start(kUpper);
  stage.run_for(millis(200));
  EXPECT_THAT(delivered(), ElementsAre(0));
  EXPECT_THAT(late(), ElementsAre(1));
  EXPECT_EQ(held(), 0);
}

/// The servers follow the map's store too, as real ones do.
class Fencing : public Replacement {
 protected:
  Fencing() {
    stage.has_store = false;
    play_for(millis(5));
  }

  void play_for(Nanos span) override {
    for (const Nanos end = stage.now() + span; stage.now() < end; stage.run_for(kSlotTime)) {
      for (int index = 0; index < stage.settings.servers; ++index) follow_store(NodeId::server(index));
      node::Turns& known = stage.host(kUpper).turns();
      stage.follow_store(known);
      known.set_stored(stage.turns, known.asked(), starts_);
    }
  }

  NodeId without_store;

 private:
  void follow_store(NodeId server) {
    node::KnownMap& known = stage.host(server).known_map();
    if (server == without_store) {
      known.learn_warrants(std::nullopt);
      known.date_warrants(kLongAgo);
      return;
    }
    if (const node::Start own = known.own_start().start; own.life > starts_[server.index()].life)
      starts_[server.index()] = own;
    known.learn_warrants(node::KnownMap::Warrants{{{0, stage.turns[0].warrant}}, starts_});
    known.date_warrants(known.warrants_asked());
  }

  node::Starts starts_;
};

TEST_F(Fencing, AReplacedSiteIsRememberedByAServerThatRestarts) {
  replace_the_site_briefly();
  stage.kill(pair.standby);
  stage.start(pair.owner);
  cut_off({});
  EXPECT_FALSE(is_served_within(millis(100)));
}

TEST_F(Fencing, AReplacedSiteIsRefusedByAServerThatHasLostItsDisk) {
  replace_the_site_briefly();
  stage.destroy(pair.owner);
  stage.start(pair.owner);
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    const NodeId from = packet.envelope.from;
    return !(to == kSite && from == pair.standby) && !(to == pair.standby && from == kSite);
  };
  EXPECT_FALSE(is_served_within(millis(400)));
}

TEST_F(Fencing, AServersReplacementHoldsNothingUntilItIsRecorded) {
  cut_off({kUpper, third});
  stage.replace(without_store = pair.owner);
  EXPECT_FALSE(is_served_within(millis(400)));
  without_store = {};
  EXPECT_TRUE(is_served_within(millis(50)));
}

TEST_F(Fencing, AReplacedServerThatReturnsIsNoWitness) {
  cut_off({kUpper});
  stage.replace(pair.owner);
  play_for(millis(20));
  cut_off({kUpper, third});
  play_for(millis(15));
  send(1);
  // The first start and the third server do not hear each other, and the other holder is silent.
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    const NodeId from = packet.envelope.from;
    return to != pair.standby && from != pair.standby &&
           (to.kind() != NodeKind::kServer || from.kind() != NodeKind::kServer);
  };
  stage.bring_back(pair.owner);
  reboot_site();
  play_for(millis(100));
  EXPECT_THAT(application.ends, IsEmpty());
  play_for(millis(200));
  EXPECT_THAT(application.ends, IsEmpty());
  cut_off({});
  stage.destroy(pair.owner);
  stage.start(pair.owner);
  play_for(millis(100));
  EXPECT_THAT(delivered(), ElementsAre(0));
}

class ReplacedServer : public Replacement, public testing::WithParamInterface<bool> {};

TEST_P(ReplacedServer, LosesNoBlockThatASilentHolderHas) {
  const bool upper_restarts = GetParam();
  cut_off({kUpper, third});
  stage.replace(pair.owner);
  stage.run_for(millis(110));
  send(1);
  cut_off({pair.standby});
  stage.bring_back(pair.owner);
  if (upper_restarts) stage.start(kUpper);
  reboot_site();
  stage.run_for(millis(300));
  EXPECT_THAT(delivered(), IsEmpty());
  cut_off({});
  stage.run_for(millis(100));
  EXPECT_EQ(delivered().size() + late().size(), 1);
  EXPECT_EQ(held(), 0);
}

INSTANTIATE_TEST_SUITE_P(UpperNode, ReplacedServer, testing::Bool());

}  // namespace
}  // namespace ranpool::custody
