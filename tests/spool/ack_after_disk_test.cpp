#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "config/deployment.h"
#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

using history::End;
using node::Counter;

constexpr NodeId kSpare = NodeId::server(2);
constexpr NodeId kUpper = NodeId::upper(0);

Scenario on_disks(const std::string& events, std::vector<std::string> overrides = {}) {
  overrides.insert(overrides.begin(), {"pool.ack_after=disk", "disk.sync_us=150"});
  return one_site(events, overrides);
}

/// The upper node is away, and then every host loses power at one moment, which the seed moves.
Report black_out(int seed, std::vector<std::string> overrides) {
  const double at = 0.04 + seed * 0.000137;
  overrides.push_back(fmt::format("seed={}", seed));
  overrides.emplace_back("duration_s=0.1");
  std::string events = "{at_s: 0.02, do: reboot, node: upper-0, for_s: 0.04}";
  for (const NodeId node : {kSite, kOwner, kStandby, kSpare})
    events += fmt::format(", {{at_s: {:.6f}, do: reboot, node: {}, for_s: 0.01}}", at, node.name());
  return Simulator(on_disks(events, overrides)).check();
}

void expect_all_delivered(const Report& report) {
  EXPECT_TRUE(report.safe) << report.summary();
  EXPECT_GT(report.json["uplink"]["acked"], 100);
  EXPECT_GE(report.json["uplink"]["delivered"], report.json["uplink"]["acked"]);
}

TEST(AckAfterDisk, ABlackoutOfEveryHostLosesNothing) {
  for (int seed = 1; seed <= 20; ++seed) expect_all_delivered(black_out(seed, {}));
}

TEST(AckAfterDisk, FromMemoryTheSameBlackoutLosesBlocksAndSaysSo) {
  const Report report = black_out(1, {"pool.ack_after=memory"});
  EXPECT_GT(report.json["loss"]["named_with_every_copy_gone"], 0) << report.summary();
  EXPECT_EQ(report.json["loss"]["unnamed"], 0);
}

TEST(AckAfterDisk, AFastDiskCostsNoSlotWithAnyNumberOfShards) {
  for (const char* shards : {"pool.shards=1", "pool.shards=2"}) {
    const Report report =
        Simulator(on_disks("", {"sites=6", "pool.cores_per_server=4", "disk.mb_per_s=2000", shards})).check();
    expect_all_delivered(report);
    EXPECT_EQ(report.json["uplink"]["missed"], 0) << shards;
    EXPECT_EQ(report.json["counters"]["refused_for_disk"], 0) << shards;
  }
}

TEST(AckAfterDisk, ASlowOrFailingDiskGivesRefusalsAndNeitherAnAckNorAMiss) {
  for (const char* disk : {"disk.sync_us=400", "disk.sync_us=1000", "disk.delay_ms=5000", "disk.errors=1"}) {
    Simulator simulator(on_disks("", {disk}));
    simulator.run_until(millis(60));
    EXPECT_EQ(simulator.counter(kSite, Counter::acked), 0) << disk;
    EXPECT_EQ(simulator.counter(kSite, Counter::missed), 0) << disk;
    EXPECT_GT(simulator.counter(kSite, Counter::refused_for_disk), 100) << disk;
    EXPECT_EQ(simulator.counter(kOwner, Counter::disk_sick), 1) << disk;
  }
}

TEST(AckAfterDisk, ADiskWithTooLittleBandwidthIsOfferedLessAndEverySiteGetsSome) {
  Simulator simulator(on_disks(
      "", {"sites=6", "pool.cores_per_server=4", "disk.sync_us=100", "disk.mb_per_s=50", "duration_s=0.5"}));
  expect_all_delivered(simulator.check());
  const int acked = count_ends(simulator, End::kAcked, millis(50), millis(500));
  EXPECT_LE(1000 * count_ends(simulator, End::kMissed, millis(50), millis(500)), acked);
  for (int site = 0; site < 6; ++site) {
    EXPECT_GT(simulator.counter(NodeId::site(site), Counter::refused_for_disk), 0) << site;
    EXPECT_GT(simulator.counter(NodeId::site(site), Counter::acked), acked / 50) << site;
  }
}

TEST(AckAfterDisk, ALongerDeadlineAdmitsASlowerDisk) {
  const Report report = Simulator(on_disks("", {"disk.sync_us=1000", "harq.deadline_us=6000"})).check();
  expect_all_delivered(report);
  EXPECT_EQ(report.json["uplink"]["missed"], 0);
  EXPECT_EQ(report.json["counters"]["refused_for_disk"], 0);
}

TEST(AckAfterDisk, ASiteLeavesAServerWhoseDiskIsFullAndComesBack) {
  for (const NodeId sick : {kOwner, kStandby}) {
    Simulator simulator(
        on_disks(fmt::format("{{at_s: 0.02, do: full_disk, node: {}, for_s: 0.04}}", sick.name()),
                 {"duration_s=0.25"}));
    simulator.run_until(millis(55));
    EXPECT_EQ(simulator.counter(sick, Counter::disk_sick), 1);
    simulator.run_until(millis(230));
    EXPECT_EQ(simulator.counter(sick, Counter::disk_sick), 0);
    const std::int64_t spooled = simulator.counter(sick, Counter::spooled_blocks);
    expect_all_delivered(simulator.check());
    EXPECT_GT(simulator.counter(sick, Counter::spooled_blocks), spooled);
    EXPECT_GT(count_ends(simulator, End::kRefused, millis(20), millis(35)), 0);
    EXPECT_EQ(count_ends(simulator, End::kMissed, millis(23), kNever), 0);
    EXPECT_EQ(count_ends(simulator, End::kRefused, millis(40), kNever), 0);
  }
}

TEST(AckAfterDisk, WithTwoServersOneFullDiskStopsEveryAckUntilItIsMended) {
  for (const NodeId sick : {kOwner, kStandby}) {
    Simulator simulator(
        on_disks(fmt::format("{{at_s: 0.02, do: full_disk, node: {}, for_s: 0.03}}", sick.name()),
                 {"pool.servers=2", "duration_s=0.15"}));
    expect_all_delivered(simulator.check());
    EXPECT_EQ(count_ends(simulator, End::kAcked, millis(20), millis(48)), 0);
    EXPECT_EQ(count_ends(simulator, End::kMissed, millis(23), kNever), 0);
    EXPECT_GT(count_ends(simulator, End::kAcked, millis(100), kNever), 100);
  }
}

TEST(AckAfterDisk, TheStandbyFindsAThirdDiskWhenTheOwnerDiesAfterItsCopy) {
  Simulator simulator(on_disks(""));
  std::vector<protocol::Copy> copies;
  simulator.set_tap([&](const Packet& packet, Delivery&) {
    if (!copies.empty() || simulator.now() < millis(20) || packet.envelope.from != kOwner) return;
    copies = entries<protocol::Copy>(packet);
    if (!copies.empty()) simulator.kill(kOwner);
  });
  expect_all_delivered(simulator.check());
  ASSERT_FALSE(copies.empty());
  int acked = 0;
  for (const auto& attempt : recorded<history::Attempt>(simulator)) {
    acked += attempt.end == End::kAcked && attempt.slot == copies[0].attempt.slot &&
                     protocol::BlockId{attempt.user, attempt.seq} == copies[0].block.block()
                 ? 1
                 : 0;
  }
  EXPECT_EQ(acked, 1);
}

// Lost copies, receipts and verdicts bring hedges, spare holders and attempts of blocks that are held
// already.
TEST(AckAfterDisk, EveryAckWaitsThroughLossStallsAndFailedWrites) {
  for (int seed = 1; seed <= 10; ++seed) {
    Simulator simulator(
        on_disks("{at_s: 0.005, do: impair, links: all, loss: 0.05, duplicate: 0.05, jitter_us: 200}, "
                 "{at_s: 0.02, do: pause, node: server-0, for_s: 0.001}, "
                 "{at_s: 0.04, do: kill, node: server-1, for_s: 0.005}",
                 {fmt::format("seed={}", seed), "disk.errors=0.005", "duration_s=0.1"}));
    const Report report = simulator.check();
    expect_all_delivered(report);
    EXPECT_GT(report.json["counters"]["hedged_blocks"], 0);
  }
}

TEST(AckAfterDisk, ASmallSpoolOutlastsAnOutageOfTheUpperNode) {
  Simulator simulator(on_disks("{at_s: 0.01, do: kill, node: upper-0, for_s: 0.3}",
                               {"duration_s=0.5", "spool.mb=1", "pool.held_mb=0.5"}));
  simulator.run_until(millis(300));
  EXPECT_LE(simulator.counter(kOwner, Counter::spool_bytes), 1 << 20);
  EXPECT_GT(simulator.counter(kSite, Counter::refused_for_memory), 0);
  expect_all_delivered(simulator.check());
  EXPECT_GT(count_ends(simulator, End::kAcked, millis(450), kNever), 100);
  EXPECT_GT(simulator.counter(kUpper, Counter::delivered), 0);
}

TEST(AckAfterDisk, NeedsASpoolThatHoldsAllOfTheMemory) {
  for (const char* spool : {"spool.mb=off", "spool.mb=500"}) {
    EXPECT_THAT([&] { on_disks("", {spool}); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("at least twice pool.held_mb")));
  }
}

TEST(AckAfterDisk, OnlyAPoolThatHasItNamesItInTheStore) {
  config::Deployment deployment;
  EXPECT_THAT(deployment_yaml(deployment), testing::Not(testing::HasSubstr("ack_after")));
  deployment.settings.ack_after = protocol::AckAfter::kDisk;
  EXPECT_TRUE(
      config::parse_past_deployment(deployment_yaml(deployment), "stored").settings.acks_after_disk());
}

}  // namespace
}  // namespace ranpool::rig::sim
