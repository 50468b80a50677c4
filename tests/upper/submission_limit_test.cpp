#include "upper/submission_limit.h"

#include <gtest/gtest.h>

#include "support/open_bug.h"

namespace ranpool::upper {
namespace {

constexpr protocol::Pair kPair{NodeId::server(0), NodeId::server(1)};

class Submissions : public testing::Test {
 protected:
  /// Every site has four carriers of its size. Returns the bytes that were handed in.
  std::size_t play(const std::vector<std::size_t>& carrier_bytes) {
    std::size_t all = 0;
    ++slot_;
    for (const std::size_t bytes : carrier_bytes) {
      limit_.on_site(slot_, kPair);
      for (int carrier = 0; carrier < 4; ++carrier) all += limit_.admits(kPair, bytes) ? bytes : 0;
    }
    return all;
  }

 private:
  SubmissionLimit limit_{{.sites = 20, .servers = 2, .cores_per_server = 1, .phy = {}}};
  Slot slot_ = 0;
};

TEST_F(Submissions, AFloodIsCutToWhatOneCoreCanReceive) {
  play(std::vector<std::size_t>(20, 0));
  const std::vector<std::size_t> flood(20, 30'000);
  EXPECT_LE(play(flood), 630'000);
  for (int slot = 0; slot < 10; ++slot) EXPECT_NEAR(static_cast<double>(play(flood)), 400'000, 30'000);
}

TEST_F(Submissions, AFullSiteUsesWhatQuietOnesLeave) {
  std::vector<std::size_t> sites(20, 1000);
  play(sites);
  sites.front() = 35'000;
  for (int slot = 0; slot < 10; ++slot) EXPECT_EQ(play(sites), 4 * (35'000 + 19 * 1000));
}

TEST(SubmissionsOfADu, UseWhatIdleDusLeave) {
  const test::OpenBug open("T8516");
  protocol::Settings settings{.sites = 40, .servers = 3, .cores_per_server = 2, .phy = {}};
  settings.uppers = settings.sites;
  SubmissionLimit limit(settings);
  int admitted = 0;
  for (Slot slot = 1; slot <= 100; ++slot) {
    limit.on_site(slot, kPair);
    admitted += limit.admits(kPair, 68'000) ? 1 : 0;
  }
  EXPECT_EQ(admitted, 100);
}

TEST(SubmissionsInSmallPackets, AreBoundedByTheirNumber) {
  protocol::Settings settings{.sites = 1, .servers = 2, .cores_per_server = 1, .phy = {}};
  settings.mtu = 1500;
  SubmissionLimit limit(settings);
  limit.on_site(0, kPair);
  int packets = 0;
  while (limit.admits(kPair, settings.mtu)) ++packets;
  EXPECT_NEAR(packets, 85, 5);
}

TEST(SubmissionOrder, AQuietSiteThatSurgesGoesBehindABusyOneAtOnce) {
  SubmissionLimit limit({.sites = 2, .servers = 2, .phy = {}});
  for (int slot = 0; slot < 200; ++slot) {
    limit.on_submitted(0, 1000, 1000);
    limit.on_submitted(1, 15'000, 15'000);
  }
  EXPECT_TRUE(limit.goes_before(0, 1));
  limit.on_submitted(0, 80'000, 80'000);
  EXPECT_TRUE(limit.goes_before(1, 0));
  limit.on_submitted(0, 1000, 1000);
  EXPECT_TRUE(limit.goes_before(0, 1));
}

TEST(SubmissionsOfManyServers, FitTheUpperNodesOwnPortAndLeaveRoomForALightSite) {
  constexpr int kSites = 4;
  constexpr int kSlots = 100;
  constexpr std::size_t kCarrier = 5000;
  SubmissionLimit limit({.sites = kSites, .servers = 2 * kSites, .uppers = 1, .port_gbps = 1, .phy = {}});
  std::size_t sent = 0;
  for (Slot slot = 0; slot < kSlots; ++slot) {
    for (int site = 0; site < kSites; ++site) {
      const protocol::Pair pair{NodeId::server(2 * site), NodeId::server(2 * site + 1)};
      limit.on_site(slot, pair);
      if (site == kSites - 1) {
        EXPECT_TRUE(limit.admits(pair, 100));
        continue;
      }
      while (limit.admits(pair, kCarrier)) sent += 2 * kCarrier;
    }
  }
  constexpr std::size_t kPort = kSlots * kSlotTime / 8;
  EXPECT_LT(sent, kPort * 2 / 3);
  EXPECT_GT(sent, kPort / 2);
}

}  // namespace
}  // namespace ranpool::upper
