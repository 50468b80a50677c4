#include "live/ethernet.h"

#include <algorithm>

namespace ranpool::live {

Mac Mac::of(NodeId node, std::uint8_t shard) {
  Mac mac{{2, 0, node.kind() == NodeKind::kServer ? shard : std::uint8_t{0}}};
  WireWriter(&mac.bytes[3])
      .put(static_cast<std::uint8_t>(node.kind()), static_cast<std::uint16_t>(node.index()));
  return mac;
}

Mac Mac::of_pair(NodeId one, NodeId other, std::uint8_t shard) {
  Mac mac{{3, shard}};
  WireWriter(&mac.bytes[2]).put(std::min(one, other), std::max(one, other));
  return mac;
}

std::array<NodeId, 2> Mac::nodes() const {
  std::array<NodeId, 2> named;
  if (is_group()) {
    WireReader(Bytes(bytes).subspan(2)).get(named[0], named[1]);
  } else if (const int index = bytes[4] << 8 | bytes[5];
             bytes[0] == 2 && bytes[3] <= static_cast<int>(NodeKind::kUpper) && index <= NodeId::kMaxIndex) {
    named[0] = NodeId(static_cast<NodeKind>(bytes[3]), index);
  }
  return named;
}

void EthernetPort::send(const node::Envelope& envelope, Bytes datagram) {
  if (envelope.also_to && options_.copies != Options::Copies::kAll) {
    if (options_.copies == Options::Copies::kToGroups && envelope.is_for_two_servers())
      return send_to(Mac::of_pair(envelope.to, envelope.also_to, envelope.shard), envelope.from, datagram);
    send_to(Mac::of(envelope.also_to, envelope.shard), envelope.from, datagram);
  }
  send_to(Mac::of(envelope.to, envelope.shard), envelope.from, datagram);
}

void EthernetPort::send_to(const Mac& to, NodeId from, Bytes datagram) {
  // From the shard's own address, so that switches learn where it is.
  const Mac own = Mac::of(from, static_cast<std::uint8_t>(queue_));
  std::array<std::uint8_t, kEthernetHeaderBytes + kVlanTagBytes + kPieceHeaderBytes> headers{};
  WireWriter out(headers.data());
  out.put_bytes(to.bytes);
  out.put_bytes(own.bytes);
  const auto tag = static_cast<std::uint16_t>(options_.priority << 13 | options_.vlan);
  if (tag != 0) out.put(std::uint16_t{0x8100}, tag);
  out.put(kEcpriEtherType);
  const std::size_t header_bytes = kEthernetHeaderBytes + (tag != 0 ? kVlanTagBytes : 0);
  // As long as over UDP, so that the switch emulator can pass it on by either.
  const std::size_t limit = options_.mtu - node::kIpUdpBytes;
  if (datagram.size() <= limit) return add_frame(Bytes(headers).first(header_bytes), datagram);
  const auto add_piece = [&](const PieceHeader& piece, Bytes part) {
    std::ranges::copy(piece, &headers[header_bytes]);
    add_frame(Bytes(headers).first(header_bytes + piece.size()), part);
  };
  for_each_piece(datagram, limit, add_piece);
  parity_.for_each_piece(datagram, limit, add_piece);
}

}  // namespace ranpool::live
