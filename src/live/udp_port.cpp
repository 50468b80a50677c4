#include "live/udp_port.h"

namespace ranpool::live {
namespace {
// For packets that a node keeps. Beyond that it copies what it needs.
constexpr std::size_t kArenaBytes = std::size_t{40} << 20;
}  // namespace

UdpPort::UdpPort(const Socket& socket, const Routes& routes, node::Counters& counters, bool prefault,
                 const Socket* groups)
    : socket_(&socket),
      groups_(groups),
      routes_(&routes),
      arena_(kArenaBytes, prefault ? kArenaBytes : 0),
      burst_(prefault),
      sender_(socket, routes, counters) {
  const std::size_t buffer_bytes = routes.gets_bundles() ? Receiver::kBufferBytes : routes.packet_bytes();
  for (const Socket* one : {socket_, groups_}) {
    if (one != nullptr) intakes_.emplace_back(*one, arena_, buffer_bytes, prefault);
  }
}

std::span<const Received> UdpPort::receive() {
  burst_.clear();
  for (UdpIntake& intake : intakes_) intake.receive(burst_);
  return burst_.datagrams();
}

void UdpPort::send(const node::Envelope& envelope, Bytes datagram) {
  if (const std::optional<Address> group = routes_->group_of(envelope))
    return sender_.add(group->native(), datagram);
  for (const Routes::Destination hop : routes_->first_hops(envelope)) {
    if (hop != Routes::kNowhere) sender_.add(hop, datagram);
  }
}

void UdpPort::discard() {
  socket_->discard();
  if (groups_ != nullptr) groups_->discard();
}

}  // namespace ranpool::live
