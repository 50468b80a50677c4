#include "protocol/clock_check.h"

#include <gtest/gtest.h>

#include "support/fake_host.h"

namespace ranpool::protocol {
namespace {

/// One node's check, whose peers all have the true time and answer at once.
class PausedMachine : public testing::TestWithParam<NodeId> {
 protected:
  void step_host(Nanos by) {
    host_error += by;
    host.host_lead += by;
  }
  Nanos own_time() const { return true_time + host_error - host.host_lead; }
  void play_slot() {
    true_time += kSlotTime;
    context.now = own_time();
    check.tick();
    for (const fake::Packet& sent : std::exchange(host.sent, {})) {
      const Pong pong{sent.entries<Ping>().at(0).asked, true_time, host.boot()};
      const fake::Packet answer = fake::compose(settings, {sent.envelope.to}, GetParam(), true_time,
                                                [&](Outbox& outbox) { outbox.add(pong); })[0];
      check.on_datagram({answer.envelope, answer.messages(), context.now + micros(20)});
    }
  }

  const Settings settings = fake::small_pool();
  fake::Host host;
  Context context{settings, GetParam(), host, 4096, 0};
  ClockCheck check{context};
  Nanos true_time = millis(1000);
  Nanos host_error = 0;
};

TEST_P(PausedMachine, IsBackWithinARoundThoughItsHostsClockIsSteppedOften) {
  for (const int slots_between_steps : {1, 2, 3, 4}) {
    for (const Nanos pause : {millis(21), millis(30), millis(59)}) {
      for (Slot slot = 0; slot < slot_at(millis(50)); ++slot) play_slot();
      true_time += pause;
      host.host_lead += pause;
      for (Slot slot = 0; slot < slot_at(ClockCheck::kPeriod + millis(5)); ++slot) {
        if (slot % slots_between_steps == 0) step_host(host_error > 0 ? -micros(5) : micros(5));
        play_slot();
      }
      EXPECT_LE(std::abs(own_time() - true_time), micros(20)) << slots_between_steps << ' ' << pause;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(EveryKind, PausedMachine,
                         testing::Values(NodeId::server(0), NodeId::site(0), NodeId::upper(0)));

/// A site at its servers' time, whose host is just too far out to be followed, as a slew leaves it. The
/// parameter is 1 if the host is ahead, and -1 if it is behind.
class HostJustTooFar : public testing::TestWithParam<int> {
 protected:
  HostJustTooFar() { host.host_lead = host_error; }
  Nanos own_error() const { return host_error - host.host_lead; }
  void play(Nanos ping_takes, Nanos pong_takes) {
    for (const Nanos end = true_time + millis(1100); true_time < end; true_time += kSlotTime) {
      context.now = true_time + own_error();
      check.tick();
      for (const fake::Packet& sent : std::exchange(host.sent, {})) {
        const Nanos said = true_time + servers_error + ping_takes;
        const Pong pong{sent.entries<Ping>().at(0).asked, said, host.boot()};
        const fake::Packet answer = fake::compose(settings, {sent.envelope.to}, context.self, said,
                                                  [&](Outbox& outbox) { outbox.add(pong); })[0];
        check.on_datagram({answer.envelope, answer.messages(), context.now + ping_takes + pong_takes});
      }
    }
  }

  const Settings settings{.sites = 3, .servers = 3, .uppers = 1};
  fake::Host host;
  Context context{settings, NodeId::site(0), host, 4096, 0};
  ClockCheck check{context};
  Nanos true_time = millis(1000);
  const Nanos host_error = GetParam() * (ClockCheck::kNear + micros(344));
  Nanos servers_error = 0;
};

TEST_P(HostJustTooFar, IsNotTakenForNearBecauseOfADelay) {
  play(micros(410 + GetParam() * 400), micros(410 - GetParam() * 400));
  EXPECT_EQ(own_error(), 0);
}

TEST_P(HostJustTooFar, IsFollowedOnceTheServersAreNearIt) {
  play(micros(10), micros(10));
  EXPECT_EQ(own_error(), 0);
  servers_error = GetParam() * micros(400);
  play(micros(10), micros(10));
  EXPECT_EQ(own_error(), host_error);
}

INSTANTIATE_TEST_SUITE_P(Clocks, HostJustTooFar, testing::Values(1, -1));

class SiteAhead : public HostJustTooFar {};

// As after a reboot with a .lead file from a time when its host was behind.
TEST_P(SiteAhead, ComesBackThoughOnlyOneOfItsHostAndItsServersIsFarBehind) {
  for (const Nanos apart : {micros(2), micros(300), millis(15)}) {
    host.host_lead = -ClockCheck::kFar + GetParam() * apart / 2;
    servers_error = host_error - GetParam() * apart;
    play(micros(10), micros(10));
    EXPECT_EQ(own_error(), host_error) << apart;
  }
}

INSTANTIATE_TEST_SUITE_P(Clocks, SiteAhead, testing::Values(1, -1));

/// A server whose host is right, in a pool of three sites. Only site-0 answers, and its time is ahead.
class OneSitesWord : public testing::TestWithParam<Nanos> {
 protected:
  void play(Nanos span) {
    for (const Nanos end = true_time + span; true_time < end; true_time += kSlotTime) {
      context.now = true_time - host.host_lead;
      check->tick();
      for (const fake::Packet& sent : std::exchange(host.sent, {})) {
        if (sent.envelope.to != NodeId::site(0)) continue;
        const Nanos said = std::max(true_time, context.now) + GetParam();
        const Pong pong{sent.entries<Ping>().at(0).asked, said, host.boot()};
        const fake::Packet answer = fake::compose(settings, {sent.envelope.to}, context.self, said,
                                                  [&](Outbox& outbox) { outbox.add(pong); })[0];
        check->on_datagram({answer.envelope, answer.messages(), context.now + micros(20)});
      }
    }
  }

  const Settings settings{.sites = 3, .servers = 3, .uppers = 1};
  fake::Host host;
  Context context{settings, NodeId::server(0), host, 4096, 0};
  std::optional<ClockCheck> check{context};
  Nanos true_time = millis(1000);
};

TEST_P(OneSitesWord, LeadsNoServerAwayFromItsHost) {
  play(millis(2000));
  EXPECT_LE(-host.host_lead, ClockCheck::kNear);
}

TEST_P(OneSitesWord, GivesNoStartingServerAFarTime) {
  host.host_lead = true_time - node::AirClock().at(0);
  play(millis(900));
  EXPECT_LE(-host.host_lead, ClockCheck::kNear);
  play(millis(1100));
  EXPECT_LE(-host.host_lead, ClockCheck::kNear);
}

TEST_P(OneSitesWord, CountsAtAStartingServerOnlyAsFarAsItsDiskBacksIt) {
  for (const Nanos saved : {GetParam() / 2, GetParam()}) {
    host.saved_lead = {saved, 0};
    host.host_lead = true_time - node::AirClock().at(0);
    check.emplace(context);
    play(millis(2000));
    const bool is_backed = saved == GetParam() || GetParam() <= ClockCheck::kNear;
    EXPECT_EQ(node::AirClock::is_set(context.now), is_backed) << saved;
  }
}

INSTANTIATE_TEST_SUITE_P(Clocks, OneSitesWord, testing::Values(millis(15), millis(86'400'000)));

}  // namespace
}  // namespace ranpool::protocol
