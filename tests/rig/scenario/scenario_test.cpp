#include "rig/scenario/scenario.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <numeric>

#include "base/error.h"
#include "protocol/fingerprint.h"
#include "rig/scenario/site_loads.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kEveryEvent = R"(events:
  - {at_s: 1, do: surge, sites: 100-129, uplink_load: 1.0, for_s: 1}
  - {at_s: 2, do: fade, sites: [0-2, 7], db: 3}
  - {at_s: 3, do: kill, node: busiest}
  - {at_s: 4, do: pause, node: server-3, for_s: 0.5}
  - {at_s: 5, do: partition, nodes: [server-1, server-2], from: [switch], one_way: true, for_s: 1}
  - {at_s: 6, do: impair, loss: 0.01, duplicate: 0.01, corrupt: 0.001, misroute: 0.001, jitter_us: 200, gbps: 50}
  - {at_s: 7, do: replay, age_s: 2.56, for_s: 1}
  - {at_s: 8, do: clock, node: server-2, offset_us: -700, for_s: 1}
  - {at_s: 9, do: drain, node: server-4, for_s: 0.5}
  - {at_s: 9, do: kill, node: site-4}
)";

std::string error_of(const std::string& yaml, const std::vector<std::string>& overrides = {}) {
  try {
    parse_scenario(yaml, overrides);
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Events, RebootsAndFullDisksReadBackAndRefuseWhatMakesNoSense) {
  const auto with = [](const std::string& event) {
    return parse_scenario("events: [{at_s: 1, " + event + "}]");
  };
  const Event old =
      parse_scenario(to_yaml(with("do: reboot, node: upper-1, state: old, age_s: 0.5"))).events.at(0);
  EXPECT_EQ(old.state, Event::State::kOld);
  EXPECT_EQ(old.age, millis(500));
  EXPECT_EQ(with("do: reboot, node: servers").events.at(39).end, kNever);

  const Scenario full = parse_scenario(to_yaml(with("do: full_disk, node: server-2, for_s: 1")));
  EXPECT_TRUE(disk_faults(full, NodeId::server(2)).is_full(millis(1000)));
  EXPECT_FALSE(disk_faults(full, NodeId::server(2)).is_full(millis(2000)));
  EXPECT_FALSE(disk_faults(full, NodeId::server(1)).is_full(millis(1000)));

  for (const char* bad : {"do: reboot, node: site-0, state: old", "do: reboot, node: site-0, age_s: 1",
                          "do: full_disk, node: site-0", "do: full_disk, node: busiest"}) {
    EXPECT_THROW(with(bad), InputError) << bad;
  }
}

TEST(Scenario, OnlyANewPoolGetsUpperNodesForItsTraffic) {
  const TempDir folder;
  const auto file = folder.path() / "scenario.yaml";
  std::ofstream(file)
      << "sites: 60\ncarrier: {tdd: DDDSU}\ntraffic: {uplink_load: 0.05, downlink_load: 0.24}\n";
  const auto uppers_with = [&](const std::vector<std::string>& overrides) {
    return load_users_scenario(file, overrides).settings.uppers;
  };
  EXPECT_EQ(uppers_with({}), 5);
  EXPECT_EQ(uppers_with({"pool.uppers=2"}), 2);
  EXPECT_EQ(
      uppers_with({"sites=2", "carriers_per_site=12", "carrier.dl_layers=4", "traffic.downlink_load=0.6"}),
      2);
  EXPECT_EQ(load_scenario(file).settings.uppers, 1);
  EXPECT_EQ(load_recorded_scenario(file).settings.uppers, 1);

  save_scenario(load_users_scenario(file, {}), file);
  EXPECT_EQ(load_scenario(file).settings.uppers, 5);
  std::ofstream(file) << "sites: 2400\npool: {servers: 400}\n";
  EXPECT_EQ(uppers_with({}), 40);
}

TEST(Scenario, AnEmptyFileIsKestrel) {
  const Scenario scenario = parse_scenario("# nothing\n");
  EXPECT_EQ(scenario.settings.carriers(), 960);
  EXPECT_EQ(scenario.settings.uppers, 4);
  EXPECT_EQ(scenario.settings.site_weights.size(), 240);
  EXPECT_EQ(to_yaml(scenario), to_yaml(Scenario{}));
}

TEST(Scenario, ServiceHasNoEndAndABoundedHistory) {
  const Scenario service = parse_scenario(to_yaml(parse_scenario("duration_s: forever")));
  EXPECT_EQ(service.duration, kNever);
  EXPECT_EQ(service.history_limit(), 32 << 20);
  EXPECT_EQ(parse_scenario("").history_limit(), 1 << 30);
  EXPECT_EQ(parse_scenario("history: {mb: 5}").history_limit(), 5 << 20);
  EXPECT_EQ(parse_scenario(to_yaml(parse_scenario("history: {mb: off}"))).history_limit(), 0);
}

TEST(Scenario, WhatNodesMustAgreeOnIsInTheFingerprintAndIsNamed) {
  const auto difference = [](const std::string& change) {
    const std::string yaml = "carrier: {tdd: DDDSU}\npool: {placement: even}";
    const std::string placed = change.starts_with("carrier") ? yaml : "";
    return protocol::explain_fingerprint(parse_scenario(placed).settings,
                                         protocol::fingerprint_of(parse_scenario(placed, {change}).settings));
  };
  EXPECT_EQ(difference("carrier.tdd=DDSUD"), "its carrier.tdd differs from ours");
  EXPECT_EQ(difference("fronthaul.site_gbps=10"), "its fronthaul.site_gbps is 10, and ours is 25");
  for (const char* change : {"seed=2", "pool.placement=even", "traffic.site_skew=1"})
    EXPECT_THAT(difference(change), HasSubstr("its placement of sites")) << change;
  for (const char* own : {"history.mb=off", "spool.mb=5", "duration_s=forever"})
    EXPECT_THAT(difference(own), HasSubstr("settings agree")) << own;
}

TEST(Scenario, AStrayTokenAfterTheEndIsAnError) {
  for (const char* yaml : {"{sites: 3},", "[1],", ",", "sites: 3\n---\n{seed: 1} ,\n", "'a',"}) {
    EXPECT_THAT(error_of(yaml), HasSubstr("not valid YAML")) << yaml;
  }
  EXPECT_THAT(error_of("", {"pool={servers: 4},"}), HasSubstr("not valid YAML"));
}

TEST(Scenario, ConvertsUnitsAndWords) {
  const Scenario s = parse_scenario(R"(
seed: 18446744073709551615
duration_s: 0.25
time_scale: auto
sites: 61
carrier: {tdd: dddsu}
pool: {held_mb: 2, sharing: no, placement: even, soft_state: none}
fronthaul: {distance_km: 10, compression: 9, buffer_kb: 64}
traffic: {snr_db: 12}
planted_bug: no_room_at_the_mark
)");
  EXPECT_EQ(s.seed, UINT64_MAX);
  EXPECT_EQ(s.duration, millis(250));
  EXPECT_FALSE(s.time_scale);
  EXPECT_EQ(s.settings.uppers, 2);
  EXPECT_EQ(s.settings.tdd_pattern, "DDDSU");
  EXPECT_EQ(s.settings.held_bytes, 2 << 20);
  EXPECT_FALSE(s.settings.share_between_servers);
  EXPECT_TRUE(s.settings.site_weights.empty());
  EXPECT_EQ(s.settings.soft_state, protocol::SoftState::kNone);
  EXPECT_EQ(s.settings.fibre_delay, micros(50));
  EXPECT_EQ(s.settings.fixed_width, 9);
  EXPECT_EQ(s.settings.switch_buffer_bytes, 65536);
  EXPECT_EQ(s.traffic.snr_high_db, 12);
  EXPECT_EQ(s.settings.planted_bug, protocol::PlantedBug::kNoRoomAtTheMark);
  EXPECT_EQ(to_yaml(parse_scenario(to_yaml(s))), to_yaml(s));
}

TEST(Scenario, ReadsEveryEventAndWritesItBack) {
  const Scenario first = parse_scenario(kEveryEvent);
  const std::vector<Event> events = parse_scenario(to_yaml(first)).events;
  ASSERT_EQ(events.size(), 10);
  EXPECT_EQ(events[0].sites.size(), 30);
  EXPECT_EQ(events[0].end, millis(2000));
  EXPECT_FALSE(events[0].downlink_load);
  EXPECT_THAT(events[1].sites, ElementsAre(0, 1, 2, 7));
  EXPECT_EQ(events[1].end, first.duration);
  EXPECT_FALSE(events[2].node);
  EXPECT_EQ(events[2].end, kNever);
  EXPECT_EQ(events[3].node, NodeId::server(3));
  EXPECT_THAT(events[4].from, ElementsAre(NodeId::the_switch()));
  EXPECT_TRUE(events[4].one_way);
  EXPECT_EQ(events[5].jitter, micros(200));
  EXPECT_EQ(events[6].age, millis(2560));
  EXPECT_EQ(events[7].offset, micros(-700));
  EXPECT_EQ(events[8].action, Event::Action::kDrain);
  EXPECT_EQ(events[9].end, first.duration);
}

TEST(Scenario, OverridesKeysSectionsAndEvents) {
  const Scenario s = parse_scenario(
      std::string("pool: {servers: 9, cores_per_server: 2}\n") + kEveryEvent,
      {"pool={servers: 7}", "traffic.snr_db=[1, 2]", "events.0.at_s=0.5", "events[3].node=site-1",
       "events.0.for_s=", "events.10={at_s: 0, do: kill, node: switch}"});
  EXPECT_EQ(s.settings.servers, 7);
  EXPECT_EQ(s.settings.cores_per_server, 2);
  EXPECT_EQ(s.traffic.snr_low_db, 1);
  EXPECT_EQ(s.events.at(0).start, millis(500));
  EXPECT_EQ(s.events.at(0).end, s.duration);
  EXPECT_EQ(s.events.at(3).node, NodeId::site(1));
  EXPECT_EQ(s.events.at(10).node, NodeId::the_switch());
  EXPECT_TRUE(parse_scenario(kEveryEvent, {"events=[]"}).events.empty());
}

TEST(Scenario, ShorteningARunLeavesLaterEventsOut) {
  EXPECT_EQ(parse_scenario(kEveryEvent, {"duration_s=8.5"}).events.size(), 8);
}

TEST(Scenario, ReadsAWindowsFileLikeACleanOne) {
  EXPECT_EQ(to_yaml(parse_scenario("\xEF\xBB\xBFSites: 6\r\nPool:\r\n  policy: FIFO \r\n\r\n")),
            to_yaml(parse_scenario("sites: 6\npool: {policy: fifo}")));
  EXPECT_EQ(parse_scenario("# old line ends\rsites: 6\r").settings.sites, 6);
}

TEST(Scenario, ErrorsNameThePlaceAndTheCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"seed: 1\nsietes: 6", "scenario:2", "did you mean sites?"},
      {"pool:\n  server: 6", "scenario:2", "did you mean pool.servers?"},
      {"servers: 6", "scenario:1", "did you mean pool.servers?"},
      {"duration: 6", "scenario:1", "did you mean duration_s?"},
      {"pool: {colour: red}", "scenario:1", "expected one of: servers, cores_per_server"},
      {"colour.of: red", "scenario:1", "expected one of: seed"},
      {"sites: 6\nsites: 7", "scenario:2", "given twice"},
      {"pool: {}\npool: {}", "scenario:2", "given twice"},
      {"sites:\nseed: 2", "scenario:1", "no value"},
      {"sites:6", "scenario:1", "space after each colon"},
      {"sites: 2.5", "sites", "whole number"},
      {"sites: 1e12", "sites", "outside 1 to 10000"},
      {"sites: 10000\ncarrier: {users: 4096}", "scenario:2", "limit"},
      {"traffic:\n\n  uplink_load: .nan", "scenario:3", "not a finite number"},
      {"time_scale: fast", "time_scale", "or write auto"},
      {"duration_s: nan", "duration_s", "not a finite number"},
      {"duration_s: 0,5", "duration_s", "decimal point"},
      {"traffic: {snr_db: [9, 3]}", "snr_db", "lowest comes first"},
      {"pool: {servers: 1}", "pool.servers", "at least 2 servers"},
      {"pool: {policy: poled}", "pool.policy", "did you mean pooled?"},
      {"pool: {policy: dedicated, cores_per_server: 5}", "pool.policy", "6 sites and 5 cores"},
      {"harq: {deadline_us: 800}", "harq.deadline_us", "it must be 890 us or more"},
      {"harq: {deadline_us: 140}", "harq.deadline_us", "shorter than the fibre allows"},
      {"fronthaul: {distance_km: 300}", "fronthaul.distance_km", "shorter than the fibre allows"},
      {"harq: {plan_lead_slots: 0}\nfronthaul: {gbps: 25}", "harq.plan_lead_slots", "must be 1 or more"},
      {"downlink: {lead_slots: 1}\nfronthaul: {gbps: 25}", "downlink.lead_slots", "must be 2 or more"},
      {"downlink: {lead_slots: 4, advance_us: 1900}", "downlink.lead_slots", "need 2125 us"},
      {"decoder: {kind: tunable}\nfronthaul: {compression: 4}", "fronthaul.compression", "5 bits or more"},
      {"sites: 300\nfronthaul: {gbps: 2.4}", "fronthaul.gbps", "must be 2.8 or more"},
      {"carrier: {tdd: DDXU}", "carrier.tdd", "letters D, S and U"},
      {"carrier: {tdd: DDDSU}\ntraffic: {uplink_load: 0.3}", "scenario:2", "only 0.2 of the slots"},
      {"traffic: {trace: absent.csv}", "traffic.trace", "no file"},
      {"sites: [1", "scenario:1", "not valid YAML"},
      {"sites: 6\n---\nsites: 7", "scenario:3", "second YAML document"},
      {"events:\n- {at_s: 1, do: kill, node: server-40}", "scenario:2", "the last is server-39"},
      {"events:\n- {at_s: 1, do: fade, db: 1, sites: 0-240}", "scenario:2", "no site 240"},
      {"events:\n- {at_s: 1, do: fade, db: 1, sites: -3}", "scenario:2", "expected a site"},
      {"events:\n- {at_s: 1, do: kill}", "scenario:2", "needs node"},
      {"events:\n- {at_s: 1, do: kil}", "scenario:2", "did you mean kill?"},
      {"events:\n- {at_s: 1, do: kill, node: busiest, for: 1}", "scenario:2", "did you mean for_s?"},
      {"events:\n- {at_s: 1, do: drain, node: site-1}", "scenario:2", "only a server"},
      {"events:\n- {at_s: 11, do: kill, node: busiest}", "scenario:2", "after the traffic ends"},
  };
  for (const auto& [yaml, place, cause] : cases) {
    EXPECT_THAT(error_of(yaml), AllOf(HasSubstr(place), HasSubstr(cause))) << yaml;
  }
  EXPECT_THAT(error_of("", {"sites"}), HasSubstr("key.path=value"));
  EXPECT_THAT(error_of("", {"pool.srvers=3"}), AllOf(HasSubstr("--set"), HasSubstr("pool.servers?")));
  EXPECT_THAT(error_of("", {"events.2.at_s=3"}), HasSubstr("no event 2"));
  EXPECT_THROW(load_scenario("/"), InputError);
}

TEST(Scenario, ARemovedOptionIsNamedButASavedFolderStillOpens) {
  for (const char* option : {"tasks: block", "network_core: true", "sample_copy: resent", "hedge: always",
                             "soft_state: soft_bits"}) {
    EXPECT_THAT(error_of(std::string("pool: {") + option + "}"), HasSubstr("has been removed")) << option;
  }
  const std::string saved =
      "pool: {tasks: block, network_core: true, sample_copy: resent, hedge: always, soft_state: soft_bits}";
  EXPECT_EQ(to_yaml(parse_scenario(saved)), to_yaml(Scenario{}));
  EXPECT_THAT(error_of(saved, {"pool.hedge=always"}), HasSubstr("has been removed"));
  EXPECT_EQ(error_of("pool: {hedge: silence}"), "accepted");
}

TEST(Scenario, AServersNameStandsForTheSitesThatItOwns) {
  const std::string pool = "sites: 7\npool: {servers: 3, placement: even}\n";
  EXPECT_THAT(parse_scenario(pool + "events: [{at_s: 0, do: fade, db: 1, sites: server-0}]").events[0].sites,
              testing::AllOf(testing::SizeIs(3), testing::Contains(0)));
  EXPECT_THAT(error_of(pool + "events: [{at_s: 0, do: fade, db: 1, sites: server-3}]"),
              HasSubstr("no server-3"));
}

TEST(SiteLoads, KeepTheMeanAndShareOutTheExcess) {
  const Scenario skewed = parse_scenario("traffic: {site_skew: 2, uplink_load: 0.1}");
  const std::vector<double> loads = site_loads(skewed, Direction::kUplink);
  EXPECT_NEAR(std::accumulate(loads.begin(), loads.end(), 0.0), 24, 1e-9);
  EXPECT_EQ(std::ranges::max(loads), 0.5);
  EXPECT_NE(loads, site_loads(parse_scenario(to_yaml(skewed), {"seed=2"}), Direction::kUplink));
  EXPECT_THAT(site_loads(parse_scenario("traffic: {uplink_load: 0.9}"), Direction::kUplink),
              testing::Each(testing::DoubleNear(0.9, 1e-9)));
}

TEST(UsersScenario, TellsOfWhatMayBeAMistake) {
  const TempDir folder;
  const auto told = [&](const std::string& yaml) {
    testing::internal::CaptureStderr();
    load_users_scenario(folder.write("told.yaml", yaml), {});
    return testing::internal::GetCapturedStderr();
  };
  for (const char* empty : {"", "# a comment\n", "{}", "pool:\n"})
    EXPECT_THAT(told(empty), HasSubstr("sets no key, so this is the default network")) << empty;
  EXPECT_THAT(told("carrier: {tdd: DDDDDDSUU}"), HasSubstr("a period of 9 slots"));
  for (const char* pattern : {"none", "DDSU", "DDDSUDDSUU", "DDDSUDDDSUDDDSU"})
    EXPECT_EQ(told(fmt::format("carrier: {{tdd: {}}}", pattern)), "") << pattern;
  folder.write("load.csv", "slot,site,carrier,user,prbs,mcs\n0,0,0,0,4,9\n1,0,0,0,4,28\n");
  EXPECT_THAT(told("traffic: {trace: load.csv}"), HasSubstr("Left out 1 retransmissions"));
}

}  // namespace
}  // namespace ranpool::rig
