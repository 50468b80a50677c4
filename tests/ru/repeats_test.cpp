#include <set>

#include "ru/played_pool.h"

namespace ranpool::ru {
namespace {

protocol::BlockId block_of(const protocol::Mark& mark) { return mark.block; }
protocol::BlockId block_of(const protocol::Leave& leave) { return leave.mark.block; }

/// Every user of a large site has left, and the upper node has answered none of that.
class Repeats : public PlayedPool {
 protected:
  static constexpr int kPlaces = 1024;

  Repeats() : PlayedPool(crowded()) {
    stage.run_for(millis(2));
    stage.admits = false;
    for (UserId user = 0; user < kPlaces; ++user) {
      cell.marks[user] = 1;
      cell.departed.push_back(user);
    }
    stage.say({kUpper, 2}, kSite, protocol::Hello{});
  }
  static protocol::Settings crowded() {
    protocol::Settings settings = fake::small_pool();
    settings.users_per_carrier = kPlaces / settings.carriers_per_site;
    return settings;
  }

  template <typename Message>
  void expect_all_in_turns_of(std::size_t most) {
    const auto sent = stage.sent<Message>(kSite, kUpper);
    EXPECT_LE(sent.size(), most * stage.sent<protocol::PairNotice>(kSite, kUpper).size());
    std::set<UserId> users;
    for (const Message& message : sent) users.insert(block_of(message).user);
    EXPECT_EQ(users.size(), kPlaces);
  }
};

TEST_F(Repeats, TakeTurnsInEverySlotWhileTheUpperNodeIsHeard) {
  stage.run_for(millis(2));
  stage.log.clear();
  stage.run_for(5 * kSlotTime);
  expect_all_in_turns_of<protocol::Mark>(256);
  expect_all_in_turns_of<protocol::Leave>(256);
}

TEST_F(Repeats, AreFewWhileItIsSilentAndLeaveNobodyOut) {
  stage.run_for(millis(20));
  stage.log.clear();
  stage.run_for(millis(300));
  expect_all_in_turns_of<protocol::Mark>(8);
  expect_all_in_turns_of<protocol::Leave>(8);
}

/// The upper node echoes all that it hears, but its application does not sync.
class RepeatsWhileNothingIsSynced : public Repeats {
 protected:
  RepeatsWhileNothingIsSynced() { echo_for(32); }

  /// These return the places whose Leave was sent, once for each time.
  std::multiset<UserId> echo_for(int slots) {
    return answer_for(slots, [](const protocol::BlockId& mark) { return protocol::Mark{mark}; });
  }
  template <typename Answer>
  std::multiset<UserId> answer_for(int slots, Answer answer) {
    std::multiset<UserId> users;
    for (int slot = 0; slot < slots; ++slot) {
      stage.log.clear();
      stage.run_for(kSlotTime);
      for (const auto& leave : stage.sent<protocol::Leave>(kSite, kUpper)) {
        users.insert(block_of(leave).user);
        stage.say({kUpper, 2}, kSite, kRun, answer(block_of(leave)));
      }
      stage.say({kUpper, 2}, kSite, kRun, protocol::Hello{});
    }
    return users;
  }
};

TEST_F(RepeatsWhileNothingIsSynced, AreFewAndLeaveNobodyOut) {
  const std::multiset<UserId> users = echo_for(1100);
  EXPECT_LE(users.size(), 1100 * 2);
  EXPECT_EQ(std::set(users.begin(), users.end()).size(), kPlaces);
}

TEST_F(RepeatsWhileNothingIsSynced, SoonFetchVacanciesThatWereLost) {
  answer_for(200, [](const protocol::BlockId& mark) { return protocol::Vacancy{{mark.user, first_seq(1)}}; });
  EXPECT_EQ(cell.departed.size(), 0);
}

// A removed site gets no Vacancy, and hears that a user's last blocks are safe only in answer to its Leave.
TEST_F(RepeatsWhileNothingIsSynced, DoNotKeepUnsafeUsersBehindThoseThatOnlyLackAVacancy) {
  for (UserId user = 0; user < kPlaces; ++user) {
    if (user % 64 == 0) cell.marks[user] = 2;
    stage.say({kUpper, 2}, kSite, kRun, protocol::Safe{{user, 1}});
  }
  echo_for(64);
  ASSERT_EQ(stage.counter(kSite, node::Counter::unsafe_users), kPlaces / 64);
  answer_for(40, [](const protocol::BlockId& mark) { return protocol::Safe{mark}; });
  EXPECT_EQ(stage.counter(kSite, node::Counter::unsafe_users), 0);
}

TEST_F(RepeatsWhileNothingIsSynced, AllGoAtOnceToANewLife) {
  stage.say({kUpper, 3}, kSite, protocol::Hello{});
  stage.log.clear();
  stage.run_for(8 * kSlotTime);
  expect_all_in_turns_of<protocol::Leave>(256);
}

}  // namespace
}  // namespace ranpool::ru
