#include "protocol/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/error.h"
#include "base/random.h"

namespace ranpool::protocol {
namespace {

Settings skewed(int sites, int servers) {
  Settings settings{.sites = sites, .servers = servers};
  for (int rank = 1; rank <= sites; ++rank) settings.site_weights.push_back(std::pow(rank, -0.6));
  std::ranges::shuffle(settings.site_weights, Random(sites));
  return settings;
}

class PlacementOf : public testing::TestWithParam<std::pair<int, int>> {
 protected:
  const Settings settings = skewed(GetParam().first, GetParam().second);
  const Placement placement{settings};
};

TEST_P(PlacementOf, EachSiteRanksEveryServerOnceAndItsPairFirst) {
  for (int site = 0; site < settings.sites; site += 1 + settings.sites / 50) {
    const std::vector<NodeId> ranking = placement.ranking(site);
    ASSERT_EQ(ranking.size(), settings.servers);
    EXPECT_EQ(std::set(ranking.begin(), ranking.end()).size(), settings.servers);
    EXPECT_EQ((Pair{ranking[0], ranking[1]}), placement.pair(site));
    EXPECT_LT(std::ranges::max(ranking).index(), settings.servers);
  }
}

TEST_P(PlacementOf, NoPairSharesARackOrAHost) {
  for (const int racks : {0, 2, 3}) {
    Settings placed = settings;
    placed.domains = racks;
    placed.shards = 1 + racks;
    for (int server = 0; placed.servers > 6 && server < placed.servers; ++server)
      placed.server_hosts.push_back(server / 2);
    placed.site_shards = Placement(placed).shards();
    const Placement placed_map(placed);
    for (int site = 0; site < placed.sites; ++site) {
      const auto [owner, standby] = placed_map.pair(site);
      EXPECT_NE(owner, standby);
      EXPECT_TRUE(racks == 0 || owner.index() % racks != standby.index() % racks);
      EXPECT_TRUE(placed.server_hosts.empty() || owner.index() / 2 != standby.index() / 2);
    }
  }
}

TEST_P(PlacementOf, ASurgeOnNeighboursScatters) {
  const int width = std::min(settings.sites, settings.servers);
  for (int first = 0; first + width <= settings.sites; ++first) {
    std::map<NodeId, int> hit;
    for (int site = first; site < first + width; ++site) ASSERT_LE(++hit[placement.pair(site).owner], 2);
  }
}

TEST_P(PlacementOf, ACrashScatters) {
  // Six shards are the default network's.
  for (const auto& [shards, wanted] : {std::pair{1, 3}, {6, 5}}) {
    Settings sharded = settings;
    sharded.shards = shards;
    sharded.site_shards = Placement(sharded).shards();
    const Placement sharded_map(sharded);
    std::map<NodeId, std::vector<NodeId>> standbys;
    for (int site = 0; site < settings.sites; ++site)
      standbys[sharded_map.pair(site).owner].push_back(sharded_map.pair(site).standby);
    for (const auto& [owner, all] : standbys) {
      EXPECT_GE(std::set(all.begin(), all.end()).size(),
                std::min<std::size_t>(all.size(), std::min(settings.servers - 1, wanted)))
          << shards << " shards";
    }
  }
}

TEST_P(PlacementOf, NoServerOwnsMoreThanItsShareAndOneSite) {
  std::map<NodeId, double> load;
  double heaviest = 0;
  double sum = 0;
  for (int site = 0; site < settings.sites; ++site) {
    load[placement.pair(site).owner] += placement.weight(site);
    heaviest = std::max(heaviest, placement.weight(site));
    sum += placement.weight(site);
  }
  EXPECT_NEAR(sum, settings.sites, 1e-6);
  for (const auto& [owner, owned] : load) EXPECT_LE(owned, sum / settings.servers + heaviest);
}

INSTANTIATE_TEST_SUITE_P(SitesAndServers, PlacementOf,
                         testing::Values(std::pair(1, 2), std::pair(7, 2), std::pair(90, 3), std::pair(5, 40),
                                         std::pair(100, 7), std::pair(240, 40), std::pair(2400, 400)));

TEST(Placement, ServersOnOneHostAreRefused) {
  EXPECT_THROW(Placement(Settings{.servers = 3, .server_hosts = {0, 0, 0}}), InputError);
}

TEST(Placement, FewRacksOrHostsDoNotPileStandbysOnAFewServers) {
  for (const int servers : {12, 24, 30, 120}) {
    Settings two_hosts{.servers = servers};
    for (int server = 0; server < servers; ++server) two_hosts.server_hosts.push_back(2 * server / servers);
    for (const Settings& settings : {Settings{.servers = servers, .domains = 2},
                                     Settings{.servers = servers, .domains = 3}, two_hosts}) {
      const Placement placement(settings);
      std::vector<std::size_t> owners(servers);
      for (int server = 0; server < servers; ++server) {
        for (const NodeId standby : placement.standbys_of(NodeId::server(server))) ++owners[standby.index()];
      }
      EXPECT_LE(std::ranges::max(owners), 2 * placement.standbys_of(NodeId::server(0)).size())
          << servers << " in " << settings.domains;
    }
  }
}

TEST(Placement, EachShardHasOnePartnerAndIsItsPartnerInTurn) {
  Settings settings{.servers = 40, .shards = 6};
  settings.site_shards = Placement(settings).shards();
  const Placement placement(settings);
  std::map<std::pair<NodeId, int>, std::set<NodeId>> partners;
  for (int site = 0; site < settings.sites; ++site) {
    const auto [owner, standby] = placement.pair(site);
    partners[{owner, settings.shard_of_site(site)}].insert(standby);
    partners[{standby, settings.shard_of_site(site)}].insert(owner);
  }
  for (const auto& [shard, all] : partners) EXPECT_EQ(all.size(), 1U);
}

/// The most that a server holds, and the most that one leaves to one standby, as shares of an even part.
std::pair<double, double> unevenness(const Settings& settings, NodeId lost) {
  const Placement placement(settings);
  std::map<NodeId, double> held;
  std::map<std::pair<NodeId, NodeId>, double> left;
  for (int site = 0; site < settings.sites; ++site) {
    std::vector<NodeId> ranking = placement.ranking(site);
    std::erase(ranking, lost);
    for (const NodeId server : {ranking[0], ranking[1]}) held[server] += placement.weight(site);
    left[{ranking[0], ranking[1]}] += placement.weight(site);
  }
  const auto most = [](const auto& loads) {
    return std::ranges::max_element(loads, {}, [](const auto& one) { return one.second; })->second;
  };
  const double servers = settings.servers - (lost ? 1 : 0);
  return {most(held) * servers / 2 / settings.sites, most(left) * servers * (servers - 1) / settings.sites};
}

Settings four_servers(int sites) {
  Settings settings{.sites = sites, .servers = 4, .shards = 3};
  for (int site = 0; site < sites; ++site)
    settings.site_weights.push_back(std::pow(1 + site * 7 % sites, -0.4));
  settings.site_shards = Placement(settings).shards();
  return settings;
}

TEST(Placement, ACrashFallsEvenlyOnTheOthers) {
  for (const int sites : {30, 40, 48}) EXPECT_LT(unevenness(four_servers(sites), {}).second, 1.2) << sites;
}

TEST(Placement, ASmallPoolsSurvivorsHoldEvenParts) {
  for (const int sites : {30, 40, 48}) {
    for (int lost = 0; lost < 4; ++lost)
      EXPECT_LT(unevenness(four_servers(sites), NodeId::server(lost)).first, 1.08) << sites << " " << lost;
  }
}

TEST(Placement, EqualSitesAreDealtEvenly) {
  const Placement placement(Settings{});
  std::map<NodeId, int> owned;
  for (int site = 0; site < 240; ++site) ++owned[placement.pair(site).owner];
  for (const auto& [owner, count] : owned) EXPECT_EQ(count, 6);
}

}  // namespace
}  // namespace ranpool::protocol
