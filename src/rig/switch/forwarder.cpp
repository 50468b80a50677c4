#include "rig/switch/forwarder.h"

#include <algorithm>
#include <functional>

#include "live/idler.h"
#include "live/udp_port.h"

namespace ranpool::rig {
namespace {

// Datagrams leave together, up to this much after their time and never before it.
constexpr Nanos kReleaseInterval = micros(20);
// Damaged and replayed datagrams are held as copies. Beyond this much, more are not made.
constexpr std::size_t kMaxCopiedBytes = std::size_t{1} << 30;
constexpr std::size_t kUsuallyInFlight = 1 << 14;
constexpr std::size_t kMaxLeaving = 1024;
constexpr Nanos kCountInterval = millis(10);

}  // namespace

Forwarder::Forwarder(Fabric& fabric, const Switch::Port& port, bool polls, std::uint64_t seed)
    : fabric_(&fabric),
      port_(port),
      polls_(polls),
      router_(*fabric.scenario, fabric.links, seed),
      store_(polls),
      receiver_(*port.socket),
      sender_(*port.socket, fabric.routes, fabric.counters()) {
  for (int i = 0; i < live::Receiver::kBatch; ++i) {
    receiving_into_[i] = store_.take();
    receiver_.set_buffer(i, store_.data(receiving_into_[i]));
  }
  in_flight_.reserve(kUsuallyInFlight);
  leaving_.reserve(kMaxLeaving);
}

void Forwarder::run(const live::Timebase& timebase, const std::atomic<bool>& stop) {
  timebase_ = timebase;
  Nanos next_count = kLongAgo;
  live::UdpPort waiter(*port_.socket, fabric_->routes, fabric_->counters(), false);
  live::Idler idler(waiter, polls_);
  while (!stop.load(std::memory_order_relaxed)) {
    const Nanos start = timebase_.now();
    const int received = receive();
    const bool released = release(received > 0 ? timebase_.now() : start);
    if (received > 0 || released) {
      busy_ += timebase_.now() - start;
      idler.note_work();
    } else {
      idler.idle(timebase_, next_release());
    }
    if (start >= next_count) {
      fabric_->count(std::exchange(datagrams_in_, 0), std::exchange(datagrams_out_, 0),
                     timebase_.wall_span(std::exchange(busy_, 0)));
      next_count = start + kCountInterval;
    }
  }
}

int Forwarder::receive() {
  const int packets = receiver_.receive();
  if (packets == 0) return 0;
  Nanos now = 0;
  for (int i = 0; i < packets; ++i) {
    now = fabric_->in_order(port_.uplink, timebase_.at(receiver_.arrival(i)));
    PacketStore::Index& buffer = receiving_into_[i];
    live::for_each_datagram(receiver_.packet(i), [&](Bytes datagram) { route(datagram, buffer, now); });
    store_.release(buffer);
    buffer = store_.take();
    receiver_.set_buffer(i, store_.data(buffer));
  }
  port_.stats.add(router_.take_stats(), now);
  note_delay(timebase_.at(receiver_.arrival(0)), timebase_.now());
  return packets;
}

void Forwarder::route(Bytes datagram, PacketStore::Index buffer, Nanos now) {
  ++datagrams_in_;
  const std::optional<node::Envelope> envelope = node::read_envelope(datagram);
  if (!envelope) return;
  if (auto& capture = fabric_->capture; capture && capture->wants(*envelope, now))
    capture->add(datagram, now);
  for (const Delivery& delivery : router_.route(*envelope, datagram.size(), now)) {
    InFlight flight{delivery.at, next_order_++, datagram, fabric_->routes.direct(delivery.to), buffer, {}};
    if (flight.destination == live::Routes::kNowhere) continue;
    if (delivery.damage != 0 || delivery.replayed || store_.is_short()) {
      if (copied_bytes_ > kMaxCopiedBytes) continue;
      copied_bytes_ += datagram.size();
      flight.copy = std::make_unique<std::uint8_t[]>(datagram.size());
      const MutableBytes copy(flight.copy.get(), datagram.size());
      copy_bytes(datagram, copy.data());
      apply_damage(delivery.damage, copy);
      flight.datagram = copy;
    } else {
      store_.retain(buffer);
    }
    in_flight_.push_back(std::move(flight));
    std::push_heap(in_flight_.begin(), in_flight_.end(), std::greater{});
  }
}

Nanos Forwarder::next_release() const {
  return in_flight_.empty() ? kNever : std::max(in_flight_.front().at, last_release_ + kReleaseInterval);
}

bool Forwarder::release(Nanos now) {
  if (now < next_release()) return false;
  last_release_ = now;
  while (!in_flight_.empty() && in_flight_.front().at <= now && leaving_.size() < kMaxLeaving) {
    std::pop_heap(in_flight_.begin(), in_flight_.end(), std::greater{});
    const InFlight& flight = leaving_.emplace_back(std::move(in_flight_.back()));
    in_flight_.pop_back();
    sender_.add(flight.destination, flight.datagram);
  }
  sender_.flush();
  note_delay(leaving_.front().at, timebase_.now());
  for (const InFlight& flight : leaving_) {
    if (flight.copy) {
      copied_bytes_ -= flight.datagram.size();
    } else {
      store_.release(flight.buffer);
    }
  }
  datagrams_out_ += static_cast<std::int64_t>(leaving_.size());
  leaving_.clear();
  return true;
}

void Forwarder::note_delay(Nanos due, Nanos done) {
  if (const auto late = lateness_.note(due, done)) fabric_->record(*late);
}

}  // namespace ranpool::rig
