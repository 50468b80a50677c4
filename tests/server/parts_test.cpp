#include "server/small_pool.h"

namespace ranpool::server {
namespace {

using history::End;

/// One user, who sends a block again until it is acknowledged.
class OneBlock : public SmallPool {
 protected:
  OneBlock(const protocol::Settings& settings, int prbs) : SmallPool(settings), prbs_(prbs) {}

  /// `meanwhile` is called every few microseconds.
  End attempt(const std::function<void()>& meanwhile = [] {}) {
    const Slot slot = std::max(slot_at(stage.now()) + stage.settings.plan_lead_slots + 1, kSlot);
    ru::PlannedBlock& block = cell.add(slot, kUser, 0, prbs_, kMcs);
    fake::set_transmission(block, failures_ % phy::kMaxTransmissions);
    block.waited = static_cast<std::uint8_t>(std::min(waited_, UINT8_MAX));
    for (const std::size_t before = cell.ended.size(); cell.ended.size() == before; meanwhile())
      stage.run_for(micros(10));
    const End end = cell.ended.back().outcome.end;
    ++(end == End::kFailed ? failures_ : waited_);
    return end;
  }
  int code_blocks() const { return phy::make_pusch({}, 0, 0, {0, prbs_, kMcs}).code_blocks(); }
  /// How many more times it fails before it passes.
  int failures_to_come() {
    const int before = failures_;
    for (int left = 1000; attempt() != End::kAcked; --left) {
      if (left == 0) throw std::runtime_error("the block does not end");
    }
    return failures_ - before;
  }

  static constexpr int kMcs = 27;

 private:
  int prbs_;
  int failures_ = 0;
  int waited_ = 0;
};

protocol::Settings one_code_block_at_a_time() {
  protocol::Settings settings = a_site_each();
  settings.cores_per_server = 1;
  settings.phy = {.kind = phy::Config::Kind::kTunable, .us_per_block = 500, .spread = 0, .modelled = true};
  return settings;
}

/// A round of HARQ is over, and has left one code block of a wide block passed for each transmission.
struct InParts : OneBlock {
  InParts() : OneBlock(one_code_block_at_a_time(), 60) {
    for (int part = 0; part < phy::kMaxTransmissions; ++part) EXPECT_EQ(attempt(), End::kFailed);
  }
  void expect_only_the_rest_is_decoded() {
    EXPECT_EQ(failures_to_come(), code_blocks() - phy::kMaxTransmissions - 1);
  }
};

TEST_F(InParts, ProgressLastsWhileTheBlockIsPlannedAndNotDecoded) {
  lose<fronthaul::SampleRun>();
  for (int round = 0; round < 3; ++round) {
    stage.run_for(millis(20));
    ASSERT_EQ(attempt(), End::kMissed);
  }
  stage.passes = {};
  expect_only_the_rest_is_decoded();
}

TEST_F(InParts, ProgressOutlivesTheOwner) {
  stage.kill(kOwner);
  stage.run_for(millis(10));
  expect_only_the_rest_is_decoded();
}

TEST_F(InParts, ProgressOutlivesAJobThatIsDropped) {
  const End end = attempt([&] {
    for (const NodeId server : {kOwner, kStandby}) {
      for (node::Job* job : stage.host(server).jobs) job->cancelled = true;
    }
  });
  ASSERT_EQ(end, End::kMissed);
  expect_only_the_rest_is_decoded();
}

protocol::Settings small_packets_on_one_core() {
  protocol::Settings settings = a_site_each();
  settings.cores_per_server = 1;
  settings.mtu = 1500;
  return settings;
}

struct SlowSpell : OneBlock {
  SlowSpell() : OneBlock(small_packets_on_one_core(), 273) {}
};

TEST_F(SlowSpell, AnIdlePoolSoonDecodesAWideBlockAgain) {
  constexpr Slot kSlots = 600;
  stage.logging = false;
  stage.start(kUpper);
  for (const NodeId server : {kOwner, kStandby, kSpare}) stage.host(server).slowdown = 8;
  for (int site = 0; site < stage.settings.sites; ++site) {
    fake::Cell& one = stage.cell(site);
    one.before_plan = [&one, site](Slot slot) {
      if (slot < 0 || slot >= kSlots) return;
      for (UserId user = 8 * site + 2; user < 8U * site + 8; ++user)
        one.add(slot, user, one.mark(user), 20, 20);
    };
  }
  stage.run_until(stage.settings.deadline_of(kSlots));
  ASSERT_GT(stage.counter(kSite, node::Counter::refused_for_cores), 0);
  for (const NodeId server : {kOwner, kStandby, kSpare}) stage.host(server).slowdown = 1;
  const Nanos since = stage.now();
  failures_to_come();
  EXPECT_LT(stage.now() - since, millis(100));
}

protocol::Settings quick_code_blocks() {
  protocol::Settings settings = one_code_block_at_a_time();
  settings.phy.us_per_block = 20;
  return settings;
}

struct SlowOwner : OneBlock {
  SlowOwner() : OneBlock(quick_code_blocks(), 60) {}
};

TEST_F(SlowOwner, ASurvivorThatCouldDecodeTheWholeBlockGoesOnFromItsParts) {
  constexpr Slot kSlots = 200;
  stage.logging = false;
  stage.start(kUpper);
  stage.host(kOwner).slowdown = 25;
  cell.before_plan = [&](Slot slot) {
    if (slot > 0 && slot < kSlots && slot % 8 == 0) cell.add(slot, kUser + 1, cell.mark(kUser + 1), 4, 10);
  };
  stage.run_until(stage.settings.deadline_of(kSlots));
  for (int part = 0; part < phy::kMaxTransmissions; ++part) ASSERT_EQ(attempt(), End::kFailed);
  stage.kill(kOwner);
  stage.run_for(millis(10));
  const std::int64_t before = stage.counter(kStandby, node::Counter::code_blocks_decoded);
  EXPECT_LE(failures_to_come(), 1);
  EXPECT_LE(stage.counter(kStandby, node::Counter::code_blocks_decoded) - before,
            code_blocks() - phy::kMaxTransmissions);
}

}  // namespace
}  // namespace ranpool::server
