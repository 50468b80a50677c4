// A healthy upper node ends up with each site, and keeps it.
#include <gmock/gmock.h>

#include <set>

#include "protocol/inquiry_messages.h"
#include "support/open_bug.h"
#include "support/stage.h"
#include "upper/refusal.h"

namespace ranpool::upper {
namespace {

using node::Counter;
using testing::ElementsAre;

constexpr int kUppers = 3;

struct Storage {
  decltype(fake::MemoryApplication::ledgers) ledgers;
  std::map<int, const Application*> claimants;
};

class SharingApplication final : public fake::MemoryApplication {
 public:
  explicit SharingApplication(Storage& storage) : storage_(storage) {}

  bool shares_storage() const override { return true; }
  void claim(int site) override {
    storage_.claimants[site] = this;
    ledgers[site] = storage_.ledgers[site];
    unsynced_[site] = 0;
    resuming_[site] = 0;
    ++claims[site];
  }
  bool has_lost(int site) override {
    if (broken.contains(site)) throw std::runtime_error("the storage has failed");
    return storage_.claimants[site] != this;
  }
  bool resume(int site) override { return ++resuming_[site] > (site == 0 ? slots_to_resume_the_first : 0); }
  void note(const Entry& entry, Nanos now) override {
    MemoryApplication::note(entry, now);
    ++unsynced_[static_cast<int>(entry.site)];
  }
  std::optional<std::vector<Entry>> ledger(int site) override {
    if (on_reading) on_reading(site);
    return MemoryApplication::ledger(site);
  }
  std::size_t unsynced(Nanos now) override {
    for (auto& [site, calls] : unsynced_) {
      if (site == 0 && calls > 0 && time_to_sync_a_call > 0) {
        if (slot_at(now) % slot_at(time_to_sync_a_call) == 0) --calls;
        continue;
      }
      if (calls == 0 || hung.contains(site) || broken.contains(site) || has_lost(site)) continue;
      storage_.ledgers[site] = ledgers[site];
      calls = 0;
    }
    return 0;
  }
  std::optional<std::size_t> unsynced_of(int site) override { return unsynced_[site]; }

  std::set<int> broken;
  std::set<int> hung;
  Slot slots_to_resume_the_first = 0;
  Nanos time_to_sync_a_call = 0;  ///< of the first site
  std::function<void(int site)> on_reading;
  std::map<int, int> claims;

 private:
  Storage& storage_;
  std::map<int, std::size_t> unsynced_;
  std::map<int, Slot> resuming_;
};

/// Real upper nodes and servers. Sites 0 and 3 are dealt to upper-0.
class Heirs : public testing::Test {
 protected:
  static protocol::Settings pool() {
    protocol::Settings settings = fake::small_pool();
    settings.sites = settings.servers = 4;
    settings.uppers = kUppers;
    return settings;
  }
  static protocol::Settings declared() {
    protocol::Settings settings = pool();
    settings.shared_storage = true;
    return settings;
  }

  explicit Heirs(const protocol::Settings& settings = pool()) : stage(settings) {
    stage.logging = false;
    stage.start_servers();
    for (int upper = 0; upper < kUppers; ++upper) {
      applications.emplace_back(storage);
      start(upper);
    }
    EXPECT_THAT(after(millis(50)), ElementsAre(2, 1, 1));
  }

  void start(int upper) {
    stage.other_application = &applications[upper];
    stage.start(NodeId::upper(upper));
  }
  void start_sites() {
    for (int site = 0; site < stage.settings.sites; ++site) stage.start(NodeId::site(site));
  }
  void kill(int upper) {
    stage.kill(NodeId::upper(upper));
    stage.host(NodeId::upper(upper)).counters().set(Counter::sites_held, 0);
  }
  std::vector<std::int64_t> after(Nanos span, Counter counter = Counter::sites_held) {
    stage.run_for(span);
    const auto of = [&](int upper) { return stage.counter(NodeId::upper(upper), counter); };
    return {of(0), of(1), of(2)};
  }

  Storage storage;
  std::deque<SharingApplication> applications;
  fake::Stage stage;
};

/// Upper-0 drains just after the others have lost their paths to site-0.
class UnreachedSite : public Heirs {
 protected:
  static constexpr NodeId kLeaving = NodeId::upper(0);
  static constexpr NodeId kSite = NodeId::site(0);

  UnreachedSite() {
    start_sites();
    stage.run_for(millis(300));
    stage.passes = [](const fake::Packet& packet, NodeId to) {
      return packet.envelope.from != kSite || to.kind() != NodeKind::kUpper || to == kLeaving;
    };
    for (int upper = 0; upper < kUppers; ++upper)
      stage.host(NodeId::upper(upper)).duty(kLeaving).set_leaving(true);
  }

  bool has_left() { return stage.host(kLeaving).duty(kLeaving).has_left(); }
  void expect_it_never_leaves_within(Nanos span) {
    for (const Nanos end = stage.now() + span; stage.now() < end; stage.run_for(kSlotTime))
      ASSERT_FALSE(has_left());
  }
  void expect_it_to_have_the_site() {
    EXPECT_EQ(storage.claimants[0], &applications[0]);
    EXPECT_EQ(stage.counter(kLeaving, Counter::awaited_site), 1);
    EXPECT_FALSE(has_left());
  }
};

TEST_F(UnreachedSite, IsNotTakenOnAnAnswerFromBeforeTheDrain) {
  expect_it_never_leaves_within(millis(1500));
  expect_it_to_have_the_site();
  EXPECT_EQ(applications[1].claims[0] + applications[2].claims[0], 0);
}

TEST_F(UnreachedSite, IsTakenBackAfterAStallOfTheDrainingNode) {
  stage.run_for(millis(300));
  stage.stall(kLeaving, stage.now() + millis(60));
  expect_it_never_leaves_within(millis(1500));
  expect_it_to_have_the_site();
}

TEST_F(UnreachedSite, IsTakenBackAfterAStallOfItsOwn) {
  stage.run_for(millis(300));
  stage.stall(kSite, stage.now() + millis(400));
  expect_it_never_leaves_within(millis(1800));
  expect_it_to_have_the_site();
}

TEST_F(UnreachedSite, HoldsUpNoDrainWhileItIsDownAndIsTakenBackIfThatNodeStillRuns) {
  stage.kill(kSite);
  stage.run_for(millis(1100));
  EXPECT_TRUE(has_left());
  stage.start(kSite);
  stage.run_for(millis(1000));
  expect_it_to_have_the_site();
}

TEST_F(Heirs, ADeadNodesSiteIsTakenOnceAnErrorHasPassed) {
  for (SharingApplication& application : applications) application.broken = {0};
  kill(0);
  EXPECT_THAT(after(millis(1000), Counter::sites_declined), ElementsAre(0, 1, 1));
  applications[1].broken = {};
  EXPECT_THAT(after(millis(2100)), ElementsAre(0, 2, 2));
  EXPECT_THAT(after(millis(2300), Counter::sites_declined), ElementsAre(0, 0, 0));
}

TEST_F(Heirs, ASickNodeLeavesAHealthyOneInPeaceAndGetsItsSiteOnceItIsWell) {
  kill(0);
  stage.run_for(millis(100));
  applications[0].broken = {0};
  start(0);
  EXPECT_THAT(after(millis(4000)), ElementsAre(1, 2, 1));
  EXPECT_EQ(applications[1].claims[0], 2);
  applications[0].broken = {};
  EXPECT_THAT(after(millis(1000)), ElementsAre(2, 1, 1));
}

// W6000
TEST_F(Heirs, AServerThatMissedTheReturnOfASiteDoesNotRefuteItsLedger) {
  start_sites();
  kill(0);
  stage.run_for(millis(700));
  const auto send = [&](Seq seq) {
    stage.cell(0).add(slot_at(stage.now()) + 4, 1, seq);
    stage.run_for(millis(15));
    ASSERT_EQ(stage.cell(0).mark(1), seq + 1);
  };
  send(0);
  const Application* heir = storage.claimants[0];
  bool hears_questions = false;
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    return to != NodeId::server(0) || !(packet.has(protocol::Tenure::kType) ||
                                        (!hears_questions && packet.has(protocol::AskFreed::kType)));
  };
  // It claims the site, and dies before it has written.
  start(0);
  while (storage.claimants[0] == heir) stage.run_for(micros(50));
  kill(0);
  stage.run_for(millis(700));
  ASSERT_EQ(storage.claimants[0], heir);
  send(1);
  hears_questions = true;
  EXPECT_THAT(after(millis(300), Counter::ledgers_behind), ElementsAre(0, 0, 0));
}

TEST_F(Heirs, ANodeThatFailsWithOneOfItsOwnSitesPassesItOnAndKeepsTheOther) {
  applications[0].broken = {0};
  EXPECT_THAT(after(millis(100)), ElementsAre(1, 2, 1));
}

TEST_F(Heirs, ANodeThatFailsWithAllOfItsSitesEnds) {
  applications[0].broken = {0, 3};
  EXPECT_THROW(stage.run_for(millis(100)), std::runtime_error);
}

TEST_F(Heirs, ASiteThatAllHaveFailedWithGoesToTheFirstThatIsWell) {
  for (SharingApplication& application : applications) application.broken = {0};
  EXPECT_THAT(after(millis(1000)), ElementsAre(1, 1, 1));
  applications[2].broken = {};
  EXPECT_THAT(after(millis(2100)), ElementsAre(1, 1, 2));
}

TEST_F(Heirs, TriesWhileNobodyServedASiteDoNotHoldUpItsReturn) {
  for (SharingApplication& application : applications) application.broken = {0};
  stage.run_for(millis(3000));
  applications[1].broken = {};
  EXPECT_THAT(after(millis(2100)), ElementsAre(1, 2, 1));
  applications[0].broken = {};
  EXPECT_THAT(after(millis(4100)), ElementsAre(2, 1, 1));
}

TEST_F(Heirs, EachTryThatFencesAServingNodeDoublesThePause) {
  applications[0].broken = {0};
  stage.run_for(millis(11'500));
  EXPECT_EQ(applications[1].claims[0], 2);
}

TEST_F(Heirs, ASiteWhoseSyncHangsGoesToAnotherNode) {
  kill(0);
  applications[1].hung = {0};
  EXPECT_THAT(after(millis(2900)), ElementsAre(0, 2, 2));
  EXPECT_THAT(after(millis(300)), ElementsAre(0, 1, 3));
}

TEST_F(Heirs, ASiteWhoseCallsAreSyncedSlowlyStays) {
  applications[0].time_to_sync_a_call = millis(2500);
  start_sites();
  EXPECT_THAT(after(millis(9000)), ElementsAre(2, 1, 1));
  EXPECT_EQ(applications[1].claims[0] + applications[2].claims[0], 0);
}

TEST_F(Heirs, ALedgerThatTakesLongToReadMovesItsSiteTwiceAtMost) {
  const test::OpenBug open("H8508");
  for (int upper = 0; upper < kUppers; ++upper) {
    applications[upper].on_reading = [this, upper](int site) {
      if (site == 0) stage.stall(NodeId::upper(upper), stage.now() + millis(100));
    };
  }
  kill(0);
  stage.run_for(millis(100));
  start(0);
  stage.run_for(millis(2000));
  EXPECT_LE(applications[0].claims[0] + applications[1].claims[0] + applications[2].claims[0], 1 + 2);
}

TEST_F(Heirs, AnApplicationThatIsSlowOnEveryNodeGetsDone) {
  for (SharingApplication& application : applications)
    application.slots_to_resume_the_first = slot_at(millis(3200));
  kill(0);
  const std::vector<std::int64_t> held = after(millis(9500));
  EXPECT_EQ(held[1] + held[2], 4);
}

TEST_F(Heirs, ADeadNodesSitesAreTakenThoughMostServersAreDown) {
  start_sites();
  for (const int server : {0, 1, 2}) stage.kill(NodeId::server(server));
  EXPECT_THAT(after(millis(700), Counter::sites_taken_over), ElementsAre(0, 0, 0));
  kill(0);
  EXPECT_THAT(after(millis(130)), ElementsAre(0, 2, 2));
  start(0);
  EXPECT_THAT(after(millis(600)), ElementsAre(2, 1, 1));
}

TEST_F(Heirs, TheHalvesOfASplitPoolDoNotTakeSitesFromEachOther) {
  const auto half_of = [](NodeId node) { return node.index() < (node.kind() == NodeKind::kServer ? 2 : 1); };
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    return half_of(packet.envelope.from) == half_of(to);
  };
  EXPECT_THAT(after(millis(1500), Counter::sites_taken_over), ElementsAre(2, 0, 0));
  stage.passes = {};
  EXPECT_THAT(after(millis(600)), ElementsAre(2, 1, 1));
}

TEST_F(Heirs, TheSmallSideOfASplitTakesNoSiteFromANodeThatCannotShowATurn) {
  start_sites();
  kill(2);
  EXPECT_THAT(after(millis(600)), ElementsAre(3, 1, 0));
  applications[0].hung = {1};
  const auto is_apart = [](NodeId node) { return node == NodeId::upper(1) || node == NodeId::server(3); };
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    const NodeId from = packet.envelope.from;
    return from == NodeId::site(0) || to == NodeId::site(0) || is_apart(from) == is_apart(to);
  };
  EXPECT_EQ(after(millis(1000), Counter::sites_taken_over)[1], 0);
}

TEST_F(Heirs, ANodeThatIsCutOffFromOneSiteLosesItOnceUntilThePathIsBack) {
  start_sites();
  stage.run_for(millis(200));
  const std::pair up{NodeId::site(0), NodeId::upper(0)};
  const std::pair down{up.second, up.first};
  using Paths = std::set<std::pair<NodeId, NodeId>>;
  for (const Paths& cut : {Paths{up, down}, Paths{up}, Paths{down}}) {
    const int claims = applications[0].claims[0];
    stage.passes = [&](const fake::Packet& packet, NodeId to) {
      return !cut.contains({packet.envelope.from, to});
    };
    EXPECT_THAT(after(millis(1100)), ElementsAre(1, 2, 1));
    EXPECT_EQ(applications[0].claims[0], claims);
    stage.passes = {};
    EXPECT_THAT(after(millis(200)), ElementsAre(2, 1, 1));
  }
  EXPECT_EQ(applications[2].claims[0], 0);
}

TEST_F(Heirs, ASiteThatWasDownStaysWithItsNode) {
  start_sites();
  stage.run_for(millis(200));
  stage.kill(NodeId::site(0));
  stage.run_for(millis(600));
  stage.start(NodeId::site(0));
  EXPECT_THAT(after(millis(800), Counter::sites_moved_in), ElementsAre(0, 0, 0));
}

TEST_F(Heirs, ASiteIsNotTakenFromANodeThatIsStillResumingIt) {
  start_sites();
  applications[1].slots_to_resume_the_first = slot_at(millis(1200));
  kill(0);
  EXPECT_THAT(after(millis(1400)), ElementsAre(0, 2, 2));
  EXPECT_EQ(applications[2].claims[0], 0);
}

TEST(Refusal, PassingErrorsLeadToNoLongPause) {
  constexpr Slot kSecond = slot_at(millis(1000));
  Refusal refusal;
  for (Slot now = 0; now < kSecond * 86'400; now += 240 * kSecond) {
    refusal.note_failure(1, {}, now, false);
    ASSERT_FALSE(refusal.bars({}, now + 2 * kSecond, false)) << now;
    refusal.end(now + 2 * kSecond);
  }
}

TEST(Refusal, TriesGrowRareWhileAFailureLasts) {
  constexpr Slot kSecond = slot_at(millis(1000));
  Refusal refusal;
  int tries = 0;
  for (Slot now = 0; now < kSecond * 86'400 * 365; now += kSecond) {
    if (!refusal.bars({}, now, false)) refusal.note_failure(++tries, {}, now, false);
  }
  EXPECT_LT(tries, 500);
  EXPECT_FALSE(refusal.bars({.version = 1}, kSecond * 86'400 * 365, false));
}

TEST_F(Heirs, ANodeThatAloneMissesMostServersLosesItsSitesOnce) {
  stage.passes = [&](const fake::Packet& packet, NodeId to) {
    return packet.envelope.from != NodeId::upper(0) || to.index() < 2;
  };
  EXPECT_THAT(after(millis(1500), Counter::sites_taken_over), ElementsAre(0, 1, 1));
}

/// Upper-2 has never run, and site-2 has never been served.
class UnseenNode : public Heirs {
 protected:
  static constexpr NodeId kNew = NodeId::upper(2);

  explicit UnseenNode(const protocol::Settings& settings = pool()) : Heirs(settings) {
    for (int upper = 0; upper < kUppers; ++upper) kill(upper);
    stage.run_for(millis(1));  // for its last pulses to arrive
    stage.turns.erase(2);
    storage.ledgers.erase(2);
    stage.start_servers();
    for (const int upper : {0, 1}) start(upper);
    learn({.is_out = true});
    order(true);
  }

  // A follower takes these two steps one after the other.
  void learn(const node::Members::Term& term) {
    for (const int upper : {0, 1})
      stage.host(NodeId::upper(upper)).known_map().learn({term.since, {{kNew, term}}});
  }
  void order(bool is_leaving) {
    for (const int upper : {0, 1}) stage.host(NodeId::upper(upper)).duty(kNew).set_leaving(is_leaving);
  }
};

TEST_F(UnseenNode, KeepsItsSiteBeforeAndWhileItIsAdded) {
  EXPECT_THAT(after(millis(700)), ElementsAre(2, 1, 0));
  learn({.since = 1});
  EXPECT_THAT(after(millis(50)), ElementsAre(2, 1, 0));
  order(false);
  EXPECT_THAT(after(millis(50)), ElementsAre(2, 1, 0));
  EXPECT_EQ(stage.turns[2].holder.term, 0);
}

TEST_F(UnseenNode, LosesItsSiteOnceItIsRemovedWhichIsNoFailover) {
  learn({.is_out = true, .since = 1});
  EXPECT_THAT(after(millis(700)), ElementsAre(3, 1, 0));
  EXPECT_THAT(after(0, Counter::sites_taken_over), ElementsAre(0, 0, 0));
}

class DeclaredUnseenNode : public UnseenNode {
 protected:
  DeclaredUnseenNode() : UnseenNode(declared()) {}
};

TEST_F(DeclaredUnseenNode, LendsItsSiteBeforeItIsAddedWhichIsNoFailover) {
  EXPECT_THAT(after(millis(700)), ElementsAre(3, 1, 0));
  EXPECT_THAT(after(0, Counter::sites_taken_over), ElementsAre(0, 0, 0));
  EXPECT_THAT(after(0, Counter::sites_covered), ElementsAre(0, 0, 0));
}

class DeclaredHeirs : public Heirs {
 protected:
  DeclaredHeirs() : Heirs(declared()) {}
};

TEST_F(DeclaredHeirs, ANewSiteOfALongDeadNodeIsTakenByNodesThatNeverSawIt) {
  kill(0);
  EXPECT_THAT(after(millis(100)), ElementsAre(0, 2, 2));
  for (const int upper : {1, 2}) kill(upper);
  stage.turns.erase(3);
  storage.ledgers.erase(3);
  stage.start_servers();
  for (const int upper : {1, 2}) start(upper);
  EXPECT_THAT(after(millis(700)), ElementsAre(0, 2, 2));
}

TEST_F(Heirs, ASiteThatItsDeadNodeNeverHadIsTaken) {
  for (int upper = 0; upper < kUppers; ++upper) kill(upper);
  stage.turns.erase(3);
  storage.ledgers.erase(3);
  stage.start_servers();
  for (const int upper : {1, 2}) start(upper);
  EXPECT_THAT(after(millis(700)), ElementsAre(0, 2, 2));
}

}  // namespace
}  // namespace ranpool::upper
