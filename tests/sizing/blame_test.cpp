// The search buys what the refusals ask for, and forgets no size that held.
#include <gmock/gmock.h>

#include "rig/sizing/estimator.h"
#include "rig/sizing/prices.h"
#include "rig/sizing/summary.h"

namespace ranpool::rig::sizing {
namespace {

Trial held() { return {.sound = true, .busy_cores = 1, .gbps = 1}; }

Trial refused_for(const char* cause, double strain = 10) {
  Trial trial = held();
  trial.refused = strain * kMostRefused;
  trial.refused_for = {{cause, 1}};
  return trial;
}

class Blame : public testing::Test {
 protected:
  Answer answer(const Runs::Player& player) const {
    Runs runs(player, 2);
    return find_size(runs, options);
  }
  bool is_final(int run) const { return run >= options.search_runs; }

  Options options{.shapes = {.most_cores = 16, .whole_only = true}, .carriers = 8, .site_gbps = 25};
};

// W8505
TEST_F(Blame, BuysNoServerWhenTheFinalRunsLackMuchLink) {
  const Answer found = answer([&](const Size& size, int run) {
    return size.gbps < (is_final(run) ? 2.1 : 1) * size.uplink_copies ? refused_for("link") : held();
  });
  EXPECT_TRUE(found.check.held);
  EXPECT_EQ(found.size.value().servers, 3);
  EXPECT_LT(found.size.value().gbps, 2.1 / 0.8);
}

TEST_F(Blame, GivesBackTheServersThatItBoughtWithTheLink) {
  // With few servers, only a link within a narrow range holds, so more of it alone does not seem to help.
  const Answer found = answer([&](const Size& size, int run) {
    const double gbps = size.gbps / size.uplink_copies;
    if (!is_final(run)) return gbps < 1 ? refused_for("link") : held();
    return gbps < 1.4 || (gbps > 1.7 && size.servers < 5) ? refused_for("link") : held();
  });
  EXPECT_TRUE(found.check.held);
  EXPECT_EQ(found.size.value().servers, 3);
}

TEST_F(Blame, BuysNoLinkForRefusalsOfCores) {
  const Answer found = answer([&](const Size& size, int run) {
    if (size.gbps < 3 * size.uplink_copies) return refused_for("link");
    // Every pool only just holds, and each other rate shuffles the search's runs against it.
    const bool is_unlucky =
        !is_final(run) && (size.gbps < 1000 || (size.gbps > 9999 && size.site_gbps < 200));
    return is_final(run) ? held() : refused_for("cores", is_unlucky ? 1.1 : 0.9);
  });
  EXPECT_LT(found.size.value().gbps, 4);
  EXPECT_EQ(found.size.value().site_gbps, 25);
}

TEST_F(Blame, AnswersWithASizeThatHeldBeforeGrowthFailed) {
  options.shapes = {.fixed_servers = 3};
  // Only twice the first size holds the final runs.
  const Answer found = answer([&](const Size& size, int run) {
    const int cores = size.cores_per_server;
    return (is_final(run) ? cores == 12 : cores >= 5) ? held() : refused_for("cores");
  });
  EXPECT_TRUE(found.check.held);
  EXPECT_EQ(found.size.value().cores_per_server, 12);
}

TEST_F(Blame, TriesFewerServersWhereMoreRefuseMore) {
  options.carriers = 800;
  const Answer found =
      answer([](const Size& size, int) { return size.servers <= 4 ? held() : refused_for("cores"); });
  EXPECT_TRUE(found.check.held);
  EXPECT_EQ(found.size.value().servers, 3);
}

// W8506
TEST(Prices, GiveABoxACoreForItsSite) {
  const Scenario scenario = parse_scenario("sites: 2");
  const Size size{3, 16, 50, 25};
  const std::vector<int> boxes = {2, 3};
  auto summary =
      summarise(scenario, {}, {.size = size, .check = {.size = size, .held = true, .runs = 1}}, boxes);
  add_comparison(summary, scenario.settings, size, boxes, {.box_cores = 2});
  EXPECT_EQ(summary["box_at_each_site"]["cores"], 7);
  EXPECT_EQ(summary["comparison"]["boxes"]["machines"], 4);
}

TEST(Estimate, IsNoneIfItsSampleIsRefusedForTheDisks) {
  const auto blind_spot = [](const std::string& ack_after) {
    const Scenario scenario = parse_scenario("{sites: 4, duration_s: 0.02}", {"pool.ack_after=" + ack_after});
    return Estimator(scenario, {.carriers = scenario.settings.real_carriers(), .site_gbps = 25}, 2)
        .blind_spot();
  };
  EXPECT_THAT(blind_spot("disk"), testing::HasSubstr("`disk`"));
  EXPECT_EQ(blind_spot("memory"), "");
}

}  // namespace
}  // namespace ranpool::rig::sizing
