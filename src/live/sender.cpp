#include "live/sender.h"

#include <netinet/udp.h>

#include <cerrno>
#include <cstring>

namespace ranpool::live {

Sender::Sender(const Socket& listening, const Routes& routes, node::Counters& counters)
    : socket_(Address{.host = listening.address().host}),
      routes_(&routes),
      counters_(&counters),
      newest_bundle_(routes.destinations()) {
  const auto segment = static_cast<std::uint16_t>(routes.packet_bytes());
  auto* control = new (segment_size_.bytes.data())
      cmsghdr{.cmsg_len = CMSG_LEN(sizeof segment), .cmsg_level = IPPROTO_UDP, .cmsg_type = UDP_SEGMENT};
  std::memcpy(CMSG_DATA(control), &segment, sizeof segment);
}

Sender::Packet& Sender::start(Packet::Kind kind, const sockaddr_in& address) {
  if (count_ == kMaxPackets) flush();
  Packet& packet = packets_[count_++];
  packet.kind = kind;
  packet.address = address;
  packet.count = 0;
  packet.bytes = 0;
  return packet;
}

void Sender::add(Routes::Destination destination, Bytes datagram) {
  if (routes_->bundles(destination)) return add_to_bundle(destination, datagram);
  add(routes_->address(destination), datagram);
}

void Sender::add(const sockaddr_in& address, Bytes datagram) {
  if (datagram.size() > routes_->packet_bytes()) return add_pieces(address, datagram);
  start(Packet::Kind::kPlain, address).append(datagram);
}

void Sender::add_to_bundle(Routes::Destination destination, Bytes datagram) {
  const std::uint8_t shard = routes_->has_shards(destination) ? datagram[node::kShardOffset] : 0;
  Packet* packet = newest_bundle_[destination];
  while (packet != nullptr && packet->shard != shard) packet = packet->older;
  if (packet == nullptr || packet->count == kMaxBundled ||
      kMaxBundleHeaderBytes + packet->bytes + datagram.size() > kMaxPacketBytes) {
    packet = &start(Packet::Kind::kBundle, routes_->address(destination));
    packet->destination = destination;
    packet->shard = shard;
    packet->older = std::exchange(newest_bundle_[destination], packet);
  }
  WireWriter(&packet->header[4 + 2 * packet->count]).put(static_cast<std::uint16_t>(datagram.size()));
  packet->append(datagram);
}

void Sender::add_pieces(const sockaddr_in& address, Bytes datagram) {
  Packet* train = nullptr;
  for_each_piece(datagram, routes_->packet_bytes(), [&](const PieceHeader& header, Bytes part) {
    if (train == nullptr || !sends_trains_ || train->count == 2 * kMaxSegments ||
        train->bytes + header.size() + part.size() > kMaxPacketBytes) {
      train = &start(Packet::Kind::kPlain, address);
    } else {
      train->kind = Packet::Kind::kTrain;
    }
    train->append(train->piece_headers[train->count / 2] = header);
    train->append(part);
  });
}

void Sender::describe(Packet& packet, msghdr& header) {
  header = {.msg_name = &packet.address,
            .msg_namelen = sizeof(sockaddr_in),
            .msg_iov = &packet.parts[1],
            .msg_iovlen = packet.count};
  if (packet.kind == Packet::Kind::kTrain) {
    header.msg_control = &segment_size_;
    header.msg_controllen = sizeof segment_size_;
  } else if (packet.kind == Packet::Kind::kBundle && packet.count > 1) {
    WireWriter(packet.header.data()).put(kBundleMark, packet.shard, static_cast<std::uint8_t>(packet.count));
    packet.parts[0] = {packet.header.data(), 4 + 2 * packet.count};
    --header.msg_iov;
    ++header.msg_iovlen;
  }
}

void Sender::flush() {
  for (int i = 0; i < count_; ++i) {
    newest_bundle_[packets_[i].destination] = nullptr;
    describe(packets_[i], headers_[i].msg_hdr);
  }
  for (int sent = 0; sent < count_;) {
    // The kernel stops at a packet that it refuses, and says why only if that was the first.
    const int taken = sendmmsg(socket_.number(), &headers_[sent], count_ - sent, MSG_DONTWAIT);
    if (taken > 0) {
      sent += taken;
      continue;
    }
    const Packet& refused = packets_[sent++];
    // Older kernels cut up trains only for a device that computes checksums.
    if (refused.kind == Packet::Kind::kTrain && errno == EIO) sends_trains_ = false;
    counters_->add_unsent(refused.kind == Packet::Kind::kBundle ? static_cast<int>(refused.count) : 1, errno);
  }
  count_ = 0;
}

}  // namespace ranpool::live
