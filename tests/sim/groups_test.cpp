#include "protocol/groups.h"

#include <gmock/gmock.h>

#include <set>

#include "protocol/placement.h"
#include "sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

Scenario divided(const std::string& events, const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
sites: 2
duration_s: 0.08
carriers_per_site: 3
carrier: {prbs: 51, users: 8}
pool: {servers: 5, cores_per_server: 4, largest_group: 0.2}
traffic: {uplink_load: 0.2, downlink_load: 0.2, site_skew: 0}
simulation: {phy: modelled}
events: [)" + events + "]",
                        overrides);
}

TEST(Groups, TheLargestCarriersGoFirstAndSmallOnesShare) {
  const protocol::Carrier mid{.prbs = 273, .dl_layers = 4};
  const protocol::Carrier low{.prbs = 52, .scs_khz = 15, .dl_layers = 2};
  const std::vector carriers = {low, mid, low, mid, {}, mid};
  std::vector<std::uint8_t> groups;
  protocol::deal_to_groups(carriers, 4, 16, groups);
  EXPECT_THAT(groups, testing::ElementsAre(3, 0, 3, 1, 0, 2));
  groups.clear();
  protocol::deal_to_groups(carriers, 4, 2, groups);
  EXPECT_THAT(groups, testing::ElementsAre(1, 0, 1, 1, 0, 0));
}

TEST(Groups, HaveTheirOwnShardsAndOwnersAndOneSitesShare) {
  const protocol::Settings settings = divided("").settings;
  const protocol::Placement placement(settings);
  std::set<int> shards;
  std::set<NodeId> owners;
  double share = 0;
  for (int group = 0; group < settings.groups_of(0); ++group) {
    EXPECT_EQ(settings.group_at(0, settings.shard_of(0, group)), group);
    shards.insert(settings.shard_of(0, group));
    owners.insert(placement.pair(0, group).owner);
    share += share_of(settings, 0, group);
  }
  EXPECT_EQ(shards.size(), 3);
  EXPECT_EQ(owners.size(), 3);
  EXPECT_DOUBLE_EQ(share, 1);
}

TEST(Groups, EachServerMayCrashWithNoMiss) {
  for (int server = 0; server < 5; ++server) {
    const Report report =
        Simulator(divided("{at_s: 0.0402, do: kill, node: server-" + std::to_string(server) + "}")).check();
    EXPECT_TRUE(report.safe);
    EXPECT_EQ(report.json["uplink"]["missed"], 0);
    EXPECT_LE(report.json["downlink"]["blank"], 3);
    EXPECT_EQ(report.json["counters"]["bad_messages"], 0);
  }
}

// Only a census of every group's shard keeps a user from ending before its last blocks.
TEST(Groups, NoBlockIsLostOrLateIfTheSiteRebootsWhileItsUpperNodeIsAway) {
  const Report report = Simulator(divided("{at_s: 0.01, do: kill, node: upper-0, for_s: 0.04}, "
                                          "{at_s: 0.04, do: reboot, node: site-0, for_s: 0.005}"))
                            .check();
  EXPECT_TRUE(report.safe);
  EXPECT_GT(report.json["uplink"]["acked"], 100);
  EXPECT_EQ(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
}

TEST(Groups, ComeBackFromTheSpoolsOrFromTheSite) {
  const std::string away = "{at_s: 0.01, do: kill, node: upper-0, for_s: 0.1}, ";
  const std::string crash = "{at_s: 0.08, do: kill, node: servers, for_s: 0.01}";
  for (const auto& [override, counter] :
       {std::pair{"spool.after_ms=0", "spool_restored_blocks"}, {"spool.mb=off", "redecoded_blocks"}}) {
    const Report report = Simulator(divided(away + crash, {override})).check();
    EXPECT_TRUE(report.safe);
    EXPECT_GT(report.json["counters"][counter], 100);
  }
}

TEST(Groups, ShareAFullSiteLinkAsAWholeSiteWould) {
  const auto play = [](const std::string& largest) {
    return Simulator(divided("{at_s: 0.03, do: kill, node: server-0}",
                             {"fronthaul.site_gbps=0.25", "traffic.uplink_load=0.6", "fronthaul.mtu=1500",
                              "pool.largest_group=" + largest}))
        .check()
        .json["uplink"];
  };
  const auto whole = play("site");
  const auto groups = play("0.2");
  EXPECT_GT(groups["refused_for"]["site_link"], 100);
  EXPECT_LE(groups["missed"], whole["missed"]);
  EXPECT_GT(groups["delivered_mbps"].get<double>(), 0.95 * whole["delivered_mbps"].get<double>());
}

}  // namespace
}  // namespace ranpool::rig::sim
