#include "rig/capacity/capacity.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace ranpool::rig::capacity {
namespace {

TEST(MostSites, FindsTheLimitFromAboveAndBelow) {
  for (const int limit : {1, 7, 48, 90, 1000}) {
    for (const int start : {1, 40, 300}) {
      const auto found = most_sites(start, [&](int sites) { return sites <= limit; });
      EXPECT_LE(found.value_or(0), limit);
      EXPECT_GE(found.value_or(0), limit - limit * 3 / 100) << "from " << start;
    }
  }
}

TEST(MostSites, GivesNothingIfNothingHolds) {
  EXPECT_FALSE(most_sites(10, [](int /*sites*/) { return false; }));
}

TEST(MostSites, GoesOnPastSizesThatAreTooFewForTheirLink) {
  const auto lacks_link = [](int sites) { return sites <= 130; };
  for (const int limit : {130, 70}) {
    const auto holds = [&](int sites) { return sites == 20 || (sites >= 50 && sites <= limit); };
    for (const int start : {1, 10, 20, 80, 300}) {
      const int found = most_sites(start, holds, lacks_link).value_or(0);
      EXPECT_LE(found, limit);
      EXPECT_GE(found, limit - limit * 3 / 100) << "from " << start;
    }
  }
  EXPECT_FALSE(most_sites(
      10, [](int /*sites*/) { return false; }, lacks_link));
}

TEST(ByMajority, OneStallDoesNotFailASizeAndOneLuckyTrialDoesNotPassIt) {
  for (const int odd : {0, 1, 2}) {
    int played = 0;
    EXPECT_TRUE(by_majority(3, [&](int trial) { return ++played > 0 && trial != odd; }));
    EXPECT_EQ(played, odd == 2 ? 2 : 3);
    EXPECT_FALSE(by_majority(3, [&](int trial) { return trial == odd; }));
  }
  EXPECT_FALSE(by_majority(2, [](int trial) { return trial == 0; }));
}

TEST(WithSites, ScalesTheFronthaulAndKeepsThePool) {
  const Scenario scaled =
      with_sites(parse_scenario("{sites: 48, fronthaul: {gbps: 20}, pool: {servers: 3}}"), 72, 9);
  EXPECT_EQ(scaled.settings.sites, 72);
  EXPECT_DOUBLE_EQ(scaled.settings.link_gbps, 30);
  EXPECT_EQ(scaled.settings.servers, 3);
  EXPECT_EQ(scaled.settings.uppers, 2);
  EXPECT_EQ(scaled.seed, 9);
}

TEST(WithSites, ScalesASurgeOnAllSitesAndRefusesOneOnSome) {
  const Scenario all = parse_scenario("{sites: 4, events: [{at_s: 0, do: surge, uplink_load: 0.5}]}");
  for (const int sites : {2, 9}) EXPECT_EQ(with_sites(all, sites, 1).events.at(0).sites.size(), sites);
  EXPECT_NO_THROW(check_scalable(all));
  for (const char* event : {"events.0.sites=1-2", "events.1={at_s: 1, do: pause, node: site-3}"})
    EXPECT_THROW(check_scalable(parse_scenario(to_yaml(all), {event})), InputError) << event;
}

TEST(WithSites, ScalesAnEventsRateOnlyOnTheFronthaul) {
  const auto on = [](const std::string& links) {
    return parse_scenario("{sites: 4, events: [{at_s: 0, do: impair, gbps: 5, links: " + links + "}]}");
  };
  EXPECT_EQ(with_sites(on("fronthaul"), 8, 1).events.at(0).gbps, 10);
  EXPECT_EQ(with_sites(on("pool"), 8, 1).events.at(0).gbps, 5);
  EXPECT_THROW(check_scalable(on("all")), InputError);
}

TEST(Capacity, ASlowDecoderHoldsFewSitesAndNotMany) {
  const Scenario scenario = parse_scenario(
      "{duration_s: 0.1, sites: 2, pool: {servers: 3, cores_per_server: 4}, decoder: {kind: tunable, "
      "us_per_block: 40}}");
  const Report light = play_simulated(with_sites(scenario, 2, 1));
  EXPECT_TRUE(light.held);
  EXPECT_TRUE(is_carried(light, scenario));
  const Report overloaded = play_simulated(with_sites(scenario, 60, 1));
  EXPECT_FALSE(overloaded.held);
  EXPECT_FALSE(is_carried(overloaded, scenario));
  EXPECT_TRUE(overloaded.safe);
}

}  // namespace
}  // namespace ranpool::rig::capacity
