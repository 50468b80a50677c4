#include "ocudu/needs.h"

#include <gmock/gmock.h>

#include "api/du/layout.h"
#include "config/deployment.h"
#include "support/temp_dir.h"

namespace ranpool::connector {
namespace {

using testing::HasSubstr;

const GnbCell kWide{273, 30, 4, 1, 4, "DDDSU", 10, 2};

std::vector<du::Cell> pool_printed_for(const Gnb& gnb) {
  const TempDir folder;
  const PoolFiles files(gnb);
  folder.write("pool.yaml", files.pool);
  folder.write("cells.csv", files.sheet);
  return du::Layout(config::read_deployment(folder.path()).settings, 0).cells;
}

TEST(Needs, EveryGnbThatIsNotRefusedIsSuitedByThePoolThatItPrints) {
  const std::vector<std::vector<GnbCell>> sites = {
      {{52, 15}},
      {{106, 15, 2, 2, 2}, {52, 15}},
      {{51, 30, 4, 3, 3, "DDDDDDDSUU"}},
      {kWide, {106, 30, 2, 1, 2, "DDSUU", 6, 4}, {51, 30}, {51, 30, 1, 1, 1, "DSUDDSUU", 10, 6}},
      {kWide, kWide, kWide}};
  int suited = 0;
  for (const std::vector<GnbCell>& cells : sites) {
    for (int choice = 0; choice < 4 * 20; ++choice) {
      const Gnb gnb{cells, 1 + choice / 4, choice % 2 == 1, choice % 4 >= 2};
      if (!fault_of(gnb).empty()) continue;
      SCOPED_TRACE(PoolFiles(gnb).pool);
      const std::vector<du::Cell> carriers = pool_printed_for(gnb);
      ASSERT_EQ(carriers.size(), cells.size());
      for (std::size_t cell = 0; cell < cells.size(); ++cell)
        EXPECT_EQ(fault_of(gnb, cells[cell], carriers[cell]), "");
      ++suited;
    }
  }
  EXPECT_GT(suited, 80);
}

TEST(Needs, AGnbThatNoPoolCanServeIsToldWhatToSet) {
  EXPECT_EQ(fault_of({{kWide}, 5}), "");
  EXPECT_THAT(fault_of({{{52, 15}}, 2}), HasSubstr("max_proc_delay is 2"));
  EXPECT_THAT(fault_of({{{52, 15}}, 2}), HasSubstr("from 4 to 5"));
  EXPECT_EQ(fault_of({{{52, 15}}, 2, false, true}), "");
  EXPECT_THAT(fault_of({{kWide}, 18}), HasSubstr("no time to decode"));
  EXPECT_THAT(fault_of({{{66, 120}}, 5}), HasSubstr("120 kHz"));
  EXPECT_EQ(fault_of({{kWide, {.lacking = "eight ports"}}, 5}), "cell 1 has eight ports");
}

TEST(Needs, EachWayInWhichAPoolDoesNotSuitNamesItsKey) {
  const Gnb gnb{{kWide}, 6};
  const du::Cell suited = pool_printed_for(gnb).front();
  const auto fault_with = [&](auto du::Cell::*field, const auto& value, const GnbCell& cell = kWide) {
    du::Cell carrier = suited;
    carrier.*field = value;
    return fault_of(gnb, cell, carrier);
  };
  EXPECT_THAT(fault_with(&du::Cell::antennas, 2), HasSubstr("2 receive antennas"));
  EXPECT_THAT(fault_with(&du::Cell::tdd_pattern, "DDSUU"), HasSubstr("DDSUU"));
  EXPECT_EQ(fault_with(&du::Cell::tdd_pattern, "DDDSUDDDSU"), "");
  EXPECT_EQ(fault_with(&du::Cell::tdd_pattern, ""), "");
  EXPECT_THAT(fault_with(&du::Cell::ul_layers, 1, {273, 30, 4, 1, 4}), HasSubstr("has FDD"));
  EXPECT_THAT(fault_with(&du::Cell::ul_layers, 1, {273, 30, 4, 2, 4, "DDDSU"}), HasSubstr("ul_layers"));
  EXPECT_THAT(fault_with(&du::Cell::special_ul_symbols, 0), HasSubstr("special_slot"));
  EXPECT_THAT(fault_with(&du::Cell::offset_to_carrier, 4), HasSubstr("offset_to_carrier"));
  EXPECT_THAT(fault_with(&du::Cell::dl_layers, 2), HasSubstr("dl_layers"));
  EXPECT_THAT(fault_with(&du::Cell::pusch_lead, gnb.notice()), HasSubstr("plan_lead_slots"));
  EXPECT_THAT(fault_with(&du::Cell::answer_within, microseconds(6500)), HasSubstr("deadline_us"));
  EXPECT_THAT(fault_with(&du::Cell::pdsch_lead, gnb.notice()), HasSubstr("downlink.lead_slots"));
  EXPECT_THAT(fault_with(&du::Cell::pdsch_advance, microseconds(1000)), HasSubstr("advance_us"));
}

TEST(Needs, BitsThatAreOnTimeAreNeverGivenUpAndTheRadioGetsTheOthersASlotEarly) {
  for (const int scs_khz : {15, 30}) {
    for (Gnb gnb{{{52, scs_khz}}, 1}; gnb.max_proc_delay < 20; ++gnb.max_proc_delay) {
      if (!fault_of(gnb).empty()) continue;
      const microseconds advance = Leads(gnb).advance;
      const int slots = slots_to_encode_here(gnb.slot_time(), advance);
      EXPECT_GE(slots, 2);
      EXPECT_GE(advance - slots * gnb.slot_time(), microseconds(200));
    }
  }
}

// The page gave this pool for a gNB over ZMQ before the connector checked any time.
TEST(Needs, TheExampleOfEarlierReleasesStillSuits) {
  const std::string yaml =
      "sites: 1\ncarriers_per_site: 1\ncarrier: {prbs: 52, scs_khz: 15, block_check: crc, users: 128}\n"
      "pool: {servers: 3, cores_per_server: 1, uppers: 1}\nharq: {deadline_us: 3000}\n"
      "downlink: {lead_slots: 6, advance_us: 1900}\n";
  const Gnb gnb{{{52, 15}}, 4, true};
  const du::Layout layout(config::parse_deployment(yaml, "pool.yaml").settings, 0);
  EXPECT_EQ(fault_of(gnb) + fault_of(gnb, gnb.cells[0], layout.cells[0]), "");
}

}  // namespace
}  // namespace ranpool::connector
