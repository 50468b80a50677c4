#include "live/sender.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "live/trains.h"
#include "node/pings.h"

namespace ranpool::live {
namespace {
constexpr std::size_t kSenderOffset = 4;
constexpr std::size_t kMostPartsPerSegment = 3;
// The route, and so the device, may have changed by then. A try costs one system call.
constexpr int kFlushesUntilNextTrain = 1000;
}  // namespace

Sender::Sender(const Socket& listening, const Routes& routes, node::Counters& counters)
    : host_{.host = listening.address().host},
      routes_(&routes),
      counters_(&counters),
      newest_bundle_(routes.destinations()) {
  sockets_[0].emplace(host_).set_dscp(routes.dscp());
  const auto segment = static_cast<std::uint16_t>(routes.packet_bytes());
  auto* control = new (segment_size_.bytes.data())
      cmsghdr{.cmsg_len = CMSG_LEN(sizeof segment), .cmsg_level = IPPROTO_UDP, .cmsg_type = UDP_SEGMENT};
  std::memcpy(CMSG_DATA(control), &segment, sizeof segment);
}

Sender::Packet& Sender::start(Packet::Kind kind, const sockaddr_in& address, std::uint8_t shard) {
  if (count_ == kMaxPackets) flush();
  Packet& packet = packets_[count_++];
  packet.kind = kind;
  packet.address = address;
  packet.shard = shard;
  packet.count = 0;
  packet.bytes = 0;
  packet.datagrams = 0;
  return packet;
}

void Sender::add(Routes::Destination destination, Bytes datagram) {
  if (routes_->bundles(destination) && datagram.size() <= node::kMaxBatchBytes)
    return add_to_bundle(destination, datagram);
  // No later datagram may overtake this one in an earlier bundle.
  newest_bundle_[destination] = nullptr;
  add(routes_->address(destination), datagram);
}

void Sender::add(const sockaddr_in& address, Bytes datagram) {
  if (datagram.size() > routes_->packet_bytes()) return add_pieces(address, datagram);
  const Bytes padding = padding_for(datagram, routes_->packet_bytes());
  Packet& packet = couple(address, datagram);
  ++packet.datagrams;
  if (padding.empty()) return packet.append(datagram);
  for (const Bytes part : {Bytes(kPaddedStart), datagram.subspan(1), padding}) packet.append(part);
}

Sender::Packet& Sender::couple(const sockaddr_in& address, Bytes datagram) {
  const std::uint8_t shard = datagram[node::kShardOffset];
  // A full queue drops a train whole.
  if (node::is_ping(datagram)) return start(Packet::Kind::kPing, address, shard);
  NodeId from;
  WireReader(datagram.subspan(kSenderOffset)).get(from);
  const auto waiting = std::span(packets_).first(count_);
  const auto last = std::find_if(waiting.rbegin(), waiting.rend(), [&](const Packet& packet) {
    return Address::of(packet.address) == Address::of(address) &&
           (packet.shard == shard || packet.kind == Packet::Kind::kBundle);
  });
  const std::size_t full = routes_->packet_bytes();
  if (trainless_flushes_ == 0 && last != waiting.rend() && last->kind != Packet::Kind::kBundle &&
      last->kind != Packet::Kind::kPing && last->from == from && last->bytes % full == 0 &&
      last->bytes + full <= std::min(kMaxPacketBytes, kMaxSegments * full) &&
      last->count + kMostPartsPerSegment <= kMaxBundled) {
    last->kind = Packet::Kind::kTrain;
    return *last;
  }
  Packet& packet = start(Packet::Kind::kPlain, address, shard);
  packet.from = from;
  return packet;
}

void Sender::add_to_bundle(Routes::Destination destination, Bytes datagram) {
  const std::uint8_t shard = routes_->has_shards(destination) ? datagram[node::kShardOffset] : 0;
  Packet* packet = newest_bundle_[destination];
  while (packet != nullptr && packet->shard != shard) packet = packet->older;
  if (packet == nullptr || packet->count == kMaxBundled ||
      kMaxBundleHeaderBytes + packet->bytes + datagram.size() > kMaxPacketBytes) {
    packet = &start(Packet::Kind::kBundle, routes_->address(destination), shard);
    packet->destination = destination;
    packet->older = std::exchange(newest_bundle_[destination], packet);
  }
  WireWriter(&packet->header[4 + 2 * packet->count]).put(static_cast<std::uint16_t>(datagram.size()));
  packet->append(datagram);
  ++packet->datagrams;
}

void Sender::add_pieces(const sockaddr_in& address, Bytes datagram) {
  const auto add_piece = [&](const PieceHeader& header, Bytes part) {
    Packet& train = couple(address, datagram);
    train.append(train.piece_headers[train.bytes / routes_->packet_bytes()] = header);
    train.append(part);
  };
  for_each_piece(datagram, routes_->packet_bytes(), add_piece);
  if (datagram.size() <= node::kMaxBatchBytes) return;
  parity_.for_each_piece(datagram, routes_->packet_bytes(), add_piece);
  // The next long datagram's parity takes this one's memory.
  flush();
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

void Sender::lose(const Packet& packet, int error) {
  counters_->add_unsent(std::max(packet.datagrams, 1), error);
}

void Sender::send(std::uint8_t flow, std::span<Packet* const> packets) {
  std::optional<Socket>& socket = sockets_[flow];
  try {
    if (!socket) socket.emplace(host_).set_dscp(routes_->dscp());
  } catch (const std::system_error& error) {
    for (const Packet* packet : packets) lose(*packet, error.code().value());
    return;
  }
  for (std::size_t i = 0; i < packets.size(); ++i) describe(*packets[i], headers_[i].msg_hdr);
  for (std::size_t sent = 0; sent < packets.size();) {
    // The kernel stops at a packet that it refuses, and says why only if that was the first.
    const int taken = sendmmsg(socket->number(), &headers_[sent], packets.size() - sent, MSG_DONTWAIT);
    if (taken > 0) {
      sent += taken;
      continue;
    }
    Packet& refused = *packets[sent++];
    // Older kernels cut up trains only for a device that computes checksums, and some drivers for none. But a
    // blackhole route gives EINVAL too, for the pieces as well.
    if (refused.kind == Packet::Kind::kTrain && (errno == EIO || errno == EINVAL)) {
      if (send_uncoupled(*socket, refused)) trainless_flushes_ = kFlushesUntilNextTrain;
    } else {
      lose(refused, errno);
    }
  }
}

bool Sender::send_uncoupled(const Socket& socket, Packet& train) {
  for (std::size_t part = 1; part <= train.count;) {
    msghdr piece{
        .msg_name = &train.address, .msg_namelen = sizeof(sockaddr_in), .msg_iov = &train.parts[part]};
    for (std::size_t bytes = 0; bytes < routes_->packet_bytes() && part <= train.count; ++piece.msg_iovlen)
      bytes += train.parts[part++].iov_len;
    if (sendmsg(socket.number(), &piece, MSG_DONTWAIT) < 0) {
      lose(train, errno);
      return false;
    }
  }
  return true;
}

void Sender::flush() {
  std::array<Packet*, kMaxPackets> order;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::span<Packet*> left(order.data(), std::exchange(count_, 0));
  if (trainless_flushes_ > 0 && !left.empty()) --trainless_flushes_;
  for (std::size_t i = 0; i < left.size(); ++i) {
    left[i] = &packets_[i];
    newest_bundle_[packets_[i].destination] = nullptr;
  }
  std::ranges::sort(left, {}, [&](const Packet* packet) { return std::pair(flow_of(*packet), packet); });
  while (!left.empty()) {
    const std::uint8_t flow = flow_of(*left.front());
    const auto end = std::ranges::find_if(left, [&](const Packet* one) { return flow_of(*one) != flow; });
    send(flow, {left.begin(), end});
    left = {end, left.end()};
  }
}

}  // namespace ranpool::live
