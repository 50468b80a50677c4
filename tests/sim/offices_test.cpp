#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "protocol/placement.h"
#include "sim/simulator.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;

Scenario network(const std::string& places, const std::string& events,
                 const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
sites: 6
duration_s: 0.06
carriers_per_site: 1
carrier: {prbs: 51, users: 8}
traffic: {uplink_load: 0.2, downlink_load: 0.2}
simulation: {phy: modelled}
pool: {cores_per_server: 2, uppers: 1, )" +
                            places + "}\nevents: [" + events + "]",
                        overrides);
}

std::int64_t pairs_in_one_office(Simulator& simulator, Nanos at) {
  simulator.run_until(at);
  std::int64_t pairs = 0;
  for (int site = 0; site < simulator.scenario().settings.sites; ++site)
    pairs += simulator.counter(NodeId::site(site), Counter::pairs_in_one_office);
  return pairs;
}

// Each has an office `1`, which the upper node is not in.
class Layouts : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(
    Offices, Layouts,
    testing::Values("servers: 4, offices: 2", "servers: 6, offices: 3", "servers: 8, offices: 2, domains: 4",
                    "servers: 6, offices: 2, office_delay_us: 100",
                    "servers: 7, each_server: [{servers: 0-1, office: 0}, {servers: 2-6, office: 1}]",
                    "servers: 20, each_server: [{servers: 0-9, office: 0, rack: a}, {servers: 10-19, office: "
                    "1, rack: a}, "
                    "{servers: [5-9, 15-19], rack: b}]"),
    [](const auto& layout) { return std::to_string(layout.index); });

TEST_P(Layouts, EveryPairSpansOffices) {
  const protocol::Settings settings = network(GetParam(), "", {"sites=60"}).settings;
  const protocol::Placement placement(settings);
  for (int site = 0; site < settings.sites; ++site)
    EXPECT_TRUE(settings.span_offices(placement.pair(site).owner, placement.pair(site).standby)) << site;
}

// The blocks wait for the upper node, and the sites' copies would hide a pair that was lost whole.
TEST_P(Layouts, TheServersAloneKeepEveryBlockThroughACrashAndThenAnOfficesLoss) {
  const Report report = Simulator(network(GetParam(),
                                          "{at_s: 0.005, do: kill, node: upper-0, for_s: 0.05}, {at_s: "
                                          "0.0102, do: kill, node: server-0, for_s: 0.01}, "
                                          "{at_s: 0.0503, do: kill, node: office-1}",
                                          {"planted_bug=no_third_copy", "spool.mb=off"}))
                            .check();
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_EQ(report.stuck_users, 0);
}

TEST_P(Layouts, TheSurvivorsCarryOnAndPairsSpanAgainAfterTheReturn) {
  Simulator simulator(
      network(GetParam(), "{at_s: 0.0203, do: reboot, node: office-1, for_s: 0.04}", {"duration_s=0.2"}));
  EXPECT_EQ(pairs_in_one_office(simulator, millis(20)), 0);
  EXPECT_EQ(pairs_in_one_office(simulator, millis(55)),
            simulator.scenario().settings.count_offices() == 2 ? 6 : 0);
  EXPECT_EQ(pairs_in_one_office(simulator, millis(195)), 0);
  const Report report = simulator.check();
  EXPECT_TRUE(report.safe);
  EXPECT_GE(report.json["uplink"]["on_time_share"], 0.99) << report.summary();
  EXPECT_LE(report.json["uplink"]["refused_prb_share"], 0.02);
}

TEST_P(Layouts, PairsStayWithinAnOfficeWhileItIsCutOff) {
  Simulator simulator(network(GetParam(),
                              "{at_s: 0.0203, do: partition, nodes: office-1, from: office-0, for_s: 0.26}",
                              {"duration_s=0.42"}));
  const auto changes = [&](Nanos at) {
    simulator.run_until(at);
    std::int64_t all = 0;
    for (int site = 0; site < 6; ++site) all += simulator.counter(NodeId::site(site), Counter::pair_changes);
    return all;
  };
  const std::int64_t settled = changes(millis(150));
  EXPECT_EQ(changes(millis(280)), settled);
  EXPECT_EQ(pairs_in_one_office(simulator, millis(415)), 0);
  const Report report = simulator.check();
  EXPECT_TRUE(report.safe);
  EXPECT_EQ(report.stuck_users, 0);
}

TEST(Offices, EitherHalfTakesTheSitesOfTheOthersUpperNode) {
  for (const int lost : {0, 1}) {
    Simulator simulator(network("servers: 8, offices: 2",
                                fmt::format("{{at_s: 0.0403, do: reboot, node: office-{}}}", lost),
                                {"pool.uppers=2", "duration_s=0.25"}));
    simulator.run_until(millis(240));
    EXPECT_EQ(simulator.counter(NodeId::upper(1 - lost), Counter::sites_covered), 3);
    EXPECT_EQ(simulator.counter(NodeId::upper(1 - lost), Counter::runs_in_doubt), 0);
    const Report report = simulator.check();
    EXPECT_TRUE(report.safe) << report.summary();
    EXPECT_EQ(report.stuck_users, 0);
  }
}

TEST(Offices, BothServeTheirOwnSitesWhileTheyAreCutFromEachOther) {
  const std::string cut = "{at_s: 0.03, do: partition, nodes: office-0, from: office-1}";
  // After that pause the first office has the other's sites, whose servers hear only the node that has lost
  // them.
  for (const bool is_paused : {false, true}) {
    Simulator simulator(
        network("servers: 8, offices: 2",
                cut + (is_paused ? ", {at_s: 0.1, do: pause, node: upper-1, for_s: 0.03}" : ""),
                {"pool.uppers=2", "duration_s=0.45"}));
    const auto blank = [&](Nanos at) {
      simulator.run_until(at);
      return simulator.counter(NodeId::upper(0), Counter::downlink_blank) +
             simulator.counter(NodeId::upper(1), Counter::downlink_blank);
    };
    const std::int64_t settled = blank(millis(350));
    EXPECT_EQ(blank(millis(440)), settled) << is_paused;
    EXPECT_EQ(simulator.counter(NodeId::upper(0), Counter::sites_held), is_paused ? 6 : 3);
    const Report report = simulator.check();
    EXPECT_TRUE(report.safe);
    EXPECT_EQ(report.stuck_users, 0);
  }
}

TEST(Offices, AnyServerOfAnOfficeThatReturnsIsFound) {
  std::string events;
  for (int server = 1; server < 20; server += 2)
    events += fmt::format("{{at_s: 0.01, do: kill, node: server-{}{}}}, ", server,
                          server >= 17 ? ", for_s: 0.02" : "");
  Simulator simulator(network("servers: 20, offices: 2", events, {"duration_s=0.2"}));
  EXPECT_EQ(pairs_in_one_office(simulator, millis(28)), 6);
  EXPECT_EQ(pairs_in_one_office(simulator, millis(195)), 0);
}

TEST(Offices, ContradictionsAreRefusedWithTheirCause) {
  for (const auto& [places, cause] : std::vector<std::pair<std::string, std::string>>{
           {"offices: 5", "4 servers cannot stand in 5 offices"},
           {"each_server: [{servers: 0-2, office: a}]", "server-3 needs an office"},
           {"each_server: [{servers: 0-4, office: a}]", "there is no server-4"},
           {"each_server: [{servers: 3-1, office: a}]", "servers"},
           {"each_server: [{servers: all, office: a}]", "a range such as 0-3"},
           {"each_server: [{office: a}]", "needs `servers`"},
           {"each_server: [{servers: 0, ofice: a}]", "office"},
           {"each_server: [{servers: 0, rack: 'a b'}]", "a name has"},
           {"offices: 2, each_server: [{servers: 0-3, office: a}]", "leave out pool.offices"},
           {"domains: 2, each_server: [{servers: 0, rack: a}]", "leave out pool.domains"},
           {"offices: 2, each_server: [{servers: 0-1, rack: a}]", "several offices"},
           {"each_server: [{servers: 0-1, host: h}, {servers: 1, rack: a}]", "not all in one rack"},
           {"each_server: [{servers: 0-3, host: h}]", "shares a host or a rack with every other"}}) {
    EXPECT_THAT([&places = places] { network("servers: 4, " + places, ""); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)))
        << places;
  }
  EXPECT_THAT([] { network("servers: 4, offices: 2", "{at_s: 0, do: kill, node: office-2}"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("declare no")));
}

}  // namespace
}  // namespace ranpool::rig::sim
