#include "rig/launch/layout.h"

#include <gmock/gmock.h>

#include <set>

#include "rig/launch/core_survey.h"
#include "rig/launch/cores.h"
#include "rig/launch/deployment.h"
#include "rig/launch/rig_load.h"
#include "rig/launch/run_memory.h"

namespace ranpool::rig {
namespace {

Scenario scenario_with(const std::string& keys) {
  return parse_scenario("{pool: {servers: 3, cores_per_server: 4}, " + keys + "}");
}

TEST(Layout, HostsEveryNodeOnceAndNeverPollsOnMoreCoresThanThereAre) {
  for (const char* sites : {"1", "6", "90", "240"}) {
    const Scenario scenario = scenario_with(std::string("sites: ") + sites);
    for (int cores = 1; cores <= 64; ++cores) {
      const Layout layout = lay_out(scenario, cores, cores);
      std::vector<NodeId> hosted;
      for (const Layout::Process& process : layout.processes) {
        ASSERT_FALSE(process.nodes.empty());
        hosted.insert(hosted.end(), process.nodes.begin(), process.nodes.end());
      }
      std::ranges::sort(hosted);
      EXPECT_EQ(hosted, all_nodes(scenario.settings));
      EXPECT_EQ(layout.polls, cores >= cores_to_poll(scenario));
      EXPECT_TRUE(!layout.polls || layout.threads() <= cores);
    }
  }
}

TEST(Layout, ASiteThatIsKilledHasAProcessToItself) {
  const Layout layout = lay_out(scenario_with("sites: 6, events: [{at_s: 1, do: kill, node: site-4}]"), 2, 2);
  EXPECT_THAT(layout.processes,
              testing::Contains(testing::Field(&Layout::Process::nodes, std::vector{NodeId::site(4)})));
}

TEST(Layout, AutoStretchesTimeOnlyWithoutFreeCoresAndMoreForMoreWork) {
  const Scenario small = scenario_with("sites: 6, time_scale: auto");
  EXPECT_EQ(lay_out(small, 32, 32).time_scale, 1);
  EXPECT_GT(lay_out(small, 32, 10).time_scale, 1);
  EXPECT_GT(lay_out(parse_scenario("time_scale: auto"), 2, 2).time_scale,
            5 * lay_out(small, 2, 2).time_scale);
}

TEST(Layout, AFewFullCarriersGetMoreOfTheSwitchThanAFewQuietOnes) {
  const auto ports = [](const std::string& load) {
    return lay_out(scenario_with("sites: 12, carriers_per_site: 1, traffic: {uplink_load: " + load + "}"), 32,
                   32)
        .switch_uplink_ports;
  };
  EXPECT_LE(ports("0.03"), 2);
  EXPECT_GT(ports("0.85"), 2);
}

TEST(Layout, TheSwitchGetsMoreThreadsOnAHostWhoseKernelIsSlow) {
  const Scenario scenario = scenario_with("sites: 54");
  RigPrices prices = RigPrices::usual(scenario);
  const int usual = lay_out(scenario, 32, 32, prices, false).switch_uplink_ports;
  prices.sending = {prices.sending.each / 10, prices.sending.kilobyte / 10};
  EXPECT_LT(lay_out(scenario, 32, 32, prices, false).switch_uplink_ports, usual);
}

TEST(RigPrices, FourFadingAntennasCostMoreThanOneStillOne) {
  const RigPrices still = RigPrices::measure(scenario_with("sites: 6"));
  EXPECT_GT(still.sending.each, 0);
  EXPECT_GT(RigPrices::measure(scenario_with("carrier: {antennas: 4}, channel: {model: tdla30}")).full_uplink,
            still.full_uplink);
}

TEST(RigLoad, NamesTheThreadWithTheBusiestWindow) {
  constexpr live::WallNanos kWindow = RigLoad::kWindow;
  live::WallNanos steady = 100 * kWindow;
  live::WallNanos bursty = 0;
  RigLoad load;
  load.watch("steady", [&] { return steady; });
  load.watch("bursty", [&] { return bursty; });
  for (int window = 1; window < 10; ++window) {
    steady += kWindow / 2;
    if (window == 5) bursty += kWindow;
    load.sample(window * kWindow);
  }
  EXPECT_EQ(load.busiest(), "bursty");
  EXPECT_DOUBLE_EQ(load.busy_share(), 1);
}

TEST(CoreClaim, TwoClaimsShareNoCpu) {
  const CoreClaim first(1);
  const CoreClaim second(1);
  EXPECT_THAT(first.cpus(), testing::IsSubsetOf(live::allowed_cpus()));
  EXPECT_THAT(first.cpus(), testing::Each(testing::Not(testing::AnyOfArray(second.cpus()))));
}

TEST(CoreSurvey, ServersGetCoresThatShareACache) {
  const std::vector<int> cache_of = {0, 1, 2, 1, 3, 2, 1, 2, 0};
  Distances distances;
  for (const int from : cache_of) {
    distances.emplace_back();
    for (const int to : cache_of) distances.back().push_back(from == to ? 40 + from : 200);
  }
  const std::vector<int> order = close_groups(distances, 2, 3);
  EXPECT_THAT(order, testing::ElementsAre(1, 3, 6, 2, 5, 7, 0, 4, 8));
}

TEST(CoreSurvey, MeasuresEachPairBothWaysAlike) {
  std::vector<int> cpus = live::allowed_cpus();
  cpus.resize(std::min<std::size_t>(cpus.size(), 3));
  const Distances distances = CoreSurvey(cpus).distances();
  ASSERT_EQ(distances.size(), cpus.size());
  EXPECT_GT(distances.front().back(), 0);
  EXPECT_EQ(distances.front().back(), distances.back().front());
}

TEST(Deployment, TheOfficeCrossesTheSwitchOnlyIfAnEventTouchesIt) {
  const auto touches = [](const std::string& event) {
    return events_touch_office(scenario_with("sites: 6, events: [{at_s: 1, do: " + event + "}]"));
  };
  EXPECT_FALSE(touches("impair, loss: 0.1"));
  EXPECT_FALSE(touches("partition, nodes: [site-1]"));
  EXPECT_FALSE(touches("partition, nodes: [server-1], from: [site-1]"));
  EXPECT_TRUE(touches("impair, loss: 0.1, links: pool"));
  EXPECT_TRUE(touches("partition, nodes: [server-1]"));
}

}  // namespace
}  // namespace ranpool::rig
