#include "live/senders.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace ranpool::live {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
// A process that has just started knows no sender's newest, so only its own clock tells it of a recording.
// This leaves room for peers that have yet to follow a jump of the pool's time.
constexpr Nanos kOldestFresh = millis(2000);

}  // namespace

Senders::Senders(std::vector<NodeId> receivers) : receivers_(std::move(receivers)) {
  std::ranges::sort(receivers_);
}

std::size_t Senders::index_of(const node::Envelope& envelope) const {
  if (receivers_.size() <= 1) return envelope.from.raw();
  // Only sites share a process, and no datagram is for two of them.
  const std::size_t receiver = std::ranges::lower_bound(receivers_, envelope.to) - receivers_.begin();
  return receiver % receivers_.size() * kEntries + envelope.from.raw();
}

void Senders::begin_life(std::size_t index, const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  Entry& sender = entry(index);
  const std::scoped_lock lock(new_lives_);
  if (envelope.keying <= sender.keying && envelope.life <= sender.lives[sender.newest].life) return;
  OfLife& next = sender.lives[sender.newest ^ 1];
  next.life = 0;
  sender.boot = envelope.boot;
  sender.first_arrived = sender.last_arrived = datagram.arrived;
  next.last_sent = envelope.sent;
  next.least_delay = datagram.arrived - envelope.sent;
  next.life = envelope.life;
  sender.newest ^= 1;
  if (sender.keying.exchange(envelope.keying) != envelope.keying) sender.lives[sender.newest ^ 1].life = 0;
  if (!std::exchange(sender.is_listed, true)) {
    sender.next_listed = first_listed_;
    first_listed_ = index + 1;
  }
}

Senders::Age Senders::judge(const node::Datagram& datagram, Nanos own_arrival) {
  const node::Envelope& envelope = datagram.envelope;
  if (envelope.sent <= kLongAgo || envelope.sent >= kNever) return Age::kReplay;
  const std::size_t index = index_of(envelope);
  Entry& sender = entry(index);
  const std::uint16_t keying = sender.keying;
  if (envelope.keying < keying) return Age::kReplay;
  const auto fresh_if_within = [&](Nanos age) {
    return envelope.sent > own_arrival - age ? Age::kFresh : Age::kUnproven;
  };
  const auto replay_unless_just_after = [&](Nanos arrived) {
    return datagram.arrived > arrived + kReplayAge ? Age::kReplay : Age::kUnproven;
  };
  // Such a time says only that it is from before its sender had the pool's.
  if (!node::AirClock::is_set(envelope.sent)) {
    if (envelope.keying == keying && envelope.boot == sender.boot)
      return replay_unless_just_after(sender.first_arrived);
    return node::AirClock::is_set(own_arrival) ? Age::kUnproven : Age::kFresh;
  }
  OfLife& newest = sender.lives[sender.newest];
  const Life life = newest.life.load(kRelaxed);
  if (envelope.life > life || envelope.keying > keying) {
    begin_life(index, datagram);
    return fresh_if_within(kOldestFresh);
  }
  // The node answers another start, and a site may follow it.
  if (envelope.boot != sender.boot) return fresh_if_within(kReplayAge);
  const Nanos last_sent = newest.last_sent.load(std::memory_order_acquire);
  if (envelope.life < life || envelope.sent < last_sent - kReplayAge) return Age::kReplay;
  if (envelope.sent > last_sent) {
    // In this order, since another shard may have a datagram of the same instant.
    sender.last_arrived.store(datagram.arrived, kRelaxed);
    newest.last_sent.store(envelope.sent, std::memory_order_release);
  }
  const Nanos delay = datagram.arrived - envelope.sent;
  if (delay < newest.least_delay.load(kRelaxed)) newest.least_delay.store(delay, kRelaxed);
  return envelope.sent > last_sent ? fresh_if_within(kOldestFresh)
                                   : replay_unless_just_after(sender.last_arrived.load(kRelaxed));
}

std::vector<Senders::Heard> Senders::heard() const {
  std::map<std::pair<NodeId, Life>, Heard> by_life;
  for (std::size_t listed = first_listed_; listed != 0; listed = entry(listed - 1).next_listed) {
    const NodeId sender = NodeId::from_raw(static_cast<std::uint16_t>(listed - 1));
    for (const OfLife& one : entry(listed - 1).lives) {
      const Heard heard{sender, one.life, one.last_sent, one.least_delay};
      if (heard.life == 0 || one.life != heard.life) continue;
      Heard& merged = by_life.try_emplace({sender, heard.life}, heard).first->second;
      merged.last_sent = std::max(merged.last_sent, heard.last_sent);
      merged.least_delay = std::min(merged.least_delay, heard.least_delay);
    }
  }
  std::vector<Heard> all;
  all.reserve(by_life.size());
  for (const auto& [life, heard] : by_life) all.push_back(heard);
  return all;
}

}  // namespace ranpool::live
