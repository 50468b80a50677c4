// How a ledger grows.
#include <random>

#include "upper/played_pool.h"
#include "upper/span_list.h"

namespace ranpool::upper {
namespace {

using testing::IsEmpty;

constexpr UserId kIdle = kUser + 1;

class Growth : public PlayedPool {
 protected:
  Generation present(UserId place = kUser) { return stage.application.present.at(place); }
  /// Three users come and go on one place, so the others skip generations at the next reboot.
  void serve() {
    for (int users = 0; users < 3; ++users) {
      const Seq first = first_seq(present());
      release(first);
      say(protocol::Leave{{{kUser, first + 1}, run}});
      pass(millis(4));
    }
  }
  void reboot() {
    idle_users.push_back(present(kIdle));
    begin(run + 1, Phase::kFresh);
    origin = {run};
  }
  void serve_and_reboot() {
    serve();
    reboot();
    pass(millis(20));
  }
  /// The site keeps its memory, and its MAC releases the idle user. Returns a first block with no ACK.
  protocol::CopyId crash(bool restarts_upper = false) {
    const RunId attached_in = run;
    const Seq first = first_seq(present(kIdle));
    idle_users.push_back(present(kIdle));
    if (restarts_upper) restart_upper();
    begin(run + 1, Phase::kWaiting);
    origin = {run};
    pass(millis(20));
    say(protocol::Leave{{{kIdle, first}, attached_in, first}});
    pass(millis(4));
    return {run, kIdle, first};
  }
  void crash_and_reboot(const std::function<void(const protocol::CopyId&)>& after_a_crash) {
    for (int count = 1; count <= 40; ++count)
      count > 10 && count % 3 == 0 ? serve_and_reboot() : after_a_crash(crash(count % 4 == 0));
  }
  std::vector<Generation> ended(UserId place) const {
    std::vector<Generation> all;
    for (const auto& end : stage.application.ends) {
      if (end.user == place) all.push_back(end.generation);
    }
    return all;
  }
  std::size_t spans_of(UserId place) {
    return std::ranges::count_if(stage.application.ledgers[1], [&](const auto& keyed) {
      const Line line = line_of(1, keyed.second);
      return std::holds_alternative<Span>(line) && std::get<Span>(line).user == place;
    });
  }

  std::vector<Generation> idle_users;
};

TEST_F(Growth, ARebootAddsNothingForAnIdlePlaceAndTwoEntriesForABusyOne) {
  constexpr int kReboots = 20;
  for (int count = 0; count < kReboots; ++count) serve_and_reboot();
  EXPECT_EQ(ended(kIdle), idle_users);
  EXPECT_GT(idle_users.back(), 3 * kReboots);
  EXPECT_EQ(spans_of(kIdle), 2);
  EXPECT_EQ(spans_of(kUser), 2 * kReboots);
  EXPECT_EQ(counter(Counter::ledger_entries),
            stage.application.ledgers[1].size() + stage.application.ledgers[3].size());
}

TEST_F(Growth, NorDoesACrashInWhichTheMacForgetsItsUsers) {
  crash_and_reboot([](const protocol::CopyId& /*first*/) {});
  EXPECT_EQ(ended(kIdle), idle_users);
  EXPECT_LE(spans_of(kIdle), 3);
}

// W8100
TEST_F(Growth, ACopyOfAnIdleUserThatWasConfirmedStaysListed) {
  std::vector<protocol::CopyId> copies;
  const auto offer = [&](const protocol::CopyId& copy) { release(copy, fake::block_of(kIdle, copy.seq)); };
  crash_and_reboot([&](const protocol::CopyId& first) {
    offer(first);
    ASSERT_THAT(confirmed_to(0, run), testing::Contains(first.seq));
    copies.push_back(first);
  });
  serve_and_reboot();
  servers[0].freed = copies;
  for (const protocol::CopyId& copy : copies) servers[0].census.push_back({copy, true});
  restart_upper();
  pass(millis(20));
  EXPECT_EQ(counter(Counter::ledgers_stale), 0);
  EXPECT_EQ(counter(Counter::ledgers_behind), 0);
  std::ranges::for_each(copies, offer);
  EXPECT_EQ(ended(kIdle), idle_users);
  EXPECT_THAT(stage.application.late, IsEmpty()) << "the run had no ACK for those";
  // One for each copy, and one for the end of each of the eleven reboots that lie between them.
  EXPECT_LE(spans_of(kIdle), 3 + copies.size() + 11);
}

TEST_F(Growth, ACopyOfAnIdleUserIsConfirmedOnlyOnceItIsListedForGood) {
  const protocol::CopyId first = crash();
  stage.application.syncs = false;
  for (int times = 0; times < 2; ++times) release(first, fake::block_of(kIdle, first.seq));
  EXPECT_THAT(confirmed_to(0), IsEmpty());
}

// As 0.8.0 left it. An upgrade restarts the servers, which then remember no freed copy.
TEST_F(Growth, ALedgerThatHasForgottenSuchACopyIsServedOnceTheServersHaveRestarted) {
  servers[0].freed = {crash()};
  serve_and_reboot();
  restart_upper();
  ASSERT_EQ(counter(Counter::ledgers_stale), 1);
  for (Server& server : servers) server = {.life = server.life + 1};
  restart_upper();
  pass(millis(20));
  EXPECT_EQ(counter(Counter::awaits_turn), 0);
  EXPECT_EQ(counter(Counter::ledgers_behind) + counter(Counter::runs_in_doubt), 0);
}

TEST_F(Growth, AnIdleUserEndsOnceThoughItsNodeRestartsAndItsSiteRebootsAgainMeanwhile) {
  for (int count = 0; count < 6; ++count) {
    serve();
    for (int reboots = 0; reboots <= count % 3; ++reboots) reboot();
    restart_upper();
    begin(run);
    pass(millis(30));
    ASSERT_EQ(ended(kIdle), idle_users);
  }
  EXPECT_LE(spans_of(kIdle), 4);
}

TEST_F(Growth, AUserOfASkippedGenerationIsNotCoveredByALaterEnd) {
  serve_and_reboot();
  serve();
  const Generation skipped = present(kIdle) - 1;
  reports = false;
  reboot();
  // It waits for its first block, while the user after it ends.
  const Seq first = first_seq(skipped);
  servers[0].census = {{{run, kIdle, first}, false}};
  release({run, kIdle, first + 1}, fake::block_of(kIdle, first + 1));
  pass(millis(20));
  ASSERT_THAT(ended(kIdle), testing::Contains(idle_users.back()));
  release({run, kIdle, first}, fake::block_of(kIdle, first));
  EXPECT_EQ(delivered(kIdle), (Seqs{first, first + 1}));
  EXPECT_THAT(stage.application.late, IsEmpty());
}

TEST(SpanList, FindsWhatAFullSearchFinds) {
  std::mt19937 random(1304);  // NOLINT(cert-msc32-c,cert-msc51-cpp): a failure must repeat
  SpanList list;
  for (std::uint32_t key = 0; key < 600; ++key) {
    const Seq first = random() % 2000;
    list.insert({.first = first, .next = first + random() % (key % 50 == 0 ? 500 : 5)}, key);
    const SpanList::Item& some = list.items()[random() % list.items().size()];
    if (key % 7 == 6) {
      list.erase(some);
    } else {
      list.replace(some, {.first = some.line.first, .next = some.line.next + random() % 3});
    }
    const Seq from = random() % 2100;
    const Seq to = from + 1 + random() % 3;
    const auto touches = [&](const SpanList::Item& item) {
      return item.line.first < to && item.line.next >= from;
    };
    ASSERT_EQ(std::ranges::count_if(list.near(from, to), touches),
              std::ranges::count_if(list.items(), touches));
  }
}

}  // namespace
}  // namespace ranpool::upper
