#pragma once

#include <array>
#include <numeric>

#include "base/bytes.h"

/// The kernel charges far more for a packet than for its bytes. But packets of one flow and one size, of
/// which only the last may be shorter, cross it together as a *train*: the sender's card cuts that up (GSO),
/// and the receiver's joins what it finds in a row (GRO). On the wire they are ordinary packets.
///
/// A datagram of samples ends at a whole PRB, so few are of one size. One that nearly fills a packet is
/// therefore padded to fill it. As in RTP, a bit of the first byte says so, and the last byte counts the
/// padding. Both are gone before the keyed check.
namespace ranpool::live {

/// Admission charges the link for full packets that are this empty. See protocol::link_bytes.
inline constexpr std::size_t kMostPadding = 96;

/// What an envelope or a piece starts with, and the same with one of eCPRI's reserved bits.
inline constexpr std::uint8_t kPlainStart = 0x11;
inline constexpr std::array<std::uint8_t, 1> kPaddedStart = {0x13};

/// What follows a datagram that is no longer than a packet. If anything does, it starts with kPaddedStart.
inline Bytes padding_for(Bytes datagram, std::size_t packet_bytes) {
  static constexpr auto kCounting = [] {
    std::array<std::uint8_t, kMostPadding> bytes{};
    std::iota(bytes.begin(), bytes.end(), std::uint8_t{1});
    return bytes;
  }();
  const std::size_t room = packet_bytes - datagram.size();
  return Bytes(kCounting).first(room <= kMostPadding && datagram[0] == kPlainStart ? room : 0);
}

/// Calls `visit(Bytes)` for each packet of a train, as it was before any padding. Any bytes are safe input.
template <typename Visit>
void for_each_packet(MutableBytes train, std::size_t packet_bytes, Visit visit) {
  const auto unpad = [](MutableBytes packet) -> Bytes {
    if (packet.empty() || packet[0] != kPaddedStart[0] || packet.back() == 0 ||
        packet.back() >= packet.size())
      return packet;
    packet[0] = kPlainStart;
    return packet.first(packet.size() - packet.back());
  };
  for (; train.size() > packet_bytes; train = train.subspan(packet_bytes))
    visit(unpad(train.first(packet_bytes)));
  visit(unpad(train));
}

}  // namespace ranpool::live
