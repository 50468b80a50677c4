#include "ru/pause_guard.h"

#include <gtest/gtest.h>

#include "support/fake_host.h"

namespace ranpool::ru {
namespace {

class Paused : public testing::Test {
 protected:
  /// At the gate of that slot, of a server that is so far ahead.
  void ask_and_hear(Slot slot, Nanos ahead) {
    context.now = slot_start(slot) + context.timing.gate;
    guard.ask();
    const fake::Packet sent = host.sent.back();
    const Nanos there = context.now + ahead + micros(80);
    const protocol::Pong pong{sent.entries<protocol::Ping>().at(0).asked, there, host.boot()};
    const fake::Packet answer = fake::compose(settings, {sent.envelope.to}, context.self, there,
                                              [&](protocol::Outbox& outbox) { outbox.add(pong); })[0];
    clock.on_datagram({answer.envelope, answer.messages(), context.now + micros(160)});
  }

  const protocol::Settings settings = fake::small_pool();
  fake::Host host;
  protocol::Context context{settings, NodeId::site(0), host, 4096, 0};
  protocol::ClockCheck clock{context};
  PauseGuard guard{context, clock};
};

TEST_F(Paused, AnAnswerAllowsOneSlot) {
  EXPECT_FALSE(guard.allows(2001));
  ask_and_hear(2000, 0);
  EXPECT_TRUE(guard.allows(2001));
  EXPECT_FALSE(guard.allows(2002));
}

TEST_F(Paused, AnAnswerThatShowsThePauseAllowsNone) {
  ask_and_hear(2000, millis(2));
  EXPECT_FALSE(guard.allows(2001));
}

}  // namespace
}  // namespace ranpool::ru
