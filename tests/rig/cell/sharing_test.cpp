// Several users on the same PRBs.

#include <gmock/gmock.h>

#include "base/error.h"
#include "phy/sharing.h"
#include "rig/cell/fakes.h"

namespace ranpool::rig {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Scenario massive(const std::vector<std::string>& overrides = {}) {
  return parse_scenario(R"(
duration_s: 5
sites: 1
carriers_per_site: 1
carrier: {prbs: 51, antennas: 32, ul_layers: 8, dl_layers: 16}
radio: {combining: radio}
harq: {deadline_us: 3000}
traffic: {uplink_load: 0.3, burst_slots: 2}
)",
                        overrides);
}

/// Checks each slot's plan by the site's own rules, and returns the most users that any PRB had.
int most_on_a_prb(const FakeSite& site) {
  int most = 0;
  std::array<int, phy::kMaxPrbs> users{};
  phy::UplinkSlot rules;
  for (Slot slot = -1; const site::PlannedBlock& block : site.planned) {
    if (std::exchange(slot, block.pusch.slot) != block.pusch.slot)
      std::tie(users, rules) = std::tuple<decltype(users), phy::UplinkSlot>();
    const auto fault = rules.find_fault(block.pusch, site.scenario.settings.ul_layers);
    EXPECT_FALSE(fault) << fault->field << ' ' << fault->rule;
    rules.add(block.pusch);
    for (int& count : std::span(users).subspan(block.pusch.pdu.rb_start, block.pusch.pdu.rb_size))
      most = std::max(most, ++count);
  }
  return most;
}

TEST(Sharing, FollowsTheCarriersLayersUnlessItIsStated) {
  const auto of = [](Direction direction, const std::vector<std::string>& overrides) {
    const Sharing sharing(massive(overrides), 0, direction);
    return std::pair(sharing.users, sharing.layers);
  };
  EXPECT_THAT(of(Direction::kUplink, {}), FieldsAre(4, 2));
  EXPECT_THAT(of(Direction::kDownlink, {}), FieldsAre(4, 4));
  EXPECT_THAT(of(Direction::kUplink, {"traffic.users_per_prb=8"}), FieldsAre(8, 1));
  EXPECT_THAT(of(Direction::kUplink, {"traffic.users_per_prb=1"}), FieldsAre(1, 2));
  EXPECT_THAT(of(Direction::kUplink, {"carrier.antennas=4", "carrier.ul_layers=4"}), FieldsAre(1, 4));
}

TEST(Sharing, EachOfAPrbsUsersBringsTheLoadOnPortsOfItsOwn) {
  for (const int users : {1, 2, 4, 8}) {
    FakeSite site(massive({"traffic.users_per_prb=" + std::to_string(users)}));
    const Slot end = slot_at(site.scenario.duration);
    site.run(end);
    EXPECT_EQ(most_on_a_prb(site), users);
    double prbs = 0;
    for (const site::PlannedBlock& block : site.planned) prbs += block.pusch.pdu.rb_size;
    EXPECT_NEAR(prbs / 51 / users / end, 0.3, 0.015);
  }
}

TEST(Sharing, ABlockKeepsItsSizeOnOtherPortsAndOverARestart) {
  FakeSite site(massive());
  site.verdict = any_end;
  site.run(300);
  site.restart();
  site.run(600);
  EXPECT_EQ(most_on_a_prb(site), 4);
  std::map<std::pair<UserId, Seq>, nr::PuschPdu> firsts;
  int moved = 0;
  for (const site::PlannedBlock& block : site.planned) {
    const nr::PuschPdu& first =
        firsts.try_emplace({block.pusch.user, block.seq}, block.pusch.pdu).first->second;
    ASSERT_FALSE(nr::find_retransmission_fault(first, block.pusch.pdu));
    moved += first.ports() != block.pusch.pdu.ports() ? 1 : 0;
  }
  EXPECT_GT(moved, 100);
}

TEST(Sharing, AShortCreditCountsLayersAndFourAntennasAtMost) {
  FakeSite site(massive({"carrier.antennas=64", "traffic.uplink_load=0.9"}));
  site.cell->on_credit({.pdus = 100, .antenna_prbs = 800, .is_short = true});
  site.run(200);
  std::vector<int> layer_prbs(200);
  for (const auto& [pusch, seq, waited] : site.planned)
    layer_prbs.at(pusch.slot) += pusch.pdu.rb_size * pusch.pdu.nr_of_layers;
  EXPECT_EQ(std::ranges::max(layer_prbs), 800 / 4);
}

TEST(Sharing, ManyAntennasNeedASiteThatEqualises) {
  const auto names_the_setting = ThrowsMessage<InputError>(HasSubstr("set radio.combining to radio"));
  EXPECT_THAT([] { massive({"radio.combining=pool"}); }, names_the_setting);
  EXPECT_THAT([] { parse_scenario("cells: |\n  site,antennas\n  A,4\n  B,64\n", {}); }, names_the_setting);
}

}  // namespace
}  // namespace ranpool::rig
