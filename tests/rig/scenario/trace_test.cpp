#include "rig/scenario/trace.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "base/random.h"
#include "nr/coding/mcs.h"
#include "rig/scenario/scenario.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using testing::HasSubstr;

constexpr const char* kHeader = "slot,site,carrier,user,prbs,mcs\n";

std::vector<TraceRow> rows_of(const Scenario& scenario) {
  std::vector<TraceRow> rows;
  for (int site = 0; site < scenario.settings.sites; ++site) {
    for (TraceCursor cursor = scenario.traffic.trace_rows->rows(site); cursor.peek() != nullptr;
         cursor.pop()) {
      rows.push_back(*cursor.peek());
    }
  }
  return rows;
}

class TraceFile : public testing::Test {
 protected:
  Scenario load(const std::string& csv, const std::string& keys = "") const {
    folder.write("load.csv", csv);
    return load_scenario(folder.write("in.yaml", "sites: 3\ntraffic: {trace: load.csv}\n" + keys));
  }
  std::string error_of(const std::string& csv, const std::string& keys = "") const {
    try {
      load(csv, keys);
    } catch (const InputError& error) {
      return error.what();
    }
    return "accepted";
  }

  TempDir folder;
};

TEST_F(TraceFile, ReadsTheSameHoweverItWasSaved) {
  const std::vector<TraceRow> expected = {
      {.slot = 7, .site = 0, .user = 5, .prbs = 20, .carrier = 1, .mcs = 9},
      {.slot = 3, .site = 2, .user = 63, .prbs = 273, .carrier = 3, .mcs = 27}};
  for (const char* csv : {
           "slot,site,carrier,user,prbs,mcs\n3,2,3,63,273,27\n7,0,1,5,20,9",
           "\xEF\xBB\xBFSlot,Site,Carrier,User,PRBs,MCS\r\n3,2,3,63,273,27\r\n,,,,,\r\n7,0,1,5,20,9\r\n\r\n",
           "Busy \"hour;;;\r\rslot;site;carrier;user;prbs;mcs\r3,0;2;3;63;273,00;27\r7;0;1;5;20;9;\r",
           "mcs\tnote\tslot\tsite\tcarrier\tuser\tprbs\n27\t\t3.0\t2\t3\t63\t273\n9\ta, b\t7\t0\t1\t5\t20\n",
           "\"slot\", \"site\",carrier,user,prbs,mcs,note\n\"3\", 2 "
           ",3,63,273,27,\"a,\n\"\"b\"\"\"\n7,0,1,5,20,9,\n",
           "# slot site carrier user prbs mcs\n  3  2 3 63 273 27\n# a \"remark\n7 0 1 5 20 9 \n",
           "slot,site,carrier,user,prbs,mcs\n7,0,1,5,20,9\nslot,site,carrier,user,prbs,mcs\n3,2,3,63,273,"
           "27\n",
           "slot,site,carrier,user,prbs,mcs\n(slots),-,-,RNTI,PRBs,index\n3,2,3,63,273,27\n7,0,1,5,20,9",
       }) {
    EXPECT_EQ(rows_of(load(csv, "trace_ignore: [note]")), expected) << csv;
  }
}

TEST_F(TraceFile, TakesASchedulersRntisAndLeavesOutItsRetransmissions) {
  const std::vector<TraceRow> expected = {{.slot = 1, .user = 0, .prbs = 4, .mcs = 9},
                                          {.slot = 1, .user = 1, .prbs = 5, .mcs = 27},
                                          {.slot = 9, .user = 0, .prbs = 6, .mcs = 0},
                                          {.slot = 9, .user = 0, .prbs = 7, .carrier = 1, .mcs = 3}};
  for (const auto& [name, a, b] :
       {std::tuple{"user", "17921", "17930"}, {"user", "0x4601", "0X460a"}, {"RNTI", "4601", "460a"}}) {
    const std::string csv = fmt::format(
        "slot,site,carrier,{0},prbs,mcs\n1,0,0,{1},4,9\n1,0,0,{2},5,27\n5,0,0,{1},4,28\n6,0,0,{2},5,31\n"
        "9,0,0,{1},6,0\n9,0,1,{2},7,3\n",
        name, a, b);
    EXPECT_EQ(rows_of(load(csv)), expected) << csv;
  }
  EXPECT_THAT(error_of(std::string(kHeader) + "1,0,0,0,4,32"), HasSubstr("mcs is 32"));
}

TEST_F(TraceFile, HasEachColumnReadMappedOrIgnoredByName) {
  const std::string csv = "slot,site,carrier,C-RNTI,nof_prb,mcs,ndi,Rank\n1,0,0,460a,4,9,0,1\n";
  const std::string message = error_of(csv);
  EXPECT_THAT(message, HasSubstr("needs exactly one of: user, prbs"));
  EXPECT_THAT(message, HasSubstr(R"(trace_ignore: ["C-RNTI", "nof_prb", "ndi", "Rank"])"));
  const std::string mapped = "trace_columns: {user: c-rnti, prbs: nof_prb, layers: rank}\n";
  const std::string of_ndi = error_of(csv, mapped);
  EXPECT_THAT(of_ndi, HasSubstr("nothing says what to do with 'ndi'"));

  const Scenario scenario = load(csv, of_ndi.substr(of_ndi.find("\ntrace_columns:")));
  EXPECT_EQ(rows_of(scenario), (std::vector<TraceRow>{{.slot = 1, .prbs = 4, .mcs = 9}}));
  const std::string reading =
      "Read: slot, site, carrier, 'C-RNTI' as user, 'nof_prb' as prbs, mcs, 'Rank' as layers. Ignored: "
      "'ndi'.";
  EXPECT_EQ(trace_reading(parse_scenario(to_yaml(scenario))), reading);
  save_scenario(scenario, folder.path() / "saved.yaml");
  EXPECT_EQ(trace_reading(load_scenario(folder.path() / "saved.yaml")), reading);

  const std::string unnamed = ",slot,site,carrier,user,prbs,mcs\n0,1,0,0,0,4,9\n";
  EXPECT_THAT(error_of(unnamed), HasSubstr("column 1 has '0' under no heading"));
  EXPECT_EQ(error_of(unnamed, R"(trace_ignore: [""])"), "accepted");
  EXPECT_THAT(error_of("slot,site,carrier,user,rnti,prbs,mcs\n"), HasSubstr("what to do with 'rnti'"));
  EXPECT_THAT(error_of("slot,site,carrier,user,prbs,mcs,layers,layers\n"), HasSubstr("'layers', 'layers'"));
  EXPECT_THAT(error_of(kHeader, "trace_columns: {layers: rank}"), HasSubstr("exactly one of: layers"));
}

TEST_F(TraceFile, PlaysOnlyNewUplinkBlocksOfOneLayer) {
  const std::string header = "slot,site,carrier,user,prbs,mcs,MCS Table,Direction,new-data,layers\n";
  const Scenario scenario = load(header +
                                 "1,0,0,0,4,28,64QAM,UL,TRUE,1\n2,0,0,0,4,27,2.0,pusch,1,1\n"
                                 "3,0,0,0,4,9,qam256,UL,0,1\n4,0,0,0,4,29,qam64,UL,no,1\n"
                                 "5,0,0,0,4,9,qam1024,DL,1,4\n6,0,0,0,4,0,qam64LowSE,UL,1,1\n");
  EXPECT_EQ(rows_of(scenario), (std::vector<TraceRow>{{.slot = 1, .prbs = 4, .mcs = 21},
                                                      {.slot = 2, .prbs = 4, .mcs = 27},
                                                      {.slot = 6, .prbs = 4, .mcs = 0}}));
  for (const char* words : {"1 downlink rows", "2 retransmissions", "1 rows of a 64QAM", "1 rows are below"})
    EXPECT_THAT(trace_reading(scenario), HasSubstr(words));
  for (const auto& [row, cause] : {std::pair{"9,qam64,UL,1,2", ":2: layers is 2"},
                                   {"9,qam64,UL,1,", "has no layers"},
                                   {"9,qam1024,UL,1,1", "mcs_table is 'qam1024'"},
                                   {"9,,UL,1,1", "has no mcs_table"},
                                   {"9,qam64,1,1,1", "direction is '1'"},
                                   {"9,qam64,UL,2,1", "new_data is '2'"},
                                   {"28,qam256,UL,1,1", "only for retransmissions"},
                                   {"9,qam64,DL,1,1", "no rows to play"},
                                   {"9,qam64,ul uplink,1,1", "direction is"}})
    EXPECT_THAT(error_of(header + "1,0,0,0,4," + row), HasSubstr(cause));
  EXPECT_THAT(error_of(std::string(kHeader) + "ms,,,,,\n1,0,0,0,4,9"), HasSubstr("slot is 'ms'"));
}

TEST_F(TraceFile, KeepsTheBitsOfEachMcsOfThe64QamTablesInTheMean) {
  constexpr int kRows = 2000;
  // Spectral efficiencies, as TS 38.214 tables 5.1.3.1-1 and -3 print them.
  for (const auto& [table, index, efficiency] : {std::tuple{1, 1, 0.3066},
                                                 {1, 9, 1.3262},
                                                 {1, 17, 2.5664},
                                                 {1, 27, 5.3320},
                                                 {3, 13, 1.0273},
                                                 {3, 28, 4.5234}}) {
    std::string csv = "slot,site,carrier,user,prbs,mcs,mcs_table\n";
    for (int slot = 0; slot < kRows; ++slot) csv += fmt::format("{},0,0,0,4,{},{}\n", slot, index, table);
    double bits = 0;
    for (const TraceRow& row : rows_of(load(csv)))
      bits += nr::kMcsTable[row.mcs].qm * nr::kMcsTable[row.mcs].rate;
    EXPECT_NEAR(bits / 1024 / kRows / efficiency, 1, 0.015) << table << " " << index;
  }
}

TEST_F(TraceFile, ANewRntiTakesThePlaceThatHasBeenIdleLongest) {
  std::string passing = kHeader;
  std::string at_once = kHeader;
  for (int i = 0; i < 200; ++i) {
    passing += fmt::format("{0},0,0,{1},4,9\n{0},0,0,5,4,9\n", i, 20'000 + i);
    at_once += fmt::format("0,0,0,{},1,9\n", 20'000 + i);
  }
  const std::vector<TraceRow> rows = rows_of(load(passing));
  EXPECT_EQ(std::ranges::count(rows, 5, &TraceRow::user), 200);
  EXPECT_EQ(std::ranges::max(rows, {}, &TraceRow::user).user, 63);
  EXPECT_THAT(error_of(at_once), HasSubstr(":66: more users send"));
}

TEST_F(TraceFile, ErrorsNameTheLineAndTheCause) {
  const std::string good = std::string(kHeader) + "0,0,0,0,4,9\n";
  EXPECT_THAT(error_of(good + "1,3,0,0,4,9"),
              HasSubstr("load.csv:3: site is 3, but this scenario allows 0 to 2"));
  EXPECT_THAT(error_of(good + "1,0,0,0,0,9"), HasSubstr(":3: prbs is 0"));
  EXPECT_THAT(error_of(good + "-1,0,0,0,4,9"), HasSubstr(":3: slot is -1"));
  EXPECT_THAT(error_of(good + "1,0,0,0,4.5,9"), HasSubstr("not a whole number"));
  EXPECT_THAT(error_of(good + "1,0,0,0,NaN,9"), HasSubstr("not a whole number"));
  EXPECT_THAT(error_of(good + "1,0,0,0,4"), HasSubstr("has no mcs"));
  EXPECT_THAT(error_of(good + "1,000,0,0,0,4,9"), HasSubstr("7 values, but the header has 6"));
  EXPECT_THAT(error_of(good + "2.000,0,0,0,4,9"), HasSubstr("thousands separator"));
  EXPECT_THAT(error_of(good + "\"1,0,0,0,4,9"), HasSubstr("inside a quoted value"));
  EXPECT_THAT(error_of("slot,site,carrier,user,prb,mcs\n"),
              HasSubstr(":1: the header needs exactly one of: prbs"));
  EXPECT_THAT(error_of(good + "#N/A,0,0,0,4,9"), HasSubstr("slot is '#N/A'"));
  EXPECT_THAT(error_of(kHeader), HasSubstr("no rows"));
  EXPECT_THAT(error_of(""), HasSubstr("found no header"));
  EXPECT_THAT(error_of(std::string("\xFF\xFEs\0l\0", 6)), HasSubstr("not UTF-8"));
  EXPECT_THAT(error_of(std::string(kHeader) + "20000,0,0,0,4,9"), HasSubstr("after the traffic ends"));
}

TEST_F(TraceFile, SortsMoreRowsThanItHoldsAndKeepsTheOrderOfEqualOnes) {
  Random random(5);
  std::string csv = kHeader;
  std::vector<TraceRow> expected(300'000);
  for (TraceRow& row : expected) {
    row = {static_cast<std::uint32_t>(random() % 999), static_cast<std::uint16_t>(random() % 3),
           static_cast<std::uint16_t>(random() % 64), 4};
    csv += fmt::format("{},{},0,{},4,0\n", row.slot, row.site, row.user);
  }
  std::ranges::stable_sort(expected, {}, [](const TraceRow& row) { return row.site * 1000 + row.slot; });
  EXPECT_TRUE(rows_of(load(csv)) == expected);
}

TEST_F(TraceFile, ASavedScenarioNeedsNoCsvAndKeepsItsPlacement) {
  const Scenario first = load(std::string(kHeader) + "0,1,0,0,273,9\n1,2,0,0,2,9\n");
  EXPECT_GT(first.settings.site_weights[1], 2 * first.settings.site_weights[2]);
  const std::filesystem::path saved = folder.path() / "scenario.yaml";
  save_scenario(first, saved);
  std::filesystem::remove(folder.path() / "load.csv");
  save_scenario(load_scenario(saved), saved);

  const Scenario again = load_scenario(saved);
  EXPECT_EQ(rows_of(again), rows_of(first));
  EXPECT_EQ(again.settings.site_weights, first.settings.site_weights);
  EXPECT_THROW(load_scenario(saved, {"carrier.prbs=100"}), InputError);
}

}  // namespace
}  // namespace ranpool::rig
