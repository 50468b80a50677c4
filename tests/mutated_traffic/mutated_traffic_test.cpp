// The node fuzzers' harness on fixed seeds, for builds without libFuzzer.
#include <gtest/gtest.h>

#include "fuzz/player.h"

namespace ranpool::fuzz {
namespace {

constexpr int kRecordings = 30;
constexpr int kMutantsPerRecording = 12;

class MutatedTraffic : public testing::TestWithParam<NodeKind> {};

TEST_P(MutatedTraffic, RecordingsReachTheNodesRealWork) {
  int reached = 0;
  for (int seed = 0; seed < kRecordings; ++seed)
    reached += Player(GetParam(), record(GetParam(), seed)).successes() > 0 ? 1 : 0;
  EXPECT_GT(reached, kRecordings / 2);
}

TEST_P(MutatedTraffic, BreaksNoRule) {
  for (int seed = 0; seed < kRecordings; ++seed) {
    Random random(seed);
    Script script = record(GetParam(), seed);
    const auto change_a_byte = [&](std::vector<std::uint8_t>& datagram) {
      // Headers are near the start, and samples do not matter.
      std::uint8_t& byte = datagram[random() % std::min<std::size_t>(datagram.size(), 128)];
      byte = random() % 2 == 0 ? random() : byte ^ 1 << random() % 8;
    };
    for (int mutant = 0; mutant < kMutantsPerRecording; ++mutant) {
      for (int change = 0; change < 6; ++change) script.mutate(random, change_a_byte);
      EXPECT_NO_THROW(Player(GetParam(), script)) << "seed " << seed << ", mutant " << mutant;
    }
  }
}

TEST(FuzzHarness, NoticesPlantedBugs) {
  using protocol::PlantedBug;
  for (const auto& [kind, bug] : {std::pair(NodeKind::kServer, PlantedBug::kAckBeforeCopy),
                                  std::pair(NodeKind::kUpper, PlantedBug::kDeliverPastMark),
                                  std::pair(NodeKind::kUpper, PlantedBug::kSkipGaps)}) {
    int noticed = 0;
    for (int seed = 0; seed < kRecordings && noticed == 0; ++seed) {
      Script script = record(kind, seed);
      script.planted_bug = bug;
      try {
        const Player player(kind, script);
      } catch (const std::logic_error&) {
        ++noticed;
      }
    }
    EXPECT_EQ(noticed, 1) << static_cast<int>(bug);
  }
}

INSTANTIATE_TEST_SUITE_P(, MutatedTraffic,
                         testing::Values(NodeKind::kServer, NodeKind::kSite, NodeKind::kUpper),
                         [](const auto& kind) {
                           const std::string name = NodeId(kind.param, 0).name();
                           return name.substr(0, name.find('-'));
                         });

}  // namespace
}  // namespace ranpool::fuzz
