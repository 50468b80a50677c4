#include "protocol/boot_tag.h"
#include "upper/played_pool.h"

namespace ranpool::upper {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr RunId kSecondRun = 200;
constexpr Nanos kLongEnoughToPage = millis(1100);

class Alarm : public PlayedPool {
 protected:
  // The other site reports nothing, and must not page.
  Alarm() {
    say(protocol::Seal{upper_boot}, NodeId::site(3));
    pass(millis(5));
  }

  void restart(std::initializer_list<int> indices) {
    for (const int server : indices) ++servers[server].life;
    pass(millis(5));
  }
  node::Heir present(std::uint16_t server) const {
    return {server, protocol::boot_tag(servers[server].life, servers[server].life)};
  }
  void remove(int server) {
    node::Members::Term& term = members_.terms[NodeId::server(server)];
    term.is_out = true;
    term.since = members_.version + 1;
    show_next_map();
  }
  void drain(int server, std::optional<node::Heir> heir = {}) {
    node::Members::Term& term = members_.terms[NodeId::server(server)];
    std::vector<std::uint8_t> heirs(heir ? wire_size<node::Heir>() : 0);
    if (heir) WireWriter(heirs.data()).put(*heir);
    if (servers[server].is_up) {
      stage.play({NodeId::server(server), servers[server].life}, kUpper,
                 [&](auto& outbox) { outbox.add_with(protocol::HandedOn{term.called}, heirs); });
    }
    term.is_drained = true;
    show_next_map();
  }
  void add(int server) {
    members_.terms[NodeId::server(server)] = {.called = members_.version + 1};
    show_next_map();
  }

 private:
  void show_next_map() {
    ++members_.version;
    stage.host(kUpper).known_map().learn(members_);
    pass(millis(1));
  }

  node::Members members_;
};

TEST_F(Alarm, ASitesRebootBesideOneRestartedDomainDoesNotPage) {
  reports = false;
  restart({0});
  begin(kSecondRun, Phase::kFresh);
  reports = true;
  pass(millis(50));
  restart({1, 2});
  pass(kLongEnoughToPage);
  EXPECT_THAT(ends(), ElementsAre(FieldsAre(kUser, 0, true)));
  EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
}

TEST_F(Alarm, NorDoesOneAfterARollingRestart) {
  for (const int server : {0, 1, 2}) restart({server});
  begin(kSecondRun, Phase::kFresh);
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
}

TEST_F(Alarm, NorDoDrainsWhileASiteIsOffButTheyHideNoCrash) {
  reports = false;
  pass(millis(100));
  const auto restart_drained = [&](int server) {
    drain(server);
    restart({server});
    add(server);
  };
  for (const int server : {0, 1, 2, 0}) restart_drained(server);
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
  restart({0, 1});
  for (const int server : {0, 1}) restart_drained(server);
  pass(millis(20));
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

TEST_F(Alarm, ADrainThatOnlyTheMapTellsOfMayBeOfALaterBoot) {
  reports = servers[0].is_up = false;
  restart({1});
  drain(0);
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

TEST_F(Alarm, AServerThatTheSiteMayHaveUsedSinceItWasCalledBackIsNoWitnessInAnotherBoot) {
  reports = false;
  drain(0);
  restart({0, 1});
  add(0);
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

TEST_F(Alarm, NorIsOneThatMayHaveRestartedSinceADrainHandedItBlocks) {
  reports = false;
  pass(millis(100));
  drain(0);
  const node::Heir heir = present(0);
  pass(millis(1));
  restart({0, 2});
  add(0);
  drain(1, heir);
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

TEST_F(Alarm, AnHeirThatIsRemovedUnheardCountsAsLost) {
  servers[2].is_up = false;
  restart_upper();
  remove(2);
  begin(run);
  pass(millis(20));
  reports = false;
  add(2);
  remove(2);
  restart({1});
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
  drain(0, present(2));
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

TEST_F(Alarm, NorDoesASealedSiteWhateverRestarts) {
  say(protocol::Seal{upper_boot});
  reports = false;
  restart({0, 1, 2});
  restart_upper();
  pass(kLongEnoughToPage);
  begin(kSecondRun, Phase::kFresh);
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
  EXPECT_THAT(ends(), ElementsAre(FieldsAre(kUser, 0, true)));
}

TEST_F(Alarm, TwoRestartedDomainsPageThroughARestartUntilThatIsAccepted) {
  reports = false;
  restart({0, 1});
  begin(kSecondRun, Phase::kFresh);
  reports = true;
  pass(kLongEnoughToPage);
  EXPECT_THAT(ends(), ElementsAre(FieldsAre(kUser, 0, false)));
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
  EXPECT_EQ(counter(Counter::lost_blocks), 0);
  EXPECT_THAT(testing::PrintToString(stage.host(kUpper).logged),
              testing::HasSubstr("Restarted: server-0, server-1"));
  for (const int pages : {1, 0}) {
    restart_upper();
    begin(run);
    pass(kLongEnoughToPage);
    EXPECT_EQ(counter(Counter::runs_in_doubt), pages);
    accept();
    EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
  }
}

TEST_F(Alarm, ASilentSitePagesBesideTwoSilentDomainsUntilEitherAnswers) {
  for (const bool site_returns : {false, true}) {
    reports = servers[0].is_up = servers[1].is_up = false;
    pass(kLongEnoughToPage);
    EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
    (site_returns ? reports : servers[0].is_up) = true;
    pass(millis(20));
    EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
  }
}

TEST_F(Alarm, ANodeThatHearsNobodyPagesAndSaysThatItMayBeCutOff) {
  reports = servers[0].is_up = servers[1].is_up = servers[2].is_up = false;
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
  EXPECT_THAT(stage.host(kUpper).logged, testing::Contains(testing::HasSubstr("may only be cut off")));
}

TEST_F(Alarm, AMarkedGapIsMissingWhileAServerIsSilentAndLostOnlyAfterwards) {
  mark(3);
  servers[2].is_up = false;
  begin(kSecondRun, Phase::kFresh);
  pass(millis(90));
  EXPECT_THAT(stage.application.gaps, IsEmpty());
  pass(millis(60));
  EXPECT_THAT(stage.application.gaps, ElementsAre(FieldsAre(kUser, 0, 3)));
  restart_upper();
  EXPECT_EQ(counter(Counter::missing_blocks), 3);
  EXPECT_EQ(counter(Counter::lost_blocks), 0);
  servers[2].is_up = true;
  release_of(kFirstRun, 1, 2, 1);
  EXPECT_THAT(stage.application.late,
              ElementsAre(FieldsAre(FieldsAre(kUser, 1, testing::_), Flags{}, kFirstRun)));
  pass(millis(50));
  EXPECT_EQ(counter(Counter::missing_blocks), 0);
  EXPECT_EQ(counter(Counter::lost_blocks), 2);
}

TEST_F(Alarm, AServerShowsThatTheApplicationHasGoneBackWhileItsSiteIsAway) {
  const auto backup = stage.application.ledgers;
  release(0);
  mark(1);
  reports = false;
  servers[0].census = {{{run, kUser, 0}, true}};
  pass(kLongEnoughToPage);
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
  stage.application.ledgers = backup;
  restart_upper();
  pass(millis(20));
  EXPECT_EQ(counter(Counter::ledgers_stale), 0);
  EXPECT_EQ(counter(Counter::ledgers_behind), 1);
  begin(kSecondRun, Phase::kFresh);
  pass(millis(20));
  EXPECT_EQ(counter(Counter::earlier_blocks), 1);
}

TEST_F(Alarm, PagesInTimeOnANodeThatSkipsMostOfItsTicks) {
  reports = false;
  restart({0, 1});
  for (int left = 55; left > 0; --left) {
    stage.stall(kUpper, stage.now() + millis(18));
    pass(millis(20));
  }
  pass(millis(10));
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

TEST_F(Alarm, PagesThoughNoLifeOfTheNodeLastsASecond) {
  reports = false;
  restart({0, 1});
  for (int left = 6; left > 0; --left) {
    restart_upper();
    pass(millis(200));
  }
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

TEST_F(Alarm, ADrainedSiteGetsNoNewRunUnlessItKnowsThatItIsDrained) {
  stage.host(kUpper).known_map().learn({1, {{kSite, {.is_drained = true}}}});
  reports = false;
  stage.log.clear();
  for (int left = 3; left > 0; --left) {
    pass(millis(10));
    begin(kSecondRun, Phase::kFresh);
  }
  EXPECT_THAT(stage.sent<protocol::Recorded>(), IsEmpty());
}

using Turns = Alarm;

TEST_F(Turns, ALedgerFromBeforeTheLastRunIsStaleUntilItIsAdopted) {
  const auto backup = stage.application.ledgers;
  begin(kSecondRun);
  pass(millis(5));
  stage.application.ledgers = backup;
  stage.log.clear();
  restart_upper();
  pass(millis(5));
  EXPECT_EQ(counter(Counter::ledgers_stale), 1);
  EXPECT_EQ(counter(Counter::replaced), 1);
  EXPECT_THAT(stage.log, IsEmpty());
  restore(backup);
  EXPECT_EQ(counter(Counter::awaits_turn), 0);
  EXPECT_GE(counter(Counter::ledgers_behind), 1);
  accept();
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
}

TEST_F(Turns, AnEmptyLedgerThatIsAdoptedCallsNothingLost) {
  restore({});
  begin(run);
  mark(500);
  say(protocol::Gone{{kUser, 0}, 500});
  pass(millis(20));
  EXPECT_THAT(stage.application.gaps, ElementsAre(FieldsAre(kUser, 0, 500)));
  EXPECT_EQ(counter(Counter::earlier_blocks), 500);
  EXPECT_EQ(counter(Counter::lost_blocks), 0);
  EXPECT_EQ(counter(Counter::ledgers_behind), 2);
}

TEST_F(Turns, ACopyShowsThatTheLedgerWasLostTogetherWithTheStore) {
  reports = false;
  stage.application.ledgers = {};
  stage.turns = {};
  restart_upper();
  release(5);
  begin(kSecondRun, Phase::kFresh);
  pass(millis(20));
  EXPECT_EQ(counter(Counter::ledgers_behind), 1);
  EXPECT_THAT(ends(), ElementsAre(FieldsAre(kUser, 0, false)));
}

TEST_F(Turns, AStartWaitsForTheStoreAndServiceDoesNot) {
  stage.has_store = false;
  begin(kSecondRun);
  origin = {run};
  release(0);
  mark(1);
  EXPECT_EQ(delivered(), Seqs{0});
  stage.log.clear();
  restart_upper();
  pass(millis(50));
  EXPECT_EQ(counter(Counter::awaits_turn), 1);
  EXPECT_THAT(stage.log, IsEmpty());
  stage.has_store = true;
  pass(millis(5));
  EXPECT_EQ(counter(Counter::awaits_turn), 0);
}

TEST_F(Turns, AFreshRunWaitsUntilTheStoreHasItsTurn) {
  const auto is_admitted_after = [&](Nanos span) {
    pass(span);
    stage.log.clear();
    begin(kSecondRun, Phase::kFresh);
    return !stage.sent<protocol::Recorded>().empty();
  };
  stage.has_store = false;
  begin(kSecondRun, Phase::kFresh);
  EXPECT_FALSE(is_admitted_after(millis(900)));
  stage.has_store = true;
  EXPECT_TRUE(is_admitted_after(millis(20)));
}

TEST_F(Turns, AStoreThatHasGoneBackStopsNobody) {
  const auto snapshot = stage.turns;
  for (const RunId next : {201, 202, 203}) {
    begin(next);
    pass(millis(5));
  }
  const std::uint32_t number = stage.turns[1].number;
  stage.turns = snapshot;
  pass(millis(5));
  EXPECT_EQ(counter(Counter::replaced), 0);
  EXPECT_GE(stage.turns[1].number, number);
}

TEST_F(Turns, AStoreThatGoesBackAndForthStopsNobody) {
  decltype(stage.turns) other;
  for (int round = 0; round < 8; ++round) {
    std::swap(stage.turns, other);
    if (round % 3 == 2) restart_upper();
    pass(millis(5));
    ASSERT_EQ(counter(Counter::replaced), 0) << round;
  }
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
}

TEST_F(Turns, AStoreThatWasOneTurnBackStopsNobodyOnceTheNewerIsPutBack) {
  auto other = stage.turns;
  restart_upper();
  for (int round = 0; round < 2; ++round) {
    std::swap(stage.turns, other);
    pass(millis(5));
  }
  EXPECT_EQ(counter(Counter::replaced), 0);
}

TEST_F(Turns, ARunningNodeStopsOnceAnotherLedgerHasTheTurn) {
  stage.turns[1] = {stage.turns[1].number + 1, 7};
  pass(millis(2));
  release(0);
  mark(1);
  EXPECT_EQ(counter(Counter::replaced), 1);
  EXPECT_THAT(delivered(), IsEmpty());
}

}  // namespace
}  // namespace ranpool::upper
