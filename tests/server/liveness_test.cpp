#include "server/liveness/liveness.h"

#include <gtest/gtest.h>

namespace ranpool::server {
namespace {

constexpr NodeId kPeer = NodeId::server(1);
constexpr Nanos kTransit = micros(12);
constexpr Nanos kHeartbeat = micros(100);
constexpr Nanos kPollInterval = micros(93);

/// A peer's heartbeats, at a server that dates them only by its polls.
class PolledArrivals : public testing::Test {
 protected:
  /// Returns by how much the last is taken to have come later than it did.
  Nanos hear(int count, Nanos clock_lead) {
    for (; count > 0; --count) {
      sent += kHeartbeat;
      const Nanos polled = ((sent + kTransit) / kPollInterval + 1) * kPollInterval;
      liveness.hear({.envelope = {.from = kPeer, .life = 1, .sent = sent + clock_lead},
                     .arrived = polled,
                     .arrival_doubt = kPollInterval},
                    polled);
    }
    return liveness.came(kPeer) - sent - kTransit;
  }
  void expect_well_dated(Nanos clock_lead) {
    for (int beat = 0; beat < 100; ++beat) {
      const Nanos error = hear(1, clock_lead);
      ASSERT_GE(error, 0) << "it would be suspected too soon";
      ASSERT_LE(error, micros(15));
    }
  }

  protocol::Settings settings;
  Liveness liveness{settings, NodeId::server(0), [](int /*part*/) {}};
  Nanos sent = millis(5000);
};

TEST_F(PolledArrivals, AreDatedByTheSendersClockWhateverItShows) {
  EXPECT_GE(hear(1, micros(-700)), 0);
  hear(40, micros(-700));
  expect_well_dated(micros(-700));
}

TEST_F(PolledArrivals, FollowAStepOfThatClockEitherWay) {
  for (const Nanos lead : {micros(0), micros(700), micros(-300)}) {
    hear(300, lead);
    expect_well_dated(lead);
  }
}

}  // namespace
}  // namespace ranpool::server
