#include <gmock/gmock.h>

#include <map>
#include <set>

#include "history/digest.h"
#include "protocol/block_check.h"
#include "rig/cell/fakes.h"

namespace ranpool::rig {
namespace {

using history::End;

Scenario busy(const std::vector<std::string>& overrides = {}) {
  return parse_scenario("{sites: 2, duration_s: 0.5, traffic: {uplink_load: 0.6}}", overrides);
}

void expect_valid_plans(const FakeSite& site) {
  const protocol::Settings& settings = site.scenario.settings;
  std::set<std::pair<Slot, UserId>> senders;
  std::map<Slot, int> blocks;
  phy::Pusch last{.slot = -1};
  for (const ru::PlannedBlock& block : site.planned) {
    const phy::Pusch& now = block.pusch;
    ASSERT_TRUE(senders.emplace(now.slot, now.user).second);
    ASSERT_LE(++blocks[now.slot], protocol::Settings::kMaxBlocksPerPlan);
    ASSERT_EQ(now.carrier, settings.carrier_of(now.user));
    ASSERT_GE(std::tuple(now.slot, now.carrier, now.pdu.rb_start),
              std::tuple(last.slot, last.carrier, last.pdu.rb_start + last.pdu.rb_size));
    ASSERT_LE(now.pdu.rb_start + now.pdu.rb_size, settings.prbs);
    ASSERT_GT(now.bytes(), protocol::kBlockCheckBytes);
    last = now;
  }
}

TEST(Harq, PlansKeepWithinAShortCreditAndEachBlockThatItHeldBackCountsAsRefusedOnce) {
  FakeSite site(busy({"carrier.antennas=2"}));
  constexpr fapi::Credit kCredit{.pdus = 6, .antenna_prbs = 200, .is_short = true};
  Cell& cell = site.cell.value();
  cell.on_credit(kCredit);
  site.verdict = [](const ru::PlannedBlock& block) {
    return block.seq % 4 + block.pusch.transmission == 0 ? End::kFailed : End::kAcked;
  };
  site.run(400);
  expect_valid_plans(site);
  std::map<Slot, fapi::Credit> used;
  std::map<CarrierId, int> by_carrier;
  for (const ru::PlannedBlock& block : site.planned) {
    ASSERT_LE(++used[block.pusch.slot].pdus, kCredit.pdus);
    ASSERT_LE(used[block.pusch.slot].antenna_prbs += block.antenna_prbs(), kCredit.antenna_prbs);
    by_carrier[block.pusch.carrier] += block.antenna_prbs();
  }
  for (CarrierId carrier = 0; carrier < 4; ++carrier)
    EXPECT_GT(by_carrier[carrier], 400 * kCredit.antenna_prbs / 8);
  EXPECT_GT(cell.buffer_status(), 50 * 273 * 2);
  const auto held_back = std::ranges::count(site.history.attempts, true, &history::Attempt::held_back);
  const auto blocks = std::ranges::count(site.history.attempts, true, &history::Attempt::first_offer);
  EXPECT_GT(held_back, blocks * 9 / 10);
  EXPECT_LE(held_back, blocks);
  EXPECT_EQ(site.counters.get(node::Counter::refused), held_back);
}

TEST(Harq, BlocksThatAreWiderThanTheCreditStillGoInTurn) {
  FakeSite site(busy({"duration_s=0.01"}));
  site.verdict = [](const ru::PlannedBlock& /*block*/) { return End::kRefused; };
  site.run(30);
  site.cell.value().on_credit({.pdus = 1, .antenna_prbs = 4, .is_short = true});
  site.verdict = [](const ru::PlannedBlock& /*block*/) { return End::kAcked; };
  site.run(2000);
  EXPECT_TRUE(site.drained());
}

TEST(Harq, AUserLeavesBeforeItsCountRunsIntoTheNextGeneration) {
  FakeSite site(busy({"carriers_per_site=1", "carrier.users=1"}));
  SurvivingLayout layout(site.memory.bytes());
  Harq::Window& window = Harq::State(site.scenario, layout).windows.front();
  window.mark = window.next = last_seq_of(0) - 3;
  site.restart();
  site.run(500);
  EXPECT_THAT(site.planned, testing::ElementsAre(testing::Field(&ru::PlannedBlock::seq, last_seq_of(0) - 3),
                                                 testing::Field(&ru::PlannedBlock::seq, last_seq_of(0) - 2)));
  EXPECT_THAT(site.cell->departures(), testing::ElementsAre(0));
  site.cell->on_vacancy(0, first_seq(1), 0);
  site.run(900);
  EXPECT_EQ(site.planned.at(2).seq, first_seq(1));
}

TEST(Harq, ABlockKeepsItsShapeAndAdvancesOnlyAfterAFailure) {
  FakeSite site(busy(), 1);
  site.verdict = any_end;
  site.run(2000);
  expect_valid_plans(site);
  ASSERT_TRUE(site.drained());
  ASSERT_EQ(site.history.attempts.size(), site.planned.size());

  struct Story {
    history::Attempt first;
    int failures = 0;
    int waits = 0;
    bool acked = false;
  };
  std::map<std::pair<UserId, Seq>, Story> stories;
  int started_afresh = 0;
  for (std::size_t index = 0; index < site.planned.size(); ++index) {
    const history::Attempt& attempt = site.history.attempts[index];
    const auto [entry, fresh] = stories.try_emplace({attempt.user, attempt.seq}, Story{attempt});
    Story& story = entry->second;
    ASSERT_FALSE(story.acked);
    ASSERT_EQ(attempt.first_offer, fresh);
    ASSERT_TRUE(!fresh || attempt.slot < 1000);
    ASSERT_EQ(attempt.first_try, story.failures == 0);
    ASSERT_EQ(attempt.transmission, story.failures % 4);
    ASSERT_EQ(site.planned[index].waited, story.waits);
    ASSERT_EQ(std::tie(attempt.prbs, attempt.mcs, attempt.digest, attempt.created),
              std::tie(story.first.prbs, story.first.mcs, story.first.digest, story.first.created));
    started_afresh += story.failures == 4 ? 1 : 0;
    story.acked = attempt.end == End::kAcked;
    ++(attempt.end == End::kFailed ? story.failures : story.waits);
  }
  EXPECT_GT(started_afresh, 0);
  EXPECT_EQ(site.counters.get(node::Counter::acked), stories.size());
  for (const auto& [block, story] : stories) ASSERT_LT(block.second, site.cell->mark(block.first));
}

TEST(Harq, DevicesSendFreshCheckedBytesThatMatchTheHistory) {
  FakeSite site(busy());
  std::vector<std::uint64_t> sent;
  site.verdict = [&](const ru::PlannedBlock& block) {
    const Bytes bytes = site.cell->transmission(block.pusch).block;
    EXPECT_EQ(bytes.size(), block.pusch.bytes());
    EXPECT_TRUE(protocol::block_check_passes(block.pusch.user, block.seq, bytes));
    sent.push_back(history::digest(bytes));
    return End::kAcked;
  };
  site.run(50);
  ASSERT_GT(sent.size(), 100);
  for (std::size_t index = 0; index < sent.size(); ++index)
    ASSERT_EQ(site.history.attempts[index].digest, sent[index]);
  EXPECT_EQ(std::set(sent.begin(), sent.end()).size(), sent.size());
  EXPECT_TRUE(site.cell->transmission(site.planned.front().pusch).block.empty());
}

TEST(Harq, AStuckBlockStopsItsUserAtTheWindow) {
  FakeSite site(
      busy({"carrier.users=1", "carriers_per_site=1", "traffic.small_share=1", "traffic.uplink_load=0.02"}));
  site.verdict = [](const ru::PlannedBlock& block) { return block.seq == 0 ? End::kFailed : End::kAcked; };
  site.run(500);
  EXPECT_EQ(site.cell->mark(0), 0);
  EXPECT_EQ(std::ranges::max(site.planned, {}, &ru::PlannedBlock::seq).seq, protocol::Settings::kWindow - 1);
  site.verdict = [](const ru::PlannedBlock&) { return End::kAcked; };
  site.run(510);
  EXPECT_GE(site.cell->mark(0), protocol::Settings::kWindow);
}

TEST(Harq, AUserHasNoMoreBlocksThanProcesses) {
  FakeSite site(busy({"harq.processes=2"}));
  site.verdict = [](const ru::PlannedBlock&) { return End::kMissed; };
  site.run(200);
  EXPECT_EQ(std::ranges::max(site.planned, {}, &ru::PlannedBlock::seq).seq, 1);
}

TEST(Harq, SecondsOfRefusalsStarveNoOldBlockAndThenDrain) {
  FakeSite site(busy({"duration_s=3", "traffic.uplink_load=1", "carriers_per_site=1"}));
  site.verdict = [&](const ru::PlannedBlock&) { return site.slot < 6000 ? End::kRefused : End::kAcked; };
  site.run(6200);
  expect_valid_plans(site);
  EXPECT_TRUE(site.drained());
  const ru::PlannedBlock oldest = site.planned.front();
  const auto same = [&](const ru::PlannedBlock& b) {
    return b.pusch.user == oldest.pusch.user && b.seq == 0;
  };
  EXPECT_EQ(std::ranges::count_if(site.planned, same), 6000 / FakeSite::kRoundTrip);
  EXPECT_EQ(std::ranges::max(site.planned, {}, &ru::PlannedBlock::waited).waited, 255);
}

TEST(Harq, APlanOfTinyBlocksStaysWithinItsLimit) {
  FakeSite site(busy({"carriers_per_site=12", "carrier.users=2000", "traffic.user_skew=0",
                      "traffic.small_share=1", "traffic.uplink_load=1", "traffic.snr_db=[-3, 20]"}));
  site.run(20);
  expect_valid_plans(site);
  EXPECT_GT(site.planned.size(), 19 * protocol::Settings::kMaxBlocksPerPlan);
}

}  // namespace
}  // namespace ranpool::rig
