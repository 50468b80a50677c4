#include "upper/application.h"

#include <gtest/gtest.h>

namespace ranpool::upper {
namespace {

// Each has one call. With a virtual base, they add up to an application.
struct Base : virtual Application {
  void deliver(const Block& /*block*/, const Entry& /*entry*/, Nanos /*now*/) override {}
  std::span<const DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }
};
struct Claim : virtual Application {
  void claim(int /*site*/) override {}
};
struct Ledger : virtual Application {
  std::optional<std::vector<Entry>> ledger(int /*site*/) override { return {}; }
};
struct DeliverInDoubt : virtual Application {
  void deliver_in_doubt(const Block& /*block*/, const Entry& /*entry*/, Nanos /*now*/) override {}
};
struct Recovered : virtual Application {
  void recovered(const Block& /*block*/, Flags /*flags*/, const Entry& /*entry*/, Nanos /*now*/) override {}
};
struct Gap : virtual Application {
  void gap(const Range& /*range*/, const Entry& /*entry*/, Nanos /*now*/) override {}
};
struct End : virtual Application {
  void end(const User& /*user*/, bool /*is_settled*/, const Entry& /*entry*/, Nanos /*now*/) override {}
};
struct Note : virtual Application {
  void note(const Entry& /*entry*/, Nanos /*now*/) override {}
};
struct Unsynced : virtual Application {
  std::size_t unsynced(Nanos /*now*/) override { return 0; }
};

template <typename Call>
struct Nothing {};
template <typename LeftOut, typename... Calls>
struct AllBut : Base, std::conditional_t<std::is_same_v<Calls, LeftOut>, Nothing<Calls>, Calls>... {};

template <typename LeftOut>
constexpr bool kIsRequired =
    std::is_abstract_v<AllBut<LeftOut, Claim, Ledger, DeliverInDoubt, Recovered, Gap, End, Note, Unsynced>>;

TEST(Application, CannotLeaveOutACallThatKeepsDataOrTellsOfALoss) {
  EXPECT_FALSE(kIsRequired<void>);
  EXPECT_TRUE(kIsRequired<DeliverInDoubt>);
  EXPECT_TRUE(kIsRequired<Gap>);
  EXPECT_TRUE(kIsRequired<Claim>);
  EXPECT_TRUE(kIsRequired<Ledger>);
  EXPECT_TRUE(kIsRequired<Recovered>);
  EXPECT_TRUE(kIsRequired<Unsynced>);
  EXPECT_TRUE(kIsRequired<End>);
  EXPECT_TRUE(kIsRequired<Note>);
}

}  // namespace
}  // namespace ranpool::upper
