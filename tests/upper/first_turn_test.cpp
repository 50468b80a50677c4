#include "upper/played_pool.h"

namespace ranpool::upper {
namespace {

/// The pool has served, and then the application's storage and the store are both lost.
class FirstTurn : public PlayedPool {
 protected:
  FirstTurn() {
    stage.is_trial = reports = false;
    wipe({});
  }

  void wipe(const node::Turns::BySite& store) {
    stage.turns = store;
    stage.application.ledgers.clear();
    restart();
  }
  void restart() {
    restart_upper();
    pass(millis(20));
  }
  void init(int site) {
    EXPECT_TRUE(stage.turns[site].admit());
    pass(millis(20));
  }
};

TEST_F(FirstTurn, WaitsForTheOperatorAndKeepsItsMarkThroughARestart) {
  EXPECT_EQ(counter(Counter::awaits_init), 2);
  EXPECT_EQ(counter(Counter::awaits_turn), 1);
  const auto shown = stage.turns;
  restart();
  EXPECT_TRUE(stage.turns == shown);
  for (const int site : {1, 3}) stage.turns[site].admit();
  restart();
  EXPECT_EQ(counter(Counter::awaits_init), 0);
  EXPECT_EQ(counter(Counter::sites_held), 2);
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
}

TEST_F(FirstTurn, TheWordIsForNoOtherEmptyStorage) {
  for (const int site : {1, 3}) stage.turns[site].admit();
  wipe(stage.turns);
  EXPECT_EQ(counter(Counter::awaits_init), 2);
  EXPECT_EQ(counter(Counter::sites_held), 0);
  for (const int site : {1, 3}) init(site);
  EXPECT_EQ(counter(Counter::sites_held), 2);
}

TEST_F(FirstTurn, OneSiteThatWaitsHoldsUpNoOther) {
  init(1);
  restart();
  EXPECT_EQ(counter(Counter::awaits_init), 1);
  EXPECT_EQ(counter(Counter::sites_held), 1);
  init(3);
  EXPECT_EQ(counter(Counter::awaits_init), 0);
  EXPECT_EQ(counter(Counter::sites_held), 2);
}

TEST_F(FirstTurn, StorageThatIsRefusedForOneSiteIsOfferedForNone) {
  init(1);
  wipe({{1, stage.turns[1]}});
  EXPECT_EQ(counter(Counter::ledgers_stale), 1);
  EXPECT_FALSE(stage.turns[1].admit());
  EXPECT_FALSE(stage.turns[3].admit());
}

TEST_F(FirstTurn, AStoreThatLosesTheMarkIsShownItAgain) {
  const auto shown = stage.turns;
  stage.turns.clear();
  pass(millis(20));
  EXPECT_TRUE(stage.turns == shown);
}

}  // namespace
}  // namespace ranpool::upper
