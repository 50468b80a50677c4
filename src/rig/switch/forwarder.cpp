#include "rig/switch/forwarder.h"

#include <algorithm>
#include <functional>

#include "live/ethernet.h"
#include "live/idler.h"

namespace ranpool::rig {
namespace {

// Packets leave together, up to this much after their time and never before it. Only the kernel gains by
// more.
constexpr Nanos kReleaseInterval = micros(5);
constexpr Nanos kBundleReleaseInterval = micros(20);
// This stands for a server's card, which holds its interrupt back and joins what has come by then.
constexpr Nanos kTrainReleaseInterval = micros(50);
// A frame that must wait longer than this beyond the fibre's delay is copied, before its sender overwrites
// it.
constexpr Nanos kLongestInWire = micros(300);
// Damaged, replayed and long-delayed packets are held as copies. Beyond this much, more are not made.
constexpr std::size_t kMaxCopiedBytes = std::size_t{1} << 30;
constexpr std::size_t kUsuallyInFlight = 1 << 14;
constexpr std::size_t kMaxLeaving = 1024;
constexpr Nanos kCountInterval = millis(10);

Nanos release_interval(const Fabric& fabric, const Switch::Port& port) {
  if (fabric.wire != nullptr && (!port.uplink || fabric.wire->shape().dpdk)) return kReleaseInterval;
  return fabric.sends_bundles ? kBundleReleaseInterval
         : port.uplink        ? kTrainReleaseInterval
                              : kReleaseInterval;
}

}  // namespace

Forwarder::Forwarder(Fabric& fabric, const Switch::Port& port, std::optional<WireSide> wire, bool polls,
                     std::uint64_t seed)
    : fabric_(&fabric),
      port_(port),
      wire_(std::move(wire)),
      polls_(polls),
      release_interval_(release_interval(fabric, port)),
      router_(*fabric.scenario, fabric.links, seed),
      pieces_(LossLog::is_needed(*fabric.scenario) ? std::make_unique<Pieces>() : nullptr),
      store_(polls && reads_socket()),
      receiver_(*port.socket),
      sender_(*port.socket, fabric.routes, fabric.counters()),
      held_up_(fabric.scenario->settings.sites) {
  port.socket->accept_trains();
  for (int i = 0; i < live::Receiver::kBatch; ++i) {
    receiving_into_[i] = store_.take();
    receiver_.set_buffer(i, store_.data(receiving_into_[i]));
  }
  in_flight_.reserve(kUsuallyInFlight);
  leaving_.reserve(kMaxLeaving);
}

void Forwarder::discard() { reads_socket() ? port_.socket->discard() : wire_->discard(); }

void Forwarder::run(const live::Timebase& timebase, const std::atomic<bool>& stop) {
  timebase_ = timebase;
  Nanos next_count = kLongAgo;
  const auto wait = [this](live::WallNanos limit) {
    if (reads_socket()) return port_.socket->wait(limit);
    live::sleep_for(std::min(limit, timebase_.wall_span(live::Idler::kNap)));
  };
  live::Idler idler(wait, polls_);
  while (!stop.load(std::memory_order_relaxed)) {
    const Nanos start = timebase_.now();
    const bool received = reads_socket() ? read_socket() : read_wire();
    const bool released = release(received ? timebase_.now() : start);
    if (received || released) {
      busy_ += timebase_.now() - start;
      idler.note_work();
    } else {
      idler.idle(timebase_, next_release());
    }
    if (start >= next_count) {
      port_.stats.add_busy(timebase_.wall_span(busy_));
      fabric_->count(std::exchange(datagrams_in_, 0), std::exchange(datagrams_out_, 0),
                     timebase_.wall_span(std::exchange(busy_, 0)));
      next_count = start + kCountInterval;
    }
  }
}

bool Forwarder::read_socket() {
  const int packets = receiver_.receive();
  if (packets == 0) return false;
  Nanos now = 0;
  for (int i = 0; i < packets; ++i) {
    now = fabric_->in_order(port_.uplink, timebase_.at(receiver_.arrival(i)));
    PacketStore::Index& buffer = receiving_into_[i];
    receiver_.unpack(i, [&](Bytes packet) {
      live::for_each_datagram(packet, [&](Bytes datagram) {
        route({datagram, Held::In::kStore, static_cast<std::uint32_t>(buffer)}, now);
      });
    });
    store_.release(buffer);
    buffer = store_.take();
    receiver_.set_buffer(i, store_.data(buffer));
  }
  port_.stats.add(router_.take_stats(), now);
  note_delay(timebase_.at(receiver_.arrival(0)), timebase_.now());
  return true;
}

bool Forwarder::read_wire() {
  const std::span<const WireSide::Arrival> arrivals = wire_->receive();
  if (arrivals.empty()) return false;
  Nanos now = 0;
  live::WallNanos stamp = 0;
  live::WallNanos earliest = arrivals.front().time;
  for (const WireSide::Arrival& arrival : arrivals) {
    if (std::exchange(stamp, arrival.time) != arrival.time)
      now = fabric_->in_order(port_.uplink, timebase_.at(stamp));
    earliest = std::min(earliest, stamp);
    route({arrival.packet, Held::In::kWire, arrival.frame.offset, arrival.frame.lap}, now);
  }
  port_.stats.add(router_.take_stats(), now);
  note_delay(timebase_.at(earliest), timebase_.now());
  return true;
}

void Forwarder::route(const Held& packet, Nanos now) {
  ++datagrams_in_;
  const std::optional<node::Envelope> envelope = live::envelope_of_packet(packet.bytes);
  if (!envelope) return;
  held_up_.add(envelope->from, envelope->to);
  if (auto& capture = fabric_->capture;
      capture && !live::is_piece(packet.bytes) && capture->wants(*envelope, now))
    capture->add(packet.bytes, now);
  const Nanos kept_until = now + fabric_->scenario->settings.fibre_delay + kLongestInWire;
  for (const Delivery& delivery : router_.route(*envelope, packet.bytes.size(), now)) {
    const bool stays = packet.in == Held::In::kWire ? delivery.at <= kept_until : !store_.is_short();
    const std::optional<Held> held =
        stays && delivery.damage == 0 && !delivery.replayed ? packet : copy_of(packet.bytes, delivery.damage);
    if (!held) continue;
    if (held->in == Held::In::kStore) store_.retain(static_cast<PacketStore::Index>(held->place));
    in_flight_.push_back({delivery.at, next_order_++, *held, envelope->from, delivery.to, envelope->shard});
    std::push_heap(in_flight_.begin(), in_flight_.end(), std::greater{});
  }
  if (pieces_) note_loss(*envelope, packet.bytes);
}

void Forwarder::note_loss(const node::Envelope& envelope, Bytes packet) {
  if (!live::is_piece(packet)) {
    if (router_.harmed()) fabric_->record_loss(envelope, packet);
    return;
  }
  std::pair<NodeId, std::array<std::uint8_t, node::kNonceBytes>> name{envelope.from, {}};
  copy_bytes(packet.subspan(node::kNonceOffset, node::kNonceBytes), name.second.data());
  if (router_.harmed()) pieces_->harmed.insert(name);
  if (const Buffer whole = pieces_->joiner.add(packet); whole && pieces_->harmed.erase(name) > 0)
    fabric_->record_loss(envelope, whole.bytes());
}

std::optional<Forwarder::Held> Forwarder::copy_of(Bytes bytes, std::uint64_t damage) {
  if (copied_bytes_ > kMaxCopiedBytes) return std::nullopt;
  copied_bytes_ += bytes.size();
  if (unused_copies_.empty()) {
    unused_copies_.push_back(static_cast<std::uint32_t>(copies_.size()));
    copies_.emplace_back();
  }
  const std::uint32_t number = unused_copies_.back();
  unused_copies_.pop_back();
  copies_[number].assign(bytes.begin(), bytes.end());
  apply_damage(damage, copies_[number]);
  return Held{copies_[number], Held::In::kCopy, number};
}

Nanos Forwarder::next_release() const {
  return in_flight_.empty() ? kNever : std::max(in_flight_.front().at, last_release_ + release_interval_);
}

bool Forwarder::release(Nanos now) {
  if (now < next_release()) return false;
  last_release_ = now;
  const Nanos due = in_flight_.front().at;
  while (!in_flight_.empty() && in_flight_.front().at <= now && leaving_.size() < kMaxLeaving) {
    std::pop_heap(in_flight_.begin(), in_flight_.end(), std::greater{});
    send(in_flight_.back());
    leaving_.push_back(in_flight_.back().packet);
    in_flight_.pop_back();
  }
  const auto overflows = static_cast<std::int64_t>(wire_ ? wire_->flush() : 0);
  sender_.flush();
  if (overflows > 0) fabric_->counters().add_unsent(overflows, ENOBUFS);
  note_delay(due, timebase_.now());
  for (const Held& packet : leaving_) let_go(packet);
  datagrams_out_ += static_cast<std::int64_t>(leaving_.size());
  leaving_.clear();
  return true;
}

void Forwarder::send(const InFlight& flight) {
  const Held& packet = flight.packet;
  held_up_.add(flight.from, flight.to);
  if (const auto queue = wire_ ? fabric_->wire->queue_of(flight.to, flight.shard) : std::nullopt) {
    if (packet.in != Held::In::kWire) return wire_->copy(*queue, packet.bytes);
    const auto length = static_cast<std::uint32_t>(live::kEthernetHeaderBytes + packet.bytes.size());
    wire_->pass(*queue, {.lap = packet.lap, .length = length, .offset = packet.place});
  } else if (const auto destination = fabric_->routes.direct(flight.to);
             destination != live::Routes::kNowhere) {
    sender_.add(destination, packet.bytes);
  }
}

void Forwarder::let_go(const Held& packet) {
  if (packet.in == Held::In::kStore) store_.release(static_cast<PacketStore::Index>(packet.place));
  if (packet.in != Held::In::kCopy) return;
  copied_bytes_ -= packet.bytes.size();
  copies_[packet.place] = std::vector<std::uint8_t>();
  unused_copies_.push_back(packet.place);
}

void Forwarder::note_delay(Nanos due, Nanos done) {
  held_up_.finish(due, done, [&](const history::Late& late) { fabric_->record(late); });
}

}  // namespace ranpool::rig
