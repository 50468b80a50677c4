// A ledger that has gone back serves only once it is adopted, and an `adopt` is for the storage that it
// names.
#include "upper/lines.h"
#include "upper/played_pool.h"

namespace ranpool::upper {
namespace {

/// The application has taken two blocks since its backup, within one turn.
class Backup : public PlayedPool {
 protected:
  Backup() {
    for (const Seq seq : {0, 1}) release(seq);
    mark(2);
    pass(millis(5));
    servers[0].freed = servers[1].freed = {{run, kUser, 1}};
    freed_samples = {{kUser, 2}};
    latest = stage.application.ledgers;
  }
  void restart_servers() {
    for (Server& server : servers) server = {.life = server.life + 1};
  }
  bool starts_with(const decltype(fake::Application::ledgers)& storage) {
    stage.application.ledgers = storage;
    restart_upper();
    pass(millis(110));
    EXPECT_EQ(counter(Counter::awaits_turn), counter(Counter::ledgers_stale) > 0 ? 1 : 0);
    return counter(Counter::awaits_turn) == 0;
  }
  void adopt() {
    for (auto& [site, turn] : stage.turns) turn.adopt(kUpper.index(), stage.now());
  }

  decltype(fake::Application::ledgers) backup = stage.application.ledgers;
  decltype(fake::Application::ledgers) latest;
};

TEST_F(Backup, FromWithinOneTurnIsRefusedAndLocksNoSiteOfTheLatestOut) {
  servers[0].is_up = false;
  EXPECT_FALSE(starts_with(backup));
  EXPECT_TRUE(starts_with(latest));
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
}

TEST_F(Backup, FromBeforeOneSitesRunLocksNoOtherSiteOfTheLatestOut) {
  begin(kFirstRun + 1);
  pass(millis(5));
  latest = stage.application.ledgers;
  EXPECT_FALSE(starts_with(backup));
  EXPECT_TRUE(starts_with(latest));
}

TEST_F(Backup, ThatIsAdoptedPagesAndIsRefusedAtNoLaterStart) {
  adopt();
  EXPECT_TRUE(starts_with(backup));
  EXPECT_EQ(counter(Counter::ledgers_behind), 1);
  const Boot adopter = upper_boot;
  stage.log.clear();
  restart_upper();
  EXPECT_THAT(stage.sent<protocol::AskFreed>(),
              testing::AllOf(testing::Not(testing::IsEmpty()),
                             testing::Each(testing::Field(&protocol::AskFreed::writer, adopter))));
}

TEST_F(Backup, PagesOnceASilentServerAnswersThoughItsLastBlockHasComeAgain) {
  servers[0].is_up = servers[1].is_up = reports = false;
  stage.application.ledgers = backup;
  restart_upper();
  pass(millis(1100));
  reports = true;
  begin(kFirstRun + 1, Phase::kFresh);
  for (const Seq seq : {0, 1}) release_of(kFirstRun, seq, 2, 1);
  pass(millis(20));
  EXPECT_EQ(confirmed_to(2), (Seqs{0, 1}));
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
  servers[0].is_up = true;
  pass(millis(260));
  EXPECT_EQ(counter(Counter::ledgers_behind), 1);
}

TEST_F(Backup, IsRefusedByTheSiteThoughTheServersHaveRestartedOrAreSilent) {
  restart_servers();
  for (const bool is_up : {true, false}) {
    for (Server& server : servers) server.is_up = is_up;
    EXPECT_FALSE(starts_with(backup));
  }
  EXPECT_TRUE(starts_with(latest));
  EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
}

TEST_F(Backup, FromBeforeThePlacesNextUserIsRefusedByTheSite) {
  restart_servers();
  freed_samples = {{kUser, first_seq(1)}};
  EXPECT_FALSE(starts_with(latest));
}

TEST_F(Backup, IsRefusedByAServerThatAnswersWithinASecond) {
  servers[0].is_up = servers[1].is_up = reports = false;
  stage.application.ledgers = backup;
  restart_upper();
  pass(millis(900));
  EXPECT_EQ(counter(Counter::awaits_turn), 1);
  EXPECT_EQ(counter(Counter::runs_in_doubt), 0);
  servers[0].is_up = true;
  pass(millis(30));
  EXPECT_EQ(counter(Counter::ledgers_stale), 1);
}

TEST_F(Backup, ThatNobodyCanProvePagesBeforeItServesThoughTheNodeKeepsRestarting) {
  restart_servers();
  reports = false;
  stage.application.ledgers = backup;
  Nanos waited = 0;
  for (; counter(Counter::runs_in_doubt) == 0 && waited < millis(2000); waited += kSlotTime) {
    if (waited % millis(250) == 0) restart_upper();
    ASSERT_EQ(counter(Counter::awaits_turn), 1);
    pass(kSlotTime);
  }
  EXPECT_THAT(waited, testing::AllOf(testing::Gt(millis(1000)), testing::Lt(millis(2000))));
  for (int step = 0; step < 100; ++step) {
    pass(millis(5));
    ASSERT_GE(counter(Counter::runs_in_doubt), 1);
  }
  EXPECT_EQ(counter(Counter::awaits_turn), 0);
}

// The store shows a page before the node has served for long enough to call the site silent.
TEST_F(Backup, ThatNobodyCanProveIsAcceptedAsSoonAsTheStoreShowsItsPage) {
  restart_servers();
  reports = false;
  restart_upper();
  const auto is_shown = [&] { return stage.turns[kSite.index()].pages != node::PageNames{}; };
  for (int slot = 0; slot < slot_at(millis(2000)) && !is_shown(); ++slot) pass(kSlotTime);
  ASSERT_TRUE(is_shown());
  accept();
  pass(millis(2000));
  EXPECT_FALSE(is_shown());
}

TEST_F(Backup, AfterABlackoutPagesAndServesAtOnce) {
  restart_servers();
  run = kFirstRun + 1;
  freed_samples.clear();
  EXPECT_TRUE(starts_with(backup));
  EXPECT_EQ(counter(Counter::runs_in_doubt), 1);
}

// L8102
TEST_F(Backup, IsNotProvenByAServerWhosePagesCameFromTwoHosts) {
  servers[0].is_up = servers[1].is_up = reports = false;
  stage.application.ledgers = backup;
  stage.log.clear();
  restart_upper();
  protocol::AskFreed asked = stage.sent<protocol::AskFreed>(kUpper, NodeId::server(0)).at(0);
  ASSERT_EQ(asked.site, kSite.index());
  // The other host has freed nothing, and answers for the user's place.
  stage.say({NodeId::server(0), 2}, kUpper, protocol::FreedCopies{asked, 4});
  asked.first = 4;
  stage.say({NodeId::server(0), 1}, kUpper, protocol::FreedCopies{asked, 8});
  pass(millis(100));
  EXPECT_EQ(counter(Counter::awaits_turn), 1);
}

// W7300
TEST_F(Backup, APageThatWasAcceptedWhileTheNodeWasDownDoesNotReturn) {
  restart_servers();
  freed_samples.clear();
  begin(kFirstRun + 1, Phase::kFresh);
  pass(millis(1100));
  const auto has_paged = testing::Contains(testing::HasSubstr("site-1: a loss cannot be ruled out"));
  ASSERT_THAT(stage.host(kUpper).logged, has_paged);
  stage.kill(kUpper);
  for (auto& [site, turn] : stage.turns) turn.accept();
  restart_upper();
  begin(run);
  pass(millis(300));
  EXPECT_EQ(counter(Counter::awaits_turn), 0);
  EXPECT_THAT(stage.host(kUpper).logged, testing::Not(has_paged));
}

/// The site has sealed its run, so only the store can show that no later one has served.
class BackupOfAStoppedPool : public Backup {
 protected:
  BackupOfAStoppedPool() {
    say(protocol::Seal{upper_boot});
    pass(millis(5));
    restart_servers();
    freed_samples.clear();
  }
  void reboot_site() { run = kFirstRun + 1; }
  /// In this life and the next.
  bool pages() {
    for (int lives = 0; lives < 2; ++lives) {
      EXPECT_TRUE(starts_with(stage.application.ledgers));
      begin(run, run == kFirstRun ? Phase::kServing : Phase::kFresh);
      pass(millis(400));
      if (counter(Counter::runs_in_doubt) == 0) return false;
    }
    return true;
  }
  node::Turn& turn() { return stage.turns[kSite.index()]; }
};

TEST_F(BackupOfAStoppedPool, IsProvenByTheStore) {
  reboot_site();
  EXPECT_FALSE(pages());
}

// L8101
TEST_F(BackupOfAStoppedPool, PagesIfTheStoreWasRestored) {
  reboot_site();
  turn().is_restored = true;
  EXPECT_TRUE(pages());
  accept();
  EXPECT_FALSE(pages());
}

TEST_F(BackupOfAStoppedPool, PagesIfTheStoreWasEmptied) {
  reboot_site();
  turn() = {.is_restored = true};
  EXPECT_TRUE(pages());
}

TEST_F(BackupOfAStoppedPool, PagesIfItWasAdopted) {
  reboot_site();
  adopt();
  EXPECT_TRUE(pages());
}

// L8500
TEST_F(BackupOfAStoppedPool, TellsItsApplicationOfTheAdoptionThoughNobodyRefutesIt) {
  const auto shows_it = [&] {
    return std::ranges::any_of(stage.application.ledgers[kSite.index()],
                               [](const auto& kept) { return shows_restore(kept.second); });
  };
  reboot_site();
  ASSERT_FALSE(shows_it());
  adopt();
  ASSERT_TRUE(starts_with(stage.application.ledgers));
  EXPECT_TRUE(shows_it());
}

TEST_F(BackupOfAStoppedPool, AlsoAtAnHeirOfTheNodeThatWasNamed) {
  reboot_site();
  turn().adopt(kUpper.index() + 1, 7);
  ASSERT_TRUE(starts_with(stage.application.ledgers));
  EXPECT_TRUE(std::ranges::any_of(stage.application.ledgers[kSite.index()],
                                  [](const auto& kept) { return shows_restore(kept.second); }));
}

TEST_F(BackupOfAStoppedPool, IsProvenAfterARestoreByTheSiteThatSealedIt) {
  turn().is_restored = true;
  EXPECT_FALSE(pages());
}

TEST_F(BackupOfAStoppedPool, IsProvenByARestoredStoreOnceANodeThatRanOnHasTakenATurn) {
  turn().is_restored = true;
  pass(millis(5));
  reboot_site();
  EXPECT_FALSE(pages());
}

TEST_F(Backup, AnAcceptedPageComesBackOnlyForAnotherLoss) {
  // No gap covers these: the first is of the present run, and the second of one that the ledger never knew.
  servers[0].census = {{{run, kUser, 5}, true}, {{run + 1, kUser, first_seq(3)}, true}};
  EXPECT_TRUE(starts_with(latest));
  EXPECT_EQ(counter(Counter::ledgers_behind), 1);
  begin(run);
  accept();
  EXPECT_TRUE(starts_with(stage.application.ledgers));
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
  servers[0].census.push_back({{run, kUser, 4}, true});
  EXPECT_TRUE(starts_with(stage.application.ledgers));
  EXPECT_EQ(counter(Counter::ledgers_behind), 1);
}

TEST_F(Backup, AnAdoptAfterAnEmptyRefusalIsForThatStorageOrABackup) {
  EXPECT_FALSE(starts_with({}));
  const auto refused = stage.application.ledgers;
  adopt();
  const auto adopted = stage.turns;
  EXPECT_FALSE(starts_with({}));
  EXPECT_TRUE(starts_with(refused));
  stage.kill(kUpper);
  stage.turns = adopted;
  EXPECT_TRUE(starts_with(backup));
}

TEST_F(Backup, StorageThatIsNewAtEachStartTakesASecondAdopt) {
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_FALSE(starts_with({}));
    adopt();
  }
  EXPECT_TRUE(starts_with({}));
}

}  // namespace
}  // namespace ranpool::upper
