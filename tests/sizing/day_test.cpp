#include "rig/sizing/day.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "rig/sizing/prices.h"
#include "rig/sizing/summary.h"

namespace ranpool::rig::sizing {
namespace {

using testing::HasSubstr;

Scenario with_sheet(const std::string& rows) {
  return parse_scenario("{}", {R"(cells="site,cell,prbs,busy_hour,ul_prb_util,dl_prb_util\n)" + rows + '"'});
}

double uplink_of(const Scenario& scenario, int site, int carrier = 0) {
  return scenario.inventory.sites.at(site).carriers.at(carrier).utilisation[0];
}

const char* const kTwoSites = R"(Office,a,100,10,40%,20%\nHomes,b,100,18,40%,20%\n)";

/// `start` and then each hour, with a peak.
std::string day_of_rows(const std::string& start, int peak, const std::string& then,
                        const std::string& otherwise = "10%,10%") {
  std::string rows;
  for (int hour = 0; hour < kHours; ++hour)
    rows += fmt::format("{},{},{}\n", start, hour, hour == peak ? then : otherwise);
  return rows;
}

TEST(Day, PoolsTheWorstHourOfTheSumAndBoxesEachSitesOwn) {
  const Day day = day_of(with_sheet(kTwoSites), {}, 0).value();
  EXPECT_EQ(day.worst_hour, 14);
  EXPECT_NEAR(day.hours[14].cores / day.cores_of_own_peaks, 0.75, 1e-9);
  for (const int site : {0, 1}) {
    EXPECT_NEAR(uplink_of(day.pooled, site), 0.3, 1e-9);
    EXPECT_NEAR(uplink_of(day.own_peaks, site), 0.4, 1e-9);
  }
  EXPECT_FALSE(day_of(day.pooled, {}, 0)) << "an answer is not made smaller again";
  EXPECT_NEAR(uplink_of(day_of(with_sheet(kTwoSites), {}, 1).value().pooled, 0), 0.4, 1e-9);
  EXPECT_FALSE(day_of(parse_scenario("{}"), {}, 0));
}

TEST(Day, WeighsCarriersByTheirWork) {
  EXPECT_EQ(day_of(with_sheet(R"(Narrow,a,24,9,60%,60%\nWide,b,273,21,30%,30%\n)"), {}, 0).value().worst_hour,
            21);
}

TEST(Day, HasTheLinkOfItsOwnWorstHour) {
  const Scenario scenario = with_sheet(R"(Office,a,100,10,40%,20%\n)");
  const std::string rows =
      "site,hour,ul_prb_util,dl_prb_util\n" + day_of_rows("Office", 3, "90%,10%", "1%,30%");
  const Day day = day_of(scenario, read_hourly_loads(scenario, rows, "day.csv"), 0).value();
  EXPECT_EQ(day.worst_hour, 3);
  EXPECT_NEAR(day.pooled.traffic.uplink_load, 0.9, 1e-6);
  EXPECT_NEAR(day.pooled.traffic.downlink_load, 0.3, 1e-6);
}

// V290.
TEST(Day, HasTheLinkOfAnHourThatNoFactorReaches) {
  const Scenario scenario = with_sheet(kTwoSites);
  for (const char* then : {"100%,0", "100%,1%"}) {
    const std::string rows = "site,hour,ul_prb_util,dl_prb_util\n" + day_of_rows("Office", 3, then, "0,60%") +
                             day_of_rows("Homes", 3, "100%,0", "0,60%");
    const Day day = day_of(scenario, read_hourly_loads(scenario, rows, "day.csv"), 0).value();
    ASSERT_EQ(day.worst_hour, 3);
    EXPECT_NEAR(day.pooled.traffic.uplink_load, 1, 1e-6);
    EXPECT_NEAR(day.pooled.traffic.downlink_load, 0.6, 1e-6) << then;
  }
}

// V1353.
TEST(Day, DealsTheSitesInEveryHourAsTheAnswerDoes) {
  std::string rows;
  for (int site = 0; site < 8; ++site) rows += fmt::format(R"(S{},a,100,{},40%,20%\n)", site, 3 * site);
  const Day day = day_of(with_sheet(rows), {}, 0).value();
  const Size size{3, 4, 100, 25};
  const protocol::Settings answer = parse_scenario(to_yaml(at_size(day.pooled, size))).settings;
  ASSERT_GT(day.others.size(), 12);
  for (const Scenario& hour : day.others) {
    const protocol::Settings played = with_a_loss(hour, size, 1).settings;
    EXPECT_EQ(played.site_weights, answer.site_weights);
    EXPECT_EQ(played.site_shards, answer.site_shards);
  }
}

// V1354.
TEST(Day, MoreRunsFindAnHourThatSeldomFailsAndSayHowSureTheyAre) {
  const Options options{.carriers = 400, .site_gbps = 25};
  const auto needing = [&](int seldom) -> Runs::Player {
    return [&options, seldom](const Size& size, int run) {
      const int cores = run % 10 == 5 ? seldom : 100;
      return Trial{options.shapes.surviving_cores(size) >= cores && size.gbps >= 10, "too small", 50, 5};
    };
  };
  Runs hard({needing(100), needing(150)}, 1);
  EXPECT_GE(options.shapes.surviving_cores(find_size(hard, options).size.value()), 150);

  Runs easy({needing(100), needing(100)}, 1);
  const Answer answer = find_size(easy, options);
  EXPECT_NEAR(answer.assured_share(), 0.951, 0.001);
  EXPECT_NEAR(answer.assured_share_in_every_hour(), 0.861, 0.001);
}

// V291.
TEST(HourlyLoads, TellNamesakesApartByTheirIds) {
  const Scenario scenario = parse_scenario(
      "{}", {R"(cells="site_id,site,cell_id,cell,prbs\n1,Mall,11,A,51\n1,Mall,12,A,51\n2,Mall,21,A,51\n")"});
  const std::string rows = "site_id,site,cell_id,cell,hour,ul_prb_util,dl_prb_util\n" +
                           day_of_rows("1,Mall,11,A", 0, "20%,0") + day_of_rows("1,Mall,12,A", 0, "30%,0") +
                           day_of_rows("2,Mall,21,A", 0, "40%,0");
  const HourlyLoads loads = read_hourly_loads(scenario, rows, "day.csv");
  for (const int id : {0, 1, 2}) EXPECT_NEAR(loads.carriers.at(id).value()[0][0], 0.2 + 0.1 * id, 1e-9);
}

TEST(HourlyLoads, AreReadByCellOrSiteAsPeopleSaveThem) {
  const Scenario scenario = with_sheet(std::string(kTwoSites) + R"(Homes,c,50,18,5%,5%\n)");
  std::string rows = "\xEF\xBB\xBFPRB report\n\nSite,Cell,Hour,UL PRB Util (%),DL PRB Util (%)\n" +
                     day_of_rows("HOMES,C", 20, "70,10", "10,10") + "Homes,c,20:00,60,15\n" +
                     day_of_rows("Office,", 9, "50%,10%");
  std::ranges::replace(rows, ',', ';');
  const HourlyLoads loads = read_hourly_loads(scenario, rows, "day.csv");
  EXPECT_THAT(loads.carriers.at(0).value()[9], testing::ElementsAre(0.5, 0.1));
  EXPECT_FALSE(loads.carriers.at(2));
  EXPECT_THAT(loads.carriers.at(3).value()[20], testing::ElementsAre(0.7, 0.15));
  EXPECT_THAT(day_of(scenario, loads, 0.4).value().assumed,
              testing::AllOf(HasSubstr("2 carriers have their hours from day.csv"), HasSubstr("made up")));
}

TEST(HourlyLoads, NameWhatIsWrong) {
  const Scenario scenario = with_sheet(kTwoSites);
  for (const auto& [row, cause] : {std::pair{"Office,a,0,5%,5%", "no row for hour 1"},
                                   {"Shop,a,0,5%,5%", "site is 'Shop'"},
                                   {"Office,b,0,5%,5%", "cell is 'b'"},
                                   {"Office,a,24,5%,5%", "hour is '24'"},
                                   {"Office,a,0,35,5%", "ul_prb_util is '35'"},
                                   {"Office,a,0,5%,", "dl_prb_util is"},
                                   {"", "no rows"}}) {
    const std::string rows = fmt::format("site,cell,hour,ul_prb_util,dl_prb_util\n{}\n", row);
    EXPECT_THAT([&] { read_hourly_loads(scenario, rows, "day.csv"); },
                testing::ThrowsMessage<InputError>(HasSubstr(cause)));
  }
  EXPECT_THROW(read_hourly_loads(scenario, "site,ul_prb_util,dl_prb_util\nOffice,0,0\n", "day.csv"),
               InputError);
  EXPECT_THROW(read_hourly_loads(parse_scenario("{}"), "", "day.csv"), InputError);
}

TEST(Prices, CompareThePoolWithTheUsersBox) {
  const Scenario scenario = parse_scenario("{sites: 2, carriers_per_site: 6}");
  const Size size{3, 16, 50, 25};
  const std::vector<int> boxes = {1, 9};
  auto summary =
      summarise(scenario, {}, {.size = size, .check = {.size = size, .held = true, .runs = 1}}, boxes);
  const auto compare = [&](const Prices& prices) {
    add_comparison(summary, scenario.settings, size, boxes, prices);
    return summary["comparison"];
  };
  EXPECT_EQ(compare({})["boxes"]["cores"], 12);
  EXPECT_TRUE(compare({})["pool"]["total"].is_null());
  EXPECT_TRUE(
      compare({.server = {200, 6000}, .box = {.price = 1000}, .kwh = 0.5})["boxes"]["total"].is_null())
      << "it would lack the energy that the pool's has";

  const auto both = compare({.server = {200, 6000},
                             .box = {100, 1000},
                             .box_cores = 4,
                             .box_carriers = 3,
                             .kwh = 0.5,
                             .gbps_year = 10,
                             .years = 2});
  EXPECT_EQ(both["boxes"]["machines"], 2 + 3);
  EXPECT_EQ(both["boxes"]["cores"], 20);
  EXPECT_DOUBLE_EQ(both["boxes"]["total"].get<double>(), 5000 + 2 * 0.5 * 8760 * 0.5);
  EXPECT_DOUBLE_EQ(both["pool"]["total"].get<double>(),
                   (3 + 1) * 6000 + 2 * 1000 + 2 * (1.0 * 8760 * 0.5 + 500))
      << "with a server for the upper node, and a box at each site";
  add_day(summary, day_of(with_sheet(kTwoSites), {}, 0));
  EXPECT_THAT(page(summary, {}),
              testing::AllOf(HasSubstr("<td>35,760</td><td>9,380</td>"),
                             HasSubstr("sized for 14:00, which has 75%"), HasSubstr("0.5 a kWh")));
}

// W3706
TEST(Prices, AndSavingsCountTheHostsOfSitesAndUpperNodes) {
  const Size size{3, 16, 50, 25};
  const std::vector<int> boxes(4, 30);
  for (const bool dus : {false, true}) {
    const Scenario scenario =
        parse_scenario(dus ? "{sites: 4, pool: {uppers: 4, dus: true}}" : "{sites: 4, pool: {uppers: 2}}");
    auto summary =
        summarise(scenario, {}, {.size = size, .check = {.size = size, .held = true, .runs = 1}}, boxes);
    add_comparison(summary, scenario.settings, size, boxes,
                   {.server = {200, 6000}, .site = {20, 100}, .upper = {1, 10}});
    const int uppers = dus ? 4 : 2;
    EXPECT_EQ(summary["uppers"], uppers);
    const auto& pool = summary["comparison"]["pool"];
    EXPECT_EQ(pool["machines"], dus ? 7 : 9);
    EXPECT_EQ(pool["cores"], 48 + 4 + uppers);
    EXPECT_EQ(pool["watts"], dus ? 680 : 682);
    EXPECT_EQ(pool["total"], dus ? 18'400 : 18'420);
    EXPECT_EQ(summary["box_at_each_site"]["cores_saved"], 120 - 48 - uppers);
    EXPECT_DOUBLE_EQ(summary["box_at_each_site"]["gain"].get<double>(), 124.0 / (52 + uppers));
    EXPECT_THAT(page(summary, {}), HasSubstr(fmt::format("It has {} upper nodes", uppers)));
    add_comparison(summary, scenario.settings, size, boxes, {.server = {200, 6000}});
    EXPECT_TRUE(summary["comparison"]["pool"]["total"].is_null()) << "the sites' hosts have no price";
  }
}

// W3705
TEST(Prices, AreNotGivenForASizeThatFailedWhichNamesItsCause) {
  const Scenario scenario = parse_scenario("{sites: 2}");
  const Size size{3, 16, 500, scenario.settings.site_gbps, scenario.settings.port_gbps};
  for (const auto& [cause, what] :
       {std::pair{"port", "a server's port"}, {"site_link", "one site's link"}, {"memory", "`memory`"}}) {
    const Trial refusing{.sound = true, .refused = 0.02, .refused_for = {{cause, 5}}};
    Runs runs([&](const Size&, int) { return Trial(refusing); }, 1);
    auto summary = summarise(scenario, {}, {.size = size, .check = runs.judge(size, {})}, {30, 30});
    add_limits(summary, scenario, {});
    add_comparison(summary, scenario.settings, size, {30, 30}, {.server = {200, 6000}, .box = {100, 1000}});
    mark_as_estimate(summary, millis(100));
    EXPECT_TRUE(summary["comparison"].is_null());
    EXPECT_TRUE(summary["box_at_each_site"].is_null());
    EXPECT_THAT(summary["binds"]["what"].get<std::string>(), HasSubstr(what));
    EXPECT_THAT(page(summary, {}),
                testing::AllOf(HasSubstr("It failed: 2% of PRBs were refused"), HasSubstr(what),
                               testing::Not(HasSubstr("Against a box")), testing::Not(HasSubstr("s hold"))));
  }
}

}  // namespace
}  // namespace ranpool::rig::sizing
