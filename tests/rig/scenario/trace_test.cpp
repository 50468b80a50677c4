#include "rig/scenario/trace.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "base/random.h"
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
  Scenario load(const std::string& csv) const {
    folder.write("load.csv", csv);
    return load_scenario(folder.write("in.yaml", "sites: 3\ntraffic: {trace: load.csv}"));
  }
  std::string error_of(const std::string& csv) const {
    try {
      load(csv);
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
       }) {
    EXPECT_EQ(rows_of(load(csv)), expected) << csv;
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
  EXPECT_THAT(error_of("slot,site,carrier,user,prb,mcs\n"), HasSubstr("line 1 needs exactly one of: prbs"));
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
