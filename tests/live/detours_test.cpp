#include "live/detours.h"

#include <gtest/gtest.h>

namespace ranpool::live {
namespace {

class Detour : public testing::Test {
 protected:
  static constexpr NodeId kServer = NodeId::server(0);
  static constexpr NodeId kSite = NodeId::site(0);
  static constexpr Address kNamed{.port = 1};
  static constexpr Address kOld{.port = 2};

  static Instant at(WallNanos time) { return {kWallSecond + time, time}; }
  Detours::Request request_at(WallNanos time) {
    return Detours(routes, kOld, [] { return true; }).tick(at(time)).value();
  }
  Address address_of(NodeId node) const { return Address::of(routes.address(routes.direct(node))); }
  static AddressBook book() {
    AddressBook book;
    book.nodes = {{kServer, kNamed}, {kSite, kNamed}};
    book.names = {{kServer, "a:1"}, {kSite, "a:1"}};
    return book;
  }

  Routes routes{book(), NodeId::upper(0)};
  Detours detours{routes, {}, [] { return false; }};
};

TEST_F(Detour, LapsesDespiteAReplayAndLeadsToTheNamesNewestAddress) {
  constexpr Address kNewest{.port = 3};
  detours.on_request(kServer, request_at(0), at(0));
  routes.join(kServer, kNewest);
  detours.on_request(kServer, request_at(0), at(Detours::kLease - 1));
  detours.tick(at(Detours::kLease - 1));
  EXPECT_EQ(address_of(kServer), kOld);
  detours.tick(at(Detours::kLease));
  EXPECT_EQ(address_of(kServer), kNewest);
}

TEST_F(Detour, IsTakenForASiteOnlyToTheAddressThatGotTheCookie) {
  Detours old(routes, kOld, [] { return true; });
  const Detours::Challenge challenge = detours.on_request(kSite, request_at(0), at(0)).value();
  EXPECT_EQ(challenge.to, kOld);
  old.on_challenge(kServer, kSite, challenge.cookie);
  old.on_challenge(kServer, NodeId::site(1), challenge.cookie + 1);
  const Detours::Request elsewhere = Detours(routes, {.port = 3}, [] { return true; }).tick(at(1)).value();
  detours.on_request(kSite, old.with_cookie_of(kServer, kSite, elsewhere), at(1));
  EXPECT_EQ(address_of(kSite), kNamed);
  detours.on_request(kSite, old.with_cookie_of(kServer, kSite, request_at(2)), at(2));
  EXPECT_EQ(address_of(kSite), kOld);
}

TEST_F(Detour, IsNotTakenForASiteOrForAnOldRequest) {
  detours.on_request(kSite, request_at(0), at(0));
  detours.on_request(kServer, request_at(0), at(Detours::kOldestRequest + 1));
  EXPECT_EQ(address_of(kSite), kNamed);
  EXPECT_EQ(address_of(kServer), kNamed);
}

}  // namespace
}  // namespace ranpool::live
