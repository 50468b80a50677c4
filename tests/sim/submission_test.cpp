#include <gtest/gtest.h>

#include "sim/watch.h"
#include "support/submission_parts.h"

namespace ranpool::rig::sim {
namespace {

using node::Counter;
using protocol::SubmissionPart;

constexpr Slot kStruck = 60;

Scenario full_downlink(const std::vector<std::string>& more = {}) {
  std::vector<std::string> overrides = {"sites=3", "carrier.prbs=273", "traffic.uplink_load=0.05",
                                        "traffic.downlink_load=0.6", "duration_s=0.04"};
  overrides.insert(overrides.end(), more.begin(), more.end());
  return one_site("", overrides);
}

class OwnersCrash : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Dus, OwnersCrash, testing::Bool());

// The pool's dealer is another, so that no spare link bytes die with the owner.
TEST_P(OwnersCrash, BlanksNoSlotWheneverItComes) {
  const Scenario scenario =
      GetParam() ? full_downlink({"pool.dus=true", "pool.uppers=3", "simulation.shared_storage=false"})
                 : full_downlink();
  // A DU's first few slots are blank with no crash too.
  const auto at_the_start = Simulator(scenario).check().json["downlink"]["blank"];
  std::size_t asked = 0;
  for (Nanos at = 0; at < kSlotTime; at += micros(20)) {
    Simulator simulator(scenario);
    simulator.set_tap([&](const Packet& packet, Delivery& /*delivery*/) {
      asked += entries<protocol::Resubmit>(packet).size();
    });
    simulator.run_until(slot_start(kStruck) + at);
    simulator.kill(NodeId::server(2));
    const Report report = simulator.check();
    EXPECT_TRUE(report.safe) << at;
    EXPECT_EQ(report.json["downlink"]["blank"], at_the_start) << at;
  }
  EXPECT_GT(asked, 0);
}

TEST(Submissions, OfAFalseSizeAreBlankAndNoOthers) {
  for (const int lie : {-5000, -1, 1, 5000}) {
    Simulator simulator(full_downlink());
    std::set<std::pair<Slot, int>> changed;
    simulator.set_tap([&](Packet& packet, Delivery& /*delivery*/) {
      fake::change_parts(packet.messages, [&](SubmissionPart& part) {
        if (part.of.slot < kStruck || part.eaxc != 1 || part.size.bytes < 6000) return;
        part.size.bytes += lie;
        changed.emplace(part.of.slot, part.of.site);
      });
    });
    const Report report = simulator.check();
    EXPECT_TRUE(report.safe) << lie;
    EXPECT_GT(changed.size(), 10);
    EXPECT_EQ(report.json["downlink"]["blank"], changed.size()) << lie;
    EXPECT_EQ(report.json["counters"]["bad_messages"], changed.size()) << lie;
  }
}

TEST(Submissions, ThatAreDamagedOnTheWayToTheOwnerAreSentByTheStandby) {
  Simulator simulator(full_downlink());
  std::uint64_t damaged = 0;
  simulator.set_tap([&](const Packet& packet, Delivery& delivery) {
    const std::vector<SubmissionPart> parts = entries<SubmissionPart>(packet);
    if (!parts.empty() && parts[0].of.slot % 10 == 9 && parts[0].of.pair.owner == kOwner &&
        delivery.to == kOwner)
      delivery.damage = ++damaged;
  });
  const Report report = simulator.check();
  EXPECT_TRUE(report.safe);
  EXPECT_GT(damaged, 5);
  EXPECT_GT(simulator.counter(kOwner, Counter::rejected_datagrams), 0);
  EXPECT_GT(report.json["counters"]["hedged_downlink"], 0);
  EXPECT_EQ(report.json["downlink"]["blank"], 0);
}

}  // namespace
}  // namespace ranpool::rig::sim
