#include "server/liveness/liveness.h"

#include <gtest/gtest.h>

#include "server/liveness/heartbeats.h"
#include "support/fake_host.h"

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

/// The heartbeats of a server whose two peers have each sent one that was polled 80 us after it came.
class PolledSilence : public testing::Test {
 protected:
  static constexpr NodeId kOther = NodeId::server(2);
  static constexpr Nanos kLastCame = millis(5000);
  static constexpr Nanos kUnpolled = micros(80);

  PolledSilence() {
    liveness.set_stage(0, Liveness::Stage::kServing);
    for (const NodeId peer : {kPeer, kOther}) hear(peer, kLastCame - kHeartbeat, 1);
    heartbeats.on_time(kLastCame - kHeartbeat + 1);
    heartbeats.on_time(kLastCame);
    for (const NodeId peer : {kPeer, kOther}) hear(peer, kLastCame, kUnpolled);
  }
  static protocol::Settings three_servers() {
    protocol::Settings three;
    three.servers = 3;
    three.shards = 1;
    return three;
  }
  void hear(NodeId peer, Nanos came, Nanos unpolled) {
    fake::Host its_host;
    protocol::Context context(settings, peer, its_host, 4096, 0, settings.shards);
    context.now = came - kTransit;
    protocol::Outbox outbox(context, NodeId::server(0));
    outbox.add(protocol::Hello{.hears_you = true, .more_follow = true});
    outbox.flush();
    fake::Packet& packet = its_host.sent.at(0);
    packet.envelope.boot = its_host.boot();
    heartbeats.on_datagram({packet.envelope, packet.messages(), came + unpolled, nullptr, unpolled},
                           came + unpolled);
  }
  /// From when its last heartbeat came. It gets each turn that it asks for.
  Nanos suspected_after(Nanos now) {
    for (Nanos wake = now; !liveness.state(kPeer).suspect && wake < kLastCame + millis(1);)
      wake = heartbeats.on_time(now = wake);
    return now - kLastCame;
  }

  protocol::Settings settings = three_servers();
  fake::Host host;
  Liveness liveness{settings, NodeId::server(0), [](int /*part*/) {}};
  std::atomic<Nanos> overhead = 0;
  Heartbeats heartbeats{settings, NodeId::server(0), host, liveness, overhead};
};

TEST_F(PolledSilence, CountsFromTheArrivalOnceAnotherPeerIsHeard) {
  heartbeats.on_time(kLastCame + kUnpolled);
  hear(kOther, kLastCame + micros(125), micros(5));
  const Nanos after = suspected_after(kLastCame + micros(130));
  EXPECT_GE(after, settings.silence);
  EXPECT_LE(after, settings.silence + micros(15));
}

TEST_F(PolledSilence, CountsFromThePollIfAllPeersFallSilent) {
  EXPECT_EQ(suspected_after(kLastCame + kUnpolled), kUnpolled + settings.silence);
}

}  // namespace
}  // namespace ranpool::server
