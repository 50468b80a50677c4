#include "membership/store_fixture.h"

namespace ranpool::membership {
namespace {

using node::Counter;
using node::Turn;
using test::eventually;
using testing::HasSubstr;

constexpr NodeId kUpper = NodeId::upper(0);
constexpr NodeId kSite = NodeId::site(0);

/// A process whose follower looks when the test says.
struct Player {
  Player(const protocol::Settings& settings, const TempDir& folder, NodeId id, node::FolderId folder_id = 0,
         bool saves = false)
      : follower(settings, open_stores(folder.path(), settings, saves ? id : NodeId()),
                 {.nodes = {{id, &counters, folder_id}},
                  .known_map = &known_map,
                  .duty = [this](NodeId /*node*/) -> node::Duty& { return duty; },
                  .log = [this](bool /*trouble*/, const std::string& text) { log += text; },
                  .turns = id == kUpper ? &turns : nullptr}) {}

  void look() { follower.look({}); }
  void hear_and_look() {
    counters.add(Counter::fresh_datagrams);
    look();
  }
  void hear_site(node::FolderId from) {
    turns.note_folder(0, from);
    look();
  }
  bool is_retired() {
    look();
    return counters.get(Counter::replaced) == 1 && duty.is_leaving();
  }

  node::Counters counters;
  node::KnownMap known_map;
  node::Duty duty;
  node::Turns turns;
  std::string log;
  Follower follower;
};

class TurnsTest : public StoreTest {
 protected:
  /// No server enters a store before that.
  void take_a_turn() const {
    update_turns(*open_turn_store(folder.path(), settings), settings, [](TurnBook& book) {
      book.turns[0] = {1, 1};
    });
  }
  /// Returns what brings it back.
  std::function<void()> take_store_away() const {
    const std::shared_ptr store = open_turn_store(folder.path(), settings);
    const MapStore::Stored whole = store->read({});
    EXPECT_TRUE(store->replace(whole, "[", {}));
    return [store, whole] { ASSERT_TRUE(store->replace(store->read({}), *whole.text, {})); };
  }
  /// Returns what puts the store back as it is now.
  std::function<void()> snapshot() const {
    const Stores stores = open_stores(folder.path(), settings);
    return [stores, map = stores.map->read({}).text.value_or(PoolMap(settings).json()),
            turns = stores.turns->read({}).text.value_or(TurnBook().json(settings))] {
      ASSERT_TRUE(stores.map->replace(stores.map->read({}), map, {}));
      ASSERT_TRUE(stores.turns->replace(stores.turns->read({}), turns, {}));
    };
  }
};
INSTANTIATE_TEST_SUITE_P(Stores, TurnsTest, testing::Values("file", "etcd", "secure_etcd"));

TEST_P(TurnsTest, OfTwoSwapsFromOneTurnOnlyTheFirstSucceedsAndTheMapIsLeftAlone) {
  Player first(settings, folder, kUpper);
  Player second(settings, folder, kUpper);
  EXPECT_FALSE(first.turns.stored(0));
  second.look();
  const Turn won{1, UINT64_MAX};
  first.turns.swap(0, {{}, won});
  second.turns.swap(0, {{}, {1, 7}});
  second.turns.swap(1, {{}, {1, 8}});
  first.look();
  second.look();
  EXPECT_EQ(first.turns.stored(0), won);
  EXPECT_EQ(second.turns.stored(0), won);
  EXPECT_EQ(second.turns.stored(1), (Turn{1, 8}));
  EXPECT_TRUE(second.turns.wishes().swaps.empty());
  EXPECT_FALSE(open_store(folder.path())->read({}).text);
}

TEST_P(TurnsTest, AThreadGrantsWishesAndShowsTheOperatorsFlags) {
  node::Turns turns;
  const FollowerThread follower(settings, open_stores(folder.path(), settings),
                                {.known_map = &known_map, .turns = &turns});
  for (std::uint32_t number = 0; number < 20; ++number) {
    const Turn next{number + 1, number + 1};
    turns.swap(0, {{number, number}, next});
    ASSERT_TRUE(eventually([&] { return turns.stored(0) == next; }));
  }
  const Turn adopted{.number = 20, .value = 20, .adoption = {7, {{1, node::Adoption::kAnyBackup}}}};
  update_turns(*open_turn_store(folder.path(), settings), settings,
               [](TurnBook& book) { book.turns.at(0).adopt(1, 7); });
  EXPECT_TRUE(eventually([&] { return turns.stored(0) == adopted; }));
}

TEST(TurnBookTest, KeepsTheOperatorsWordsButNotTheFlagsOfRelease070) {
  const protocol::Settings settings;
  TurnBook book(settings, R"({"format": 1, "folders": {}, "turns": {
      "site-0": {"number": 3, "value": "00000000000000ab", "adopted": true, "accepted": true}}})");
  Turn& turn = book.turns.at(0);
  EXPECT_EQ(turn, (Turn{3, 0xAB}));
  turn.pages = {UINT64_MAX, 0, 1};
  turn.unheard = {0, 3, 4, 399};
  turn.refused[1] = 9;
  turn.accept();
  turn.adopt(1, 7);
  EXPECT_EQ(TurnBook(settings, book.json(settings)), book);
}

TEST_P(TurnsTest, ANewFolderServesOnlyOnceTheStoreHasEnteredItAndThenNeedsNoStoreToStart) {
  take_a_turn();
  const auto bring_back = take_store_away();
  std::optional<Player> server(std::in_place, settings, folder, kServer, 1, true);
  server->hear_and_look();
  EXPECT_FALSE(server->known_map.is_folder_entered());
  EXPECT_THAT(server->log, HasSubstr("folder is new, so it serves no site until"));
  bring_back();
  server->look();
  EXPECT_TRUE(server->known_map.is_folder_entered());
  take_store_away();
  EXPECT_TRUE(server.emplace(settings, folder, kServer, 1, true).known_map.is_folder_entered());
  EXPECT_FALSE(server.emplace(settings, folder, kServer, 2, true).known_map.is_folder_entered());
}

TEST_P(TurnsTest, AHostThatHasServedHoweverBrieflyRetiresNobody) {
  take_a_turn();
  {
    Player old(settings, folder, kServer, 1);
    old.look();
    ASSERT_FALSE(old.known_map.is_folder_entered());
    old.hear_and_look();
    ASSERT_TRUE(old.known_map.is_folder_entered());
  }
  Player present(settings, folder, kServer, 2);
  present.hear_and_look();
  Player old(settings, folder, kServer, 1);
  old.hear_and_look();
  present.hear_and_look();
  EXPECT_TRUE(old.is_retired());
  EXPECT_FALSE(present.is_retired());
}

TEST_P(TurnsTest, AFolderWithNoIdIsNewAtEachStart) {
  take_a_turn();
  for (const Life life : {1, 2}) {
    Player server(settings, folder, kServer, 0, true);
    server.hear_and_look();
    EXPECT_FALSE(server.known_map.is_folder_entered());
    server.known_map.note_own_start({{life, life}});
    server.hear_and_look();
    EXPECT_TRUE(server.known_map.is_folder_entered());
  }
}

TEST_P(TurnsTest, AStoreThatNoUpperNodeUsesEntersNoServerWhichSaysSo) {
  Player server(settings, folder, kServer, 1);
  server.hear_and_look();
  EXPECT_EQ(server.log, "");
  server.known_map.expect_turn(0);
  server.hear_and_look();
  EXPECT_FALSE(server.known_map.is_folder_entered());
  EXPECT_THAT(server.log, HasSubstr("the upper node of site-0 uses another store"));
}

TEST_P(TurnsTest, AHostWhoseClockIsBehindStillReplacesAnother) {
  take_a_turn();
  Player old(settings, folder, kServer, 1);
  old.known_map.note_own_start({{1, 9}});
  old.hear_and_look();
  Player fresh(settings, folder, kServer, 2);
  fresh.known_map.note_own_start({{2, 1}});
  fresh.hear_and_look();
  EXPECT_TRUE(old.is_retired());
  EXPECT_FALSE(fresh.is_retired());
}

TEST(TurnBookTest, AnAdvanceOutranksEveryStartAlsoOneThatTheStoreNeverHad) {
  const protocol::Settings settings;
  TurnBook book;
  book.servers[0].start = {7, 5'000'000};
  book.end_proofs(2, 1, std::chrono::seconds(1000));
  const node::Starts starts = TurnBook(settings, book.json(settings)).starts();
  EXPECT_TRUE(starts.at(0).outranks({7, 5'000'003}));
  EXPECT_TRUE(starts.at(1).outranks({8, 1003}));
}

TEST(TurnBookTest, AnAdvanceEndsTheProofOfEachTurn) {
  const protocol::Settings settings;
  TurnBook book;
  book.turns[0] = {.number = 3, .value = 9};
  book.end_proofs(2, 1, std::chrono::seconds(1000));
  EXPECT_TRUE(TurnBook(settings, book.json(settings)).turn_of(0).is_restored);
}

TEST_P(TurnsTest, AServerThatCrashesInALoopEntersItsStartOnlyIfItMust) {
  take_a_turn();
  const auto is_entered = [&](Life life, bool is_awaited) {
    Player server(settings, folder, NodeId::server(0), 1);
    server.known_map.note_own_start({{life, life}, is_awaited});
    server.hear_and_look();
    return server.known_map.warrants()->starts == node::Starts{{0, {life, life}}};
  };
  int entries = 0;
  for (Life life = 1; life < 25; ++life) entries += is_entered(life, false) ? 1 : 0;
  EXPECT_EQ(entries, 17);
  EXPECT_TRUE(is_entered(25, true));
}

TEST_P(TurnsTest, DamagedTurnsAreNeverTakenForNone) {
  const auto store = open_turn_store(folder.path(), settings);
  for (const char* text :
       {"", "[]", R"({"format": 1})", R"({"format": 2, "turns": {}, "folders": {}})",
        R"({"format": 1, "turns": {"site-0": {"number": 1, "value": "x"}}, "folders": {}})"}) {
    ASSERT_TRUE(store->replace(store->read({}), text, {}));
    Player upper(settings, folder, kUpper);
    upper.look();
    EXPECT_FALSE(upper.turns.stored(0)) << text;
    EXPECT_EQ(upper.counters.get(Counter::map_unreachable), 1);
    EXPECT_THAT(upper.log, HasSubstr(store->name()));
  }
}

TEST_P(TurnsTest, AServersNewFolderRetiresTheLastForGoodOnceItHearsItsPeers) {
  take_a_turn();
  Player old(settings, folder, kServer, 11);
  old.hear_and_look();
  Player fresh(settings, folder, kServer, 12);
  fresh.look();
  EXPECT_FALSE(old.is_retired());
  fresh.hear_and_look();
  EXPECT_TRUE(old.is_retired());

  Player returned(settings, folder, kServer, 11);
  returned.hear_and_look();
  EXPECT_TRUE(returned.is_retired());
  EXPECT_FALSE(fresh.is_retired());
  EXPECT_EQ(stored().version(), 0);
}

TEST_P(TurnsTest, AServerWithNoIdRetiresNobody) {
  take_a_turn();
  Player old(settings, folder, kServer, 11);
  old.hear_and_look();
  Player unsaved(settings, folder, kServer, 0);
  unsaved.hear_and_look();
  EXPECT_FALSE(old.is_retired());
  EXPECT_FALSE(unsaved.is_retired());
}

TEST_P(TurnsTest, ARetiredServerReportsNoDrainAndIsNotCalledBack) {
  take_a_turn();
  Player old(settings, folder, kServer, 11);
  old.hear_and_look();
  Player(settings, folder, kServer, 12).hear_and_look();
  set(kServer, State::kDraining);
  old.look();
  old.duty.report_left(old.duty.order());
  old.look();
  EXPECT_EQ(stored().state(kServer), State::kDraining);
  set(kServer, State::kIn);
  EXPECT_TRUE(old.is_retired());
}

TEST_P(TurnsTest, AnUpperNodeRetiresItsSitesFoldersAndNeverTakesOneBack) {
  Player upper(settings, folder, kUpper);
  for (const node::FolderId heard : {11, 12, 0, 11}) {
    upper.turns.note_folder(0, heard);
    upper.look();
  }
  EXPECT_TRUE(Player(settings, folder, kSite, 11).is_retired());
  EXPECT_FALSE(Player(settings, folder, kSite, 12).is_retired());
}

TEST_P(TurnsTest, ARestoredStoreIsToldAgainWhichFolderHasAPlace) {
  take_a_turn();
  Player upper(settings, folder, kUpper);
  const auto restore = snapshot();
  Player(settings, folder, kServer, 11).hear_and_look();
  upper.look();
  restore();
  Player fresh(settings, folder, kServer, 12);
  fresh.hear_and_look();
  upper.look();
  Player old(settings, folder, kServer, 11);
  old.hear_and_look();
  EXPECT_TRUE(old.is_retired());
  EXPECT_FALSE(fresh.is_retired());
}

TEST_P(TurnsTest, ARestoredStoreIsToldAgainWhichAreRetiredEvenAfterARestart) {
  for (const node::FolderId old : {11, 21}) {
    std::optional<Player> upper(std::in_place, settings, folder, kUpper, 0, true);
    const auto empty = snapshot();
    upper->hear_site(old);
    const auto restore = old == 11 ? empty : snapshot();
    upper->hear_site(old + 1);
    restore();
    upper.emplace(settings, folder, kUpper, 0, true).hear_site(old);
    EXPECT_TRUE(Player(settings, folder, kSite, old).is_retired());
    EXPECT_FALSE(Player(settings, folder, kSite, old + 1).is_retired());
  }
}

TEST_P(TurnsTest, AReplacementBetweenTwoReadsIsNotTakenBackAfterARestore) {
  take_a_turn();
  Player(settings, folder, kServer, 11).hear_and_look();
  const auto restore = snapshot();
  TurnKeeper keeper(settings, open_stores(folder.path(), settings));
  const PoolMap read_before = stored();
  Player(settings, folder, kServer, 12).hear_and_look();
  ASSERT_TRUE(keeper.enter({}, read_before, {}));
  restore();
  ASSERT_TRUE(keeper.enter({}, stored(), {}));
  EXPECT_TRUE(stored().is_retired(kServer, 11));
  EXPECT_FALSE(stored().is_retired(kServer, 12));
}

TEST_P(TurnsTest, AServerTellsARestoredStoreWhomItReplaced) {
  take_a_turn();
  const auto restore = snapshot();
  Player(settings, folder, kServer, 11).hear_and_look();
  Player fresh(settings, folder, kServer, 12);
  fresh.hear_and_look();
  restore();
  fresh.hear_and_look();
  EXPECT_TRUE(stored().is_retired(kServer, 11));
}

TEST_P(TurnsTest, AnUpperNodeThatOnceHadASiteDoesNotEnterItsOldFolderAgain) {
  Player former(settings, folder, kUpper);
  Player present(settings, folder, kUpper);
  const auto restore = snapshot();
  former.hear_site(11);
  present.hear_site(12);
  restore();
  for (Player* upper : {&present, &former, &present}) upper->look();
  EXPECT_TRUE(stored().is_retired(kSite, 11));
  EXPECT_FALSE(stored().is_retired(kSite, 12));
}

TEST_P(TurnsTest, OneSiteCannotMakeTheMapGrowWithoutEnd) {
  Player upper(settings, folder, kUpper);
  Player behind(settings, folder, kUpper);
  for (node::FolderId id = 1; id <= 40; ++id) (id <= 3 ? behind : upper).hear_site(id);
  behind.look();
  EXPECT_EQ(stored().retired().at(kSite).size(), PoolMap::kMostRetired);
  EXPECT_TRUE(stored().is_retired(kSite, 39));
  EXPECT_FALSE(stored().is_retired(kSite, 40));
}

TEST_P(TurnsTest, AHostFromManyReplacementsAgoRetiresNobody) {
  Player upper(settings, folder, kUpper);
  for (node::FolderId id = 1; id <= 20; ++id) upper.hear_site(id);
  Player(settings, folder, kUpper).hear_site(1);
  EXPECT_TRUE(Player(settings, folder, kSite, 1).is_retired());
  EXPECT_FALSE(stored().is_retired(kSite, 20));
}

TEST_P(TurnsTest, EachCauseOfOneSpellOfTroubleIsLogged) {
  const auto store = open_store(folder.path());
  Player site(settings, folder, kSite);
  for (const char* text : {"[", R"({"format": 99})"}) {
    ASSERT_TRUE(store->replace(store->read({}), text, {}));
    site.look();
  }
  EXPECT_THAT(site.log, testing::AllOf(HasSubstr("parse error"), HasSubstr("format 99")));
  site.log.clear();
  site.look();
  EXPECT_EQ(site.log, "");
}

}  // namespace
}  // namespace ranpool::membership
