#include "live/senders.h"

#include <mutex>

namespace ranpool::live {
namespace {
constexpr auto kRelaxed = std::memory_order_relaxed;
}

bool Senders::admit(const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  if (envelope.sent <= kLongAgo || envelope.sent >= kNever) return false;
  // Such a time says nothing of the datagram's age.
  if (!node::AirClock::is_set(envelope.sent)) return true;
  const Nanos delay = datagram.arrived - envelope.sent;
  Entry& sender = entry(envelope.from.raw());
  OfLife& newest = sender.lives[sender.newest];
  const Life life = newest.life.load(kRelaxed);
  if (envelope.life > life) {
    const std::scoped_lock lock(new_lives_);
    if (envelope.life <= sender.lives[sender.newest].life) return true;
    OfLife& next = sender.lives[sender.newest ^ 1];
    next.life = 0;
    sender.boot = envelope.boot;
    next.last_sent = envelope.sent;
    next.least_delay = delay;
    next.life = envelope.life;
    sender.newest ^= 1;
    return true;
  }
  if (envelope.boot != sender.boot) return true;
  const Nanos last_sent = newest.last_sent.load(kRelaxed);
  if (envelope.life < life || envelope.sent < last_sent - kReplayAge) return false;
  if (envelope.sent > last_sent) newest.last_sent.store(envelope.sent, kRelaxed);
  if (delay < newest.least_delay.load(kRelaxed)) newest.least_delay.store(delay, kRelaxed);
  return true;
}

std::vector<Senders::Heard> Senders::heard() const {
  std::vector<Heard> all;
  for (std::size_t raw = 0; raw < kEntries; ++raw) {
    for (const OfLife& one : entry(raw).lives) {
      const Life life = one.life;
      if (life == 0) continue;
      const Heard heard{NodeId::from_raw(static_cast<std::uint16_t>(raw)), life, one.last_sent,
                        one.least_delay};
      if (one.life == life) all.push_back(heard);
    }
  }
  return all;
}

}  // namespace ranpool::live
