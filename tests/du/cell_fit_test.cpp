// O1254, W8406
#include "ocudu/cell_fit.h"

#include <gmock/gmock.h>

#include "api/du.h"
#include "ocudu/prb_runs.h"

namespace ranpool::connector {
namespace {

using testing::HasSubstr;

TEST(OcuduCell, IsRefusedWithItsCauseUnlessThePoolCanServeIt) {
  const du::Cell fdd{.ul_layers = 2, .dl_layers = 2};
  EXPECT_EQ(misfit({.dl_ports = 4, .ul_layers = 2, .dl_layers = 2}, fdd), "");
  EXPECT_THAT(misfit({.dl_ports = 8}, fdd), HasSubstr("nof_antennas_dl"));
  EXPECT_THAT(misfit({.ul_layers = 4}, fdd), HasSubstr("ul_layers: 2"));
  EXPECT_THAT(misfit({.dl_layers = 4}, fdd), HasSubstr("dl_layers: 2"));
  EXPECT_THAT(misfit({.interleaves = true}, fdd), HasSubstr("interleaved"));
  EXPECT_THAT(misfit({.repeats_puschs = true}, fdd), HasSubstr("repetition"));
  EXPECT_THAT(misfit({.has_two_step_access = true}, fdd), HasSubstr("two-step"));
  EXPECT_THAT(misfit({.is_satellite = true}, fdd), HasSubstr("satellite"));
}

TEST(OcuduCell, MustHaveItsUplinkSlotsWhereATddCarrierHas) {
  const du::Cell tdd{.tdd_pattern = "DDDSU"};
  for (const char* pattern : {"DDDSU", "DDDDU", "DDDSUDDDSU"})
    EXPECT_EQ(misfit({.tdd_pattern = pattern}, tdd), "");
  for (const char* pattern : {"", "DDSUU", "DDDSUDDSUU", "DDDDDDDDSU"})
    EXPECT_THAT(misfit({.tdd_pattern = pattern}, tdd), HasSubstr("gives it DDDSU"));
  EXPECT_EQ(misfit({.tdd_pattern = "DDDSU"}, du::Cell{}), "");
}

TEST(OcuduPdsch, IsWrittenToTheGridRunByRun) {
  using Run = std::array<std::size_t, 3>;
  std::bitset<du::kMaxPrbs> prbs(0b1110'1001'1);
  prbs.set(du::kMaxPrbs - 1);
  std::vector<Run> runs;
  for_each_run(prbs, [&](auto... run) { runs.push_back({run...}); });
  EXPECT_THAT(runs, testing::ElementsAre(Run{0, 2, 0}, Run{4, 1, 2}, Run{6, 3, 3}, Run{274, 1, 6}));
}

}  // namespace
}  // namespace ranpool::connector
