#include "protocol/pool_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/random.h"

namespace ranpool::protocol {
namespace {

Settings skewed(int sites, int servers) {
  Settings settings{.sites = sites, .servers = servers};
  for (int rank = 1; rank <= sites; ++rank) settings.site_weights.push_back(std::pow(rank, -0.6));
  std::ranges::shuffle(settings.site_weights, Random(sites));
  return settings;
}

class PoolMapOf : public testing::TestWithParam<std::pair<int, int>> {
 protected:
  const Settings settings = skewed(GetParam().first, GetParam().second);
  const PoolMap map{settings};
};

TEST_P(PoolMapOf, EachSiteHasDistinctServersNearItsOwner) {
  for (int site = 0; site < settings.sites; ++site) {
    const auto candidates = map.candidates(site);
    EXPECT_EQ(std::set(candidates.begin(), candidates.end()).size(),
              std::min(settings.servers, PoolMap::kMaxCandidates));
    for (const NodeId server : candidates) {
      ASSERT_LT(server.index(), settings.servers);
      EXPECT_LT((server.index() - candidates[0].index() + settings.servers) % settings.servers,
                PoolMap::kMaxCandidates);
    }
  }
}

TEST_P(PoolMapOf, ASurgeOnNeighboursScatters) {
  const int width = std::min(settings.sites, settings.servers);
  for (int first = 0; first + width <= settings.sites; ++first) {
    std::map<NodeId, int> hit;
    for (int site = first; site < first + width; ++site) ASSERT_LE(++hit[map.pair(site).owner], 2);
  }
}

TEST_P(PoolMapOf, ACrashScatters) {
  std::map<NodeId, std::vector<NodeId>> standbys;
  for (int site = 0; site < settings.sites; ++site)
    standbys[map.pair(site).owner].push_back(map.pair(site).standby);
  for (const auto& [owner, all] : standbys) {
    EXPECT_EQ(std::set(all.begin(), all.end()).size(), std::min(all.size(), map.candidates(0).size() - 1));
  }
}

TEST_P(PoolMapOf, NoServerOwnsMoreThanItsShareAndOneSite) {
  std::map<NodeId, double> load;
  double heaviest = 0;
  double sum = 0;
  for (int site = 0; site < settings.sites; ++site) {
    load[map.pair(site).owner] += map.weight(site);
    heaviest = std::max(heaviest, map.weight(site));
    sum += map.weight(site);
  }
  EXPECT_NEAR(sum, settings.sites, 1e-6);
  for (const auto& [owner, owned] : load) EXPECT_LE(owned, sum / settings.servers + heaviest);
}

INSTANTIATE_TEST_SUITE_P(SitesAndServers, PoolMapOf,
                         testing::Values(std::pair(1, 2), std::pair(7, 2), std::pair(90, 3), std::pair(5, 40),
                                         std::pair(100, 7), std::pair(240, 40), std::pair(2400, 400)));

TEST(PoolMap, EqualSitesAreDealtEvenly) {
  const PoolMap map(Settings{});
  std::map<NodeId, int> owned;
  for (int site = 0; site < 240; ++site) ++owned[map.pair(site).owner];
  for (const auto& [owner, count] : owned) EXPECT_EQ(count, 6);
}

}  // namespace
}  // namespace ranpool::protocol
