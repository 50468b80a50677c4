#include "upper/application.h"

#include <gtest/gtest.h>

namespace ranpool::upper {
namespace {

// Each has one call. With a virtual base, they add up to an application.
struct Base : virtual Application {
  Seq cursor(UserId /*user*/) const override { return 0; }
  void deliver(UserId /*user*/, Seq /*seq*/, Bytes /*block*/, Nanos /*now*/) override {}
  void end(UserId /*user*/, Seq /*next*/, Nanos /*now*/) override {}
  std::span<const DownlinkBlock> downlink(CarrierId /*carrier*/, Slot /*slot*/) override { return {}; }
};
struct DeliverInDoubt : virtual Application {
  void deliver_in_doubt(UserId /*user*/, Seq /*seq*/, Bytes /*block*/, Nanos /*now*/) override {}
};
struct Gap : virtual Application {
  void gap(UserId /*user*/, Seq /*seq*/, Seq /*next*/, Nanos /*now*/) override {}
};
struct MostAside : virtual Application {
  std::size_t most_aside() const override { return 0; }
};
struct SetAside : virtual Application {
  void set_aside(UserId /*user*/, Seq /*seq*/, Seq /*next*/, Nanos /*now*/) override {}
};
struct CursorsAside : virtual Application {
  std::vector<Seq> cursors_aside(UserId /*user*/) const override { return {}; }
};
struct Unsynced : virtual Application {
  std::size_t unsynced(Nanos /*now*/) override { return 0; }
};
struct SaveMap : virtual Application {
  void save_map(Bytes /*record*/) override {}
};
struct SyncedMap : virtual Application {
  Bytes synced_map() override { return {}; }
};

template <typename Call>
struct Nothing {};
template <typename LeftOut, typename... Calls>
struct AllBut : Base, std::conditional_t<std::is_same_v<Calls, LeftOut>, Nothing<Calls>, Calls>... {};

template <typename LeftOut>
constexpr bool kIsRequired = std::is_abstract_v<
    AllBut<LeftOut, DeliverInDoubt, Gap, MostAside, SetAside, CursorsAside, Unsynced, SaveMap, SyncedMap>>;

TEST(Application, CannotLeaveOutACallThatKeepsDataOrTellsOfALoss) {
  EXPECT_FALSE(kIsRequired<void>);
  EXPECT_TRUE(kIsRequired<DeliverInDoubt>);
  EXPECT_TRUE(kIsRequired<Gap>);
  EXPECT_TRUE(kIsRequired<MostAside>);
  EXPECT_TRUE(kIsRequired<SetAside>);
  EXPECT_TRUE(kIsRequired<CursorsAside>);
  EXPECT_TRUE(kIsRequired<Unsynced>);
  EXPECT_TRUE(kIsRequired<SaveMap>);
  EXPECT_TRUE(kIsRequired<SyncedMap>);
}

}  // namespace
}  // namespace ranpool::upper
