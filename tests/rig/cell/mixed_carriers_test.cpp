#include <gmock/gmock.h>

#include <set>

#include "rig/cell/fakes.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using testing::ElementsAre;

Scenario mixed_site(const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
duration_s: 20
carrier: {tdd: DDDSU}
cells: |
  site,prbs,scs_khz,duplex,antennas,ul_layers,dl_layers,ul_prb_util
  A,51,30,TDD,4,4,4,0.3
  A,52,15,FDD,2,2,3,0.2
  A,25,15,TDD,2,1,1,0.4
)",
                        overrides);
}

TEST(MixedCarriers, EachSendsItsOwnLoadInItsOwnSlots) {
  FakeSite site(mixed_site({"traffic.burst_slots=2"}));
  const Slot end = slot_at(site.scenario.duration);
  site.run(end);
  std::array<std::set<Slot>, 3> ticks;
  std::array<double, 3> prbs{};
  for (const ru::PlannedBlock& block : site.planned) {
    const phy::Pusch& pusch = block.pusch;
    ticks.at(pusch.carrier).insert(pusch.slot % 10);
    prbs.at(pusch.carrier) += pusch.pdu.rb_size;
    ASSERT_EQ(pusch.pdu.slot, pusch.carrier == 0 ? pusch.slot % 20 : pusch.slot % 20 / 2);
    ASSERT_EQ(pusch.streams, pusch.carrier == 0 ? 4 : 2);
  }
  EXPECT_THAT(ticks, ElementsAre(ElementsAre(4, 9), ElementsAre(1, 3, 5, 7, 9), ElementsAre(9)));
  EXPECT_NEAR(prbs[0] / 51 / (end / 5.0), 0.3, 0.015);
  EXPECT_NEAR(prbs[1] / 52 / (end / 2.0), 0.2, 0.01);
  EXPECT_NEAR(prbs[2] / 25 / (end / 10.0), 0.4, 0.03);
}

TEST(MixedCarriers, AStrongUserTakesAllOfItsCarriersLayersAndAWeakOneOne) {
  const Scenario scenario = mixed_site();
  const auto layers_at = [&](Direction direction, double snr_db) {
    std::vector<int> layers(3);
    for (CarrierId carrier = 0; carrier < layers.size(); ++carrier)
      layers[carrier] = LinkAdaptation(scenario, carrier, direction).choose_layers(snr_db);
    return layers;
  };
  EXPECT_THAT(layers_at(Direction::kUplink, 35), ElementsAre(4, 2, 1));
  EXPECT_THAT(layers_at(Direction::kDownlink, 35), ElementsAre(4, 3, 1));
  EXPECT_THAT(layers_at(Direction::kUplink, -12), ElementsAre(1, 1, 1));
}

TEST(MixedCarriers, ABlockKeepsItsLayersOverRetransmissionsAndARestart) {
  FakeSite site(mixed_site({"traffic.snr_db=[-10, 30]"}));
  site.verdict = any_end;
  site.run(500);
  site.restart();
  site.run(1000);
  std::map<std::pair<UserId, Seq>, int> of_blocks;
  std::set<int> seen;
  for (const ru::PlannedBlock& block : site.planned) {
    const int layers = block.pusch.pdu.nr_of_layers;
    ASSERT_EQ(of_blocks.try_emplace({block.pusch.user, block.seq}, layers).first->second, layers);
  }
  for (const history::Attempt& attempt : site.history.attempts) {
    ASSERT_EQ(attempt.layers(), of_blocks.at({attempt.user, attempt.seq}));
    if (!attempt.first_offer) seen.insert(attempt.layers());
  }
  EXPECT_THAT(seen, ElementsAre(1, 2, 4));
}

TEST(MixedCarriers, ABlockWithMoreLayersThanItsCarrierNowHasIsGivenUp) {
  FakeSite site(mixed_site({"traffic.snr_db=35"}));
  site.verdict = [](const ru::PlannedBlock&) { return history::End::kFailed; };
  site.run(200);
  site.scenario.settings.each_carrier[0].ul_layers = 2;
  site.restart();
  site.planned.clear();
  site.run(400);
  ASSERT_FALSE(site.planned.empty());
  for (const ru::PlannedBlock& block : site.planned) ASSERT_LE(block.pusch.pdu.nr_of_layers, 2);
  EXPECT_TRUE(std::ranges::any_of(site.history.attempts, &history::Attempt::gives_up));
}

TEST(MixedCarriers, ATraceCountsEachCarriersOwnSlotsAndKeepsItsLayers) {
  const TempDir folder;
  const std::string csv = folder.write("t.csv", R"(slot,site,carrier,user,prbs,mcs,layers
4,0,0,0,20,9,4
4,0,1,0,21,9,2
5,0,1,0,22,9,1
5,0,2,0,23,9,1
)");
  FakeSite site(mixed_site({"traffic.trace=" + csv}));
  site.run(40);
  std::vector<std::array<Slot, 3>> found;
  for (const history::Attempt& a : site.history.attempts) found.push_back({a.slot, a.prbs, a.layers()});
  // The last waits for its carrier's next uplink slot.
  const std::vector<std::array<Slot, 3>> expected = {{4, 20, 4}, {9, 21, 2}, {11, 22, 1}, {19, 23, 1}};
  EXPECT_EQ(found, expected);
}

}  // namespace
}  // namespace ranpool::rig
