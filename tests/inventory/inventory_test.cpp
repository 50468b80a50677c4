#include <gmock/gmock.h>

#include "base/error.h"
#include "rig/sim/simulator.h"
#include "rig/sizing/trial.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kNetwork =
    "site,bandwidth_mhz,fibre_km,ul_prb_util,dl_prb_util\n"
    "007,100,1,20%,40%\n"
    "Far,20,40,30%,10%\n"
    "007,40,,10%,0\n";

class Cells : public testing::Test {
 protected:
  Scenario load(const std::string& csv, const std::vector<std::string>& overrides = {}) const {
    folder.write("cells.csv", csv);
    return load_scenario(
        folder.write("in.yaml",
                     "{cells: cells.csv, sites: 9, duration_s: 1, simulation: {phy: modelled},"
                     " pool: {servers: 3, cores_per_server: 2}}"),
        overrides);
  }
  std::string error_of(const std::string& csv, const std::vector<std::string>& overrides = {}) const {
    try {
      load(csv, overrides);
    } catch (const InputError& error) {
      return error.what();
    }
    return "accepted";
  }

  TempDir folder;
};

TEST_F(Cells, GiveEachSiteItsOwnCarriersAndFibreAndReadBackTheSame) {
  const Scenario scenario = load(kNetwork);
  const protocol::Settings& settings = scenario.settings;
  EXPECT_EQ(settings.sites, 2);
  EXPECT_EQ(settings.real_carriers(), 3);
  EXPECT_THAT(settings.carrier_prbs, ElementsAre(273, 106, 51, 0));
  EXPECT_THAT(settings.site_fibre, ElementsAre(micros(5), micros(200)));
  EXPECT_EQ(scenario.site_name(0), "007");
  EXPECT_EQ(to_yaml(parse_scenario(to_yaml(scenario))), to_yaml(scenario));
}

TEST_F(Cells, ReadTheSameHoweverTheyWereSaved) {
  const std::string expected =
      "site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util\n"
      "\"Gen\xC3\xA8ve, \"\"A\"\"\",273,1,2.5,0.125,0.06\n"
      "\"Gen\xC3\xA8ve, \"\"A\"\"\",51,1,2.5,0.5,0.06\n";
  std::string wide = "\xFF\xFE";
  for (const char c :
       std::string("site\tprbs\tfibre_km\tul_prb_util\nGen\xE8ve, \"A\"\t273\t2.5\t.125\n\t51\t\t.5"))
    wide += {c, '\0'};
  for (const std::string& csv : {
           expected,
           wide,
           std::string("Site list\r\n\r\nNote;Site;Bandwidth (MHz);Fibre km;UL PRB util (%);SCS\r\n"
                       "x;Gen\xE8ve, \"A\";100 MHz;2,5;12,5;30\r\n;;20;;50 %;30 kHz\r\n;;;;;\r\n"),
       }) {
    EXPECT_EQ(load(csv).inventory.csv(), expected) << csv;
  }
}

TEST_F(Cells, ARowThatCannotBeServedIsRefusedByLineAndCause) {
  const auto with = [&](const std::string& row) {
    return error_of("site,bandwidth_mhz,prbs,antennas,fibre_km,ul_prb_util,scs_khz\nA,100\n" + row);
  };
  EXPECT_THAT(with("B,20,,,,,15"),
              HasSubstr("cells.csv:3: scs_khz is '15', but the pool serves only 30 kHz"));
  EXPECT_THAT(with("B,20,106"), HasSubstr("no 15 kHz carrier"));
  EXPECT_THAT(with("B,400"), HasSubstr(":3: bandwidth_mhz is '400'"));
  EXPECT_THAT(with("B,,274"), HasSubstr(":3: prbs is '274'"));
  EXPECT_THAT(with("B,,,64"), HasSubstr(":3: antennas is '64'"));
  EXPECT_THAT(with("B,,,,250"), HasSubstr(":3: fibre_km is '250', and the deadline"));
  EXPECT_THAT(with("B,,,,,35"), HasSubstr("percentage with its sign"));
  EXPECT_THAT(with("B,,,,,#N/A"), HasSubstr("not a number"));
  EXPECT_THAT(with("Source: the OSS,,"), HasSubstr("if it is a note"));
  EXPECT_EQ(load("site,prbs\nOld Mill,51\nOld\xC2\xA0 Mill\xC2\xA0,51\n").settings.sites, 1);
  std::string thirteen;
  for (int i = 0; i < 12; ++i) thirteen += "A,20\n";
  EXPECT_THAT(with(thirteen), HasSubstr(":14: a radio unit has at most 12 carriers"));
  EXPECT_THAT(error_of("name,prbs\nA,51\n"), HasSubstr("needs exactly one of: site"));
  EXPECT_THAT(error_of(kNetwork, {"sites=5"}), HasSubstr("cells decides this"));
  folder.write("trace.csv", "slot,site,carrier,user,prbs,mcs\n0,1,0,0,52,9\n");
  EXPECT_THAT(error_of(kNetwork, {"traffic.trace=trace.csv"}), HasSubstr("that carrier has 51"));
}

constexpr std::string_view kHeader = "site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util\n";

TEST_F(Cells, AHeadingIsReadAsItIsMeant) {
  for (const char* csv : {
           "Site Name,Cell Name,Bandwidth (MHz),UL PRB Utilization Rate(%),DL PRB Utilization Rate(%),"
           "Fiber length (m),Rx antennas,Antenna height\nA,A-1,20,45,70,2500,2,30\n",
           "gNB,Bandwidth [kHz],Uplink PRB usage,PRB Util DL pct,fibre_km,Antenna count,Band\n"
           "A,20000,0.45,70,2.5,2,n78\n",
           "siteName,nPrb,ulPrbUtil,dlPrbUtil,fibreKm,antennas\nA,51,45%,0.7,2.5,2\n",
       }) {
    EXPECT_EQ(load(csv).inventory.csv(), std::string(kHeader) + "\"A\",51,2,2.5,0.45,0.7\n") << csv;
  }
  EXPECT_EQ(load("Site,Area,BW\nA,urban,20\n").inventory.reading,
            "Read: 'Site' as site, 'BW' as bandwidth_mhz. From the scenario: antennas, fibre_km, "
            "ul_prb_util, dl_prb_util. Ignored: 'Area'.");
}

TEST_F(Cells, AHeadingThatMayBeMeantForAMissingColumnIsRefusedByName) {
  for (const std::string heading :
       {"Bandwith", "bSChannelBwUL", "UL PRB used", "RRU.PrbTotUl", "DL load", "Utilisation", "Distance",
        "Fibre (miles)", "antenas", "MIMO", "Numerology"}) {
    EXPECT_THAT(error_of("site," + heading + "\nA,1\n"),
                HasSubstr(":1: the heading '" + heading + "' may be"));
  }
  EXPECT_THAT(error_of("site,UL PRB util mean,UL PRB usage\nA,1,1\n"),
              HasSubstr("both 'UL PRB util mean' and"));
  EXPECT_THAT(error_of("site,fibre_m\nA,2.500\n"), HasSubstr("ambiguous"));
  EXPECT_EQ(error_of("site,prbs,Distance,fibre_km\nA,51,3,\n"), "accepted");
}

TEST_F(Cells, TotalsAreNoSitesAndNoSiteIsDroppedOrMerged) {
  const auto sites_of = [&](const std::string& csv) {
    std::vector<std::string> sites;
    for (const Inventory::Site& site : load(csv).inventory.sites)
      sites.push_back(site.name + ":" + std::to_string(site.carriers.size()));
    return sites;
  };
  EXPECT_THAT(sites_of("Date,Site,prbs\n1 May,A,51\nTotal 1 Records\n"), ElementsAre("A:1"));
  EXPECT_THAT(sites_of("site,prbs\nA,51\nA Total,51\nTotal Garage,51\nGrand Total,102\n"),
              ElementsAre("A:1", "Total Garage:1"));
  EXPECT_THAT(sites_of("site,prbs\n#12,51\n#mill,51\n#note\n# Old,51\n"), ElementsAre("#12:1", "#mill:1"));
  EXPECT_THAT(sites_of("Site ID,Site Name,prbs\n1,Church,51\n2,Church,51\n,,51\n3,Mill,51\n"),
              ElementsAre("Church (1):1", "Church (2):2", "Mill:1"));
  EXPECT_THAT(error_of("site,prbs\nA,51\nA,51\n,102\n"), HasSubstr(":4: the row has no site"));
  EXPECT_THAT(error_of("hour,site,cell,prbs\n8,A,A1,51\n9,A,A1,51\n"), HasSubstr("as in line 2"));
}

TEST_F(Cells, UtilisationIsOfItsOwnDirectionsPrbsAndIsPlayedSiteBySite) {
  const Report report = sim::Simulator(load(kNetwork, {"carrier.tdd=DDDSU", "duration_s=4"})).check();
  EXPECT_TRUE(report.held) << report.json["not_held_because"];
  EXPECT_EQ(report.json["carriers"], 3);
  const auto& sites = report.json["sites"];
  EXPECT_EQ(sites[0]["name"], "007");
  EXPECT_EQ(sites[1]["carriers"], 1);
  // One slot in five is uplink.
  EXPECT_NEAR(5 * sites[0]["offered_load"].get<double>(), (273 * 0.2 + 106 * 0.1) / 379, 0.04);
  EXPECT_NEAR(5 * sites[1]["offered_load"].get<double>(), 0.3, 0.05);
}

TEST_F(Cells, NoCarrierGetsMorePrbsThanItHasAndOnlyTheFarSiteWaitsForItsFibre) {
  const std::string surge = "events=[{at_s: 0, do: surge, uplink_load: 1, downlink_load: 1}]";
  const TempDir out;
  sim::Simulator simulator(load(kNetwork, {"duration_s=0.1", "pool.cores_per_server=8", surge}), out.path());
  const protocol::Settings& settings = simulator.scenario().settings;
  EXPECT_TRUE(simulator.check().safe);
  std::vector<int> widest(4);
  std::vector<Nanos> quickest(2, kNever);
  for (const history::Stream& stream : history::open_streams(out.path())) {
    stream.for_each([&]<typename Event>(const Event& event, Bytes) {
      if constexpr (std::is_same_v<Event, history::Submit>) {
        int& most = widest[settings.carrier_of(event.user)];
        most = std::max(most, event.first_prb + event.prbs);
      } else if constexpr (std::is_same_v<Event, history::StoredAttempt>) {
        EXPECT_LE(event.prbs, settings.prbs_of(settings.carrier_of(event.user)));
        Nanos& least = quickest[stream.node().index()];
        if (event.end == history::End::kAcked) least = std::min(least, event.t - event.samples_sent);
      }
    });
  }
  EXPECT_EQ(widest, settings.carrier_prbs);
  EXPECT_LT(quickest[0], micros(200));
  EXPECT_GE(quickest[1], micros(400));
}

TEST_F(Cells, ASitesOwnBoxIsSizedForItsOwnCarriers) {
  const Scenario alone = sizing::site_alone(load(kNetwork), 1, 2, 0);
  EXPECT_THAT(alone.settings.carrier_prbs, ElementsAre(51));
  EXPECT_DOUBLE_EQ(alone.traffic.uplink_load, 0.3);
}

}  // namespace
}  // namespace ranpool::rig
