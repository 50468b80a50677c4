#include "live/udp_port.h"

namespace ranpool::live {
namespace {

// For packets that a node keeps. Beyond that it copies what it needs.
constexpr std::size_t kArenaBytes = std::size_t{40} << 20;
// A packet that fills less of its buffer than this is cheaper to copy from than to pin the buffer for.
constexpr std::size_t kLeastShareLent = 32;

}  // namespace

UdpPort::UdpPort(const Socket& socket, const Routes& routes, node::Counters& counters, bool prefault)
    : socket_(&socket),
      routes_(&routes),
      buffer_bytes_(routes.gets_bundles() ? Receiver::kBufferBytes : routes.packet_bytes()),
      arena_(kArenaBytes, prefault ? kArenaBytes : 0),
      overflow_(Receiver::kBatch * Receiver::kBufferBytes, prefault),
      receiver_(socket),
      burst_(prefault),
      sender_(socket, routes, counters) {
  for (int i = 0; i < Receiver::kBatch; ++i) {
    set_buffer(i, arena_.buffer(buffer_bytes_));
    receiver_.set_overflow(i, overflow(i).subspan(buffer_bytes_));
  }
}

void UdpPort::set_buffer(int index, Buffer buffer) {
  receiver_.set_buffer(index, buffer.data(), buffer_bytes_);
  buffers_[index] = std::move(buffer);
}

MutableBytes UdpPort::overflow(int index) const {
  return overflow_.bytes().subspan(index * Receiver::kBufferBytes, Receiver::kBufferBytes);
}

std::span<const Received> UdpPort::receive() {
  burst_.clear();
  for (int i = 0; i < packets_; ++i) {
    if (buffers_[i].is_shared()) set_buffer(i, std::move(spares_[i]));
  }
  packets_ = receiver_.receive();
  for (int i = 0; i < packets_; ++i) unpack(i);
  return burst_.datagrams();
}

void UdpPort::unpack(int index) {
  Bytes packet = receiver_.packet(index);
  const Buffer* memory = nullptr;
  if (receiver_.size(index) > packet.size()) {
    copy_bytes(packet, overflow(index).data());
    packet = overflow(index).first(receiver_.size(index));
  } else if (packet.size() * kLeastShareLent >= buffer_bytes_) {
    if (!spares_[index]) spares_[index] = arena_.buffer(buffer_bytes_);
    if (spares_[index]) memory = &buffers_[index];
  }
  const WallNanos arrived = receiver_.arrival(index);
  const std::size_t segment = receiver_.segment_bytes(index);
  for (; packet.size() > segment; packet = packet.subspan(segment))
    burst_.add(packet.first(segment), arrived, memory);
  burst_.add(packet, arrived, memory);
}

void UdpPort::send(const node::Envelope& envelope, Bytes datagram) {
  for (const Routes::Destination hop : routes_->first_hops(envelope)) {
    if (hop != Routes::kNowhere) sender_.add(hop, datagram);
  }
}

}  // namespace ranpool::live
