#include <gmock/gmock.h>

#include <cmath>

#include "history/digest.h"
#include "phy/link_curve.h"
#include "rig/application/application.h"
#include "rig/cell/fakes.h"
#include "support/temp_dir.h"

namespace ranpool::rig {
namespace {

using history::End;

Scenario one_site(const std::vector<std::string>& overrides) {
  return parse_scenario("{sites: 1, duration_s: 10, traffic: {uplink_load: 0.15}}", overrides);
}

/// Attempts pass or fail by the link curve, with no combining.
void decode_by_the_curve(FakeSite& site) {
  site.verdict = [&site, random = Random(1)](const ru::PlannedBlock& block) mutable {
    const phy::Pusch& where = block.pusch;
    const double errors =
        phy::block_error_rate(where.mcs, where.pdu.rb_size, site.cell->transmission(where).snr_db);
    return where.transmission == 0 && random.uniform() < errors ? End::kFailed : End::kAcked;
  };
}

double offered_load(const FakeSite& site, Slot from, Slot to) {
  double prbs = 0;
  for (const history::Attempt& attempt : site.history.attempts) {
    if (attempt.first_offer && from <= attempt.slot && attempt.slot < to) prbs += attempt.prbs;
  }
  return prbs / static_cast<double>((to - from) * site.scenario.settings.carriers_per_site *
                                    site.scenario.settings.prbs);
}

double first_try_errors(const FakeSite& site, Slot from, Slot to) {
  double tries = 0;
  double failures = 0;
  for (const history::Attempt& attempt : site.history.attempts) {
    if (!attempt.first_try || attempt.slot < from || attempt.slot >= to) continue;
    ++tries;
    failures += attempt.end == End::kFailed ? 1 : 0;
  }
  return failures / tries;
}

TEST(Traffic, OffersTheStatedLoad) {
  const std::vector<std::vector<std::string>> cases = {
      {"duration_s=20"},
      {"traffic.burst_slots=1", "carrier.prbs=51"},
      {"traffic.small_share=1", "traffic.snr_db=-3", "duration_s=1"},  // most blocks are widened
      {"carrier.users=1", "traffic.burst_slots=2"},                    // everything merges
      {"carrier.prbs=11", "duration_s=20"},
      {"carrier.tdd=DDSUU", "traffic.burst_slots=3"},
  };
  for (const auto& overrides : cases) {
    FakeSite site(one_site(overrides));
    const Slot end = slot_at(site.scenario.duration);
    site.run(end + FakeSite::kRoundTrip);
    EXPECT_NEAR(offered_load(site, 0, end) / 0.15, 1, 0.05) << overrides.front();
  }
}

TEST(Traffic, FirstTriesFailAsOftenAsTheTargetSays) {
  for (const double target : {0.1, 0.02}) {
    FakeSite site(one_site({"duration_s=2", "traffic.target_bler=" + std::to_string(target)}));
    decode_by_the_curve(site);
    site.run(4000);
    EXPECT_NEAR(first_try_errors(site, 0, 4000) / target, 1, 0.12);
  }
}

TEST(Traffic, AFadeRaisesErrorsOnlyWhileItLasts) {
  FakeSite site(one_site({"events=[{at_s: 0.2, do: fade, db: 4, for_s: 0.2}]"}));
  decode_by_the_curve(site);
  site.run(1200);
  EXPECT_GT(first_try_errors(site, 400, 800), 0.9);
  EXPECT_LT(first_try_errors(site, 800, 1200), 0.13);
}

TEST(Traffic, ASurgeIsAtFullStrengthInItsFirstSlotAndOnlyAtItsSites) {
  const Scenario scenario = parse_scenario(R"(
sites: 61
traffic: {uplink_load: 0}
events: [{at_s: 0.01, do: surge, sites: 0-59, uplink_load: 1, for_s: 0.01}])");
  double first_slot = 0;
  for (int index = 0; index < 61; ++index) {
    FakeSite site(scenario, index);
    site.run(300);
    EXPECT_EQ(offered_load(site, 0, 20) + offered_load(site, 150, 290), 0);
    EXPECT_EQ(site.planned.empty(), index == 60);
    first_slot += offered_load(site, 20, 21) / 60;
  }
  // Demand in one slot averages the whole carrier; what exceeds it waits.
  EXPECT_GT(first_slot, 0.7);
}

TEST(Traffic, AtMostAHundredSlotsOfWorkWait) {
  FakeSite site(one_site({"traffic.uplink_load=0", "carriers_per_site=1",
                          "events=[{at_s: 0, do: surge, uplink_load: 1, for_s: 1}]"}));
  site.slot = 1999;
  site.run(2500);
  EXPECT_NEAR(offered_load(site, 1999, 2499) * 500, 100, 1.5);
}

TEST(Traffic, TheSeedDecidesEverything) {
  const auto digest_of_run = [](const std::string& seed) {
    FakeSite site(one_site({seed}));
    decode_by_the_curve(site);
    site.run(200);
    std::uint64_t digest = 0;
    for (const history::Attempt& attempt : site.history.attempts)
      digest = mix(digest + attempt.slot, attempt.digest);
    return digest;
  };
  EXPECT_EQ(digest_of_run("seed=1"), digest_of_run("seed=1"));
  EXPECT_NE(digest_of_run("seed=1"), digest_of_run("seed=2"));
}

TEST(Traffic, TddPlansUplinkOnlyInUplinkSlots) {
  FakeSite site(one_site({"carrier.tdd=DDDSU"}));
  site.verdict = any_end;
  site.run(500);
  ASSERT_FALSE(site.planned.empty());
  for (const ru::PlannedBlock& block : site.planned) ASSERT_EQ(block.pusch.slot % 5, 4);
}

TEST(Traffic, TraceRowsWaitButNeverMergeOrOvertake) {
  const TempDir folder;
  const std::string csv = folder.write("t.csv", R"(slot,site,carrier,user,prbs,mcs
2,0,1,7,200,27
2,0,1,8,100,3
2,0,1,8,5,4
2,0,1,7,6,5
2,0,1,9,1,0
20000,0,0,0,9,9
)");
  FakeSite site(one_site({"traffic.trace=" + csv, "traffic.snr_db=0"}));
  site.verdict = [&](const ru::PlannedBlock& block) {
    const phy::Pusch& where = block.pusch;
    EXPECT_GT(site.cell->transmission(where).snr_db,
              phy::waterfall(where.mcs, where.pdu.rb_size).half_db - 3);
    return End::kAcked;
  };
  site.run(20'010);
  std::vector<std::array<Slot, 4>> found;
  for (const history::Attempt& a : site.history.attempts)
    found.push_back({a.slot, a.user - 64, a.prbs, a.mcs});
  const std::vector<std::array<Slot, 4>> expected = {
      {2, 7, 200, 27}, {2, 9, widened(1, 0), 0}, {3, 8, 100, 3}, {3, 7, 6, 5}, {4, 8, 5, 4}};
  EXPECT_EQ(found, expected);
}

TEST(Downlink, SubmitsTheStatedLoadAndRecordsWhatItHandsIn) {
  const Scenario scenario = parse_scenario(
      "{sites: 5, duration_s: 4, pool: {uppers: 2}, carrier: {tdd: DDDSU, prbs: 51}, traffic: {site_skew: 0, "
      "downlink_load: 0.3}}");
  FakeRecorder history;
  SurvivingMemory memory(ReferenceApplication::surviving_bytes(scenario, 1));
  ReferenceApplication application(scenario, 1, history, memory.bytes());
  double prbs = 0;
  for (Slot slot = -5; slot < 8010; ++slot) {
    for (const CarrierId carrier : {4, 5, 6, 7, 12, 13, 14, 15}) {
      history.submits.clear();
      const std::span<const upper::DownlinkBlock> blocks = application.downlink(carrier, slot);
      ASSERT_EQ(blocks.size(), history.submits.size());
      ASSERT_TRUE(blocks.empty() || (slot >= 0 && slot < 8000 && slot % 5 < 3));
      int next_prb = 0;
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        const history::Submit& submit = history.submits[index];
        std::vector<std::uint8_t> bytes(phy::short_block_bytes(submit.prbs, submit.mcs));
        history::fill_payload(submit.payload_seed, bytes);
        ASSERT_TRUE(std::ranges::equal(blocks[index].bytes, bytes));
        ASSERT_EQ(scenario.settings.carrier_of(blocks[index].user), carrier);
        ASSERT_EQ(blocks[index].first_prb, next_prb);
        next_prb += blocks[index].prbs;
      }
      ASSERT_LE(next_prb, 51);
      prbs += next_prb;
    }
  }
  EXPECT_NEAR(prbs / (8000 * 8 * 51) / 0.3, 1, 0.05);
}

TEST(Downlink, ANewLifeNeverHandsInASlotAgain) {
  const Scenario scenario = one_site({"traffic.downlink_load=1"});
  FakeRecorder history;
  SurvivingMemory memory(ReferenceApplication::surviving_bytes(scenario, 0));
  EXPECT_FALSE(ReferenceApplication(scenario, 0, history, memory.bytes()).downlink(0, 9).empty());
  ReferenceApplication next(scenario, 0, history, memory.bytes());
  EXPECT_TRUE(next.downlink(0, 9).empty());
  EXPECT_FALSE(next.downlink(0, 10).empty());
}

}  // namespace
}  // namespace ranpool::rig
