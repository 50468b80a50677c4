#include <set>

#include "ru/played_pool.h"

namespace ranpool::ru {
namespace {

/// Every user of a large site has left, and the upper node has answered none of that.
class Repeats : public PlayedPool {
 protected:
  static constexpr int kPlaces = 1024;

  Repeats() : PlayedPool(crowded()) {
    stage.run_for(millis(2));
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
    for (const Message& message : sent) users.insert(message.block.user);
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

}  // namespace
}  // namespace ranpool::ru
