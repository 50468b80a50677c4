// When a server decodes what its partner granted.

#include "server/small_pool.h"

namespace ranpool::server {
namespace {

using namespace protocol;  // NOLINT(google-build-using-namespace): these tests play its messages
using node::Counter;

/// The owner lives and gets no samples, and the test plays its results.
class LateOwner : public SmallPool {
 protected:
  /// The standby gets the result of each block at that time after the hedge's, if there is one.
  void play(const std::vector<std::optional<Nanos>>& results) {
    for (UserId user = 0; user < results.size(); ++user) cell.add(kSlot, user, 0);
    stage.passes = [](const fake::Packet& packet, NodeId to) {
      return to != kOwner || !packet.has(fronthaul::kSamples);
    };
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (!results[index]) continue;
      stage.run_until(hedge + *results[index]);
      stage.say({kOwner}, kStandby, Done{{kSlot, 0, static_cast<std::uint16_t>(index)}, Done::Step::kPassed});
    }
  }
  std::int64_t hedged_by(Nanos time) {
    stage.run_until(time);
    return stage.counter(kStandby, Counter::hedged_blocks);
  }

  const Timing timing{stage.settings};
  const Nanos hedge = slot_start(kSlot) + timing.hedge;
  const Nanos last_result = slot_start(kSlot) + timing.last_result;
};

TEST_F(LateOwner, IsNotRepeatedIfItsResultsComeBeforeTheHedge) {
  play({micros(-400), micros(-50), micros(-1)});
  EXPECT_EQ(hedged_by(last_result), 0);
}

TEST_F(LateOwner, IsCoveredAtTheTimeOfTheHedgeForWhatHasNoResult) {
  play({micros(-400), {}, {}});
  EXPECT_EQ(hedged_by(hedge - 1), 0);
  EXPECT_EQ(hedged_by(hedge), 2);
  EXPECT_EQ(end_of(kSlot, 2), history::End::kAcked);
}

}  // namespace
}  // namespace ranpool::server
