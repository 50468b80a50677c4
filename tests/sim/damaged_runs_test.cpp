// A run of samples that is damaged on its way, and found only by whoever reads it.

#include <gtest/gtest.h>

#include <set>

#include "rig/network/network.h"
#include "sim/watch.h"

namespace ranpool::rig::sim {
namespace {

using history::End;
using node::Counter;

enum class Harm : std::uint8_t { kLoss, kDamage };

/// The first damage that falls on the packet's last run.
std::uint64_t damage_in_last_run(const Packet& packet) {
  const std::size_t run_bytes = entries<node::ParcelEntry>(packet).back().bytes;
  for (std::uint64_t damage = 1;; ++damage) {
    std::vector<std::uint8_t> marks(packet.size());
    apply_damage(damage, marks);
    const Bytes run = Bytes(marks).first(marks.size() - node::kTagBytes).last(run_bytes);
    if (std::ranges::any_of(run, [](std::uint8_t mark) { return mark != 0; })) return damage;
  }
}

struct Played {
  double first_try_bler = 0;
  std::int64_t harmed = 0;    ///< attempts, at each server
  std::array<int, 3> ends{};  ///< acked, failed and missed
  std::int64_t rejected = 0;
  std::int64_t repair_bytes = 0;
};

/// Harms some datagrams of samples on their way to `victims`, and checks that nobody is blamed.
Played play(Harm harm, const std::vector<NodeId>& victims, const std::string& events,
            std::vector<std::string> overrides) {
  overrides.insert(overrides.end(), {"simulation.phy=real", "duration_s=0.1"});
  Simulator simulator(one_site(events, overrides));
  Played played;
  std::set<std::tuple<NodeId, Slot, int>> harmed;
  simulator.set_tap([&](const Packet& packet, Delivery& delivery) {
    if (!carries(packet, fronthaul::kSamples) || std::ranges::count(victims, delivery.to) == 0 ||
        mix(0, packet.envelope.sent) % 8 != 0)
      return;
    harmed.emplace(delivery.to, entries<protocol::SlotContext>(packet).at(0).slot,
                   entries<fronthaul::SampleRun>(packet).back().section.id);
    if (harm == Harm::kLoss) delivery.at = kNever;
    if (harm == Harm::kDamage) delivery.damage = damage_in_last_run(packet);
  });
  const Report report = simulator.check();
  played.first_try_bler = report.json["uplink"]["first_try_bler"];
  played.harmed = std::ssize(harmed);
  for (int index = 0; const End end : {End::kAcked, End::kFailed, End::kMissed})
    played.ends.at(index++) = count_ends(simulator, end, 0, kNever);
  for (const NodeId server : victims) {
    played.rejected += simulator.counter(server, Counter::rejected_datagrams);
    EXPECT_EQ(simulator.counter(server, Counter::bad_messages), 0);
  }
  played.repair_bytes = simulator.counter(kOwner, Counter::repair_bytes);
  EXPECT_GT(played.harmed, 20);
  EXPECT_TRUE(report.safe) << report.summary();
  return played;
}

class DamagedRuns : public testing::TestWithParam<const char*> {};

TEST_P(DamagedRuns, AtTheOwnerAreLeftToTheStandby) {
  const Played played = play(Harm::kDamage, {kOwner}, "", {GetParam()});
  EXPECT_EQ(played.rejected, played.harmed);
  EXPECT_EQ(played.ends[2], 0);
  EXPECT_NEAR(played.first_try_bler, 0.1, 0.05);
}

// A NACK would lower the device's MCS, and many would have its site name it as failing.
TEST_P(DamagedRuns, AtBothServersAreMissedAsLostOnesAreAndNeverFailed) {
  const std::vector<std::string> clean = {GetParam(), "traffic.target_bler=0.001"};
  const Played damaged = play(Harm::kDamage, {kOwner, kStandby}, "", clean);
  const Played lost = play(Harm::kLoss, {kOwner, kStandby}, "", clean);
  EXPECT_EQ(damaged.rejected, damaged.harmed);
  EXPECT_EQ(2 * damaged.ends[2], damaged.harmed);
  EXPECT_LT(damaged.ends[1], damaged.ends[2] / 4);
  EXPECT_GT(damaged.ends[0], lost.ends[0] * 9 / 10);
}

TEST_P(DamagedRuns, AtTheStandbyAreNoSoftStateSoItFetchesTheOwners) {
  const std::vector<std::string> failing = {GetParam(), "traffic.target_bler=0.5"};
  const Played played = play(Harm::kDamage, {kStandby}, "", failing);
  // Those of blocks that passed were never read.
  EXPECT_GT(played.rejected, played.harmed / 5);
  EXPECT_LT(played.rejected, played.harmed);
  EXPECT_GT(played.repair_bytes, 0);
  EXPECT_EQ(played.ends[2], 0);
}

TEST_P(DamagedRuns, AtTheStandbyGiveNoWrongAnswerInATakeover) {
  const Played played = play(Harm::kDamage, {kStandby}, "{at_s: 0.07, do: kill, node: server-0}",
                             {GetParam(), "traffic.target_bler=0.5"});
  EXPECT_GT(played.rejected, 0);
}

// Blocks in one run, which are decoded where they lie, and in many, which are gathered.
INSTANTIATE_TEST_SUITE_P(Cuts, DamagedRuns, testing::Values("fronthaul.mtu=9000", "fronthaul.mtu=1500"),
                         [](const auto& one) { return one.index == 0 ? "Jumbo" : "Standard"; });

}  // namespace
}  // namespace ranpool::rig::sim
