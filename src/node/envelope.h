#pragma once

#include <cstddef>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace ranpool::node {

/// Every datagram is an envelope (an eCPRI vendor message), then further eCPRI messages, then a tag: the
/// keyed check over all that precedes it. Nodes write and read all but the nonce and the tag, which are the
/// runtime's. The boot takes no room of its own: it is the first salt of the sender's nonces.
struct Envelope {
  NodeId from;
  NodeId to;
  NodeId also_to;  ///< a second receiver, or nobody. The network copies the datagram
  Life life = 0;
  std::uint32_t fingerprint = 0;  ///< of the sender's protocol version and settings
  Nanos sent = 0;
  std::uint8_t shard = 0;  ///< which of a server's queues it goes to, at either receiver
  Boot boot = 0;

  // What the receiver has found out. Neither is on the wire.
  std::uint16_t keying = 0;  ///< as in HeldKeys::Pair
  /// It cannot be a copy of one that has come before. Only such a datagram shows that its sender is there.
  bool is_fresh = true;

  bool is_for(NodeId node) const { return to == node || also_to == node; }
  bool is_for_two_servers() const {
    return to.kind() == NodeKind::kServer && also_to.kind() == NodeKind::kServer && to != also_to;
  }
};

inline constexpr std::size_t kEnvelopeBytes = 44;
/// Where a Nonce lies: its series, and then its salt and count.
inline constexpr std::size_t kSeriesOffset = 10;
inline constexpr std::size_t kNonceOffset = 28;
inline constexpr std::size_t kNonceBytes = 12;
/// Where the kernel or a NIC finds the shard. Three bytes follow it: how far the salt has risen.
inline constexpr std::size_t kShardOffset = 40;
inline constexpr std::uint32_t kMostSaltRise = 0xFF'FFFF;
inline constexpr std::size_t kTagBytes = 16;

/// The longest datagram, tag included. Only links inside the office carry any longer than the MTU allows.
inline constexpr std::size_t kMaxDatagramBytes = 270'000;
/// Messages share a datagram up to this length. A *long* one, beyond it, is for one entry that needs it.
inline constexpr std::size_t kMaxBatchBytes = 60'000;
/// IPv4 and UDP headers, which count against the MTU.
inline constexpr std::size_t kIpUdpBytes = 28;
/// What a datagram takes of a link beyond its own bytes: IPv4, UDP, Ethernet framing and the gap.
inline constexpr std::size_t kLinkOverheadBytes = kIpUdpBytes + 38;

/// `out` has at least kEnvelopeBytes.
void write_envelope(const Envelope& envelope, MutableBytes out);
std::optional<Envelope> read_envelope(Bytes datagram);

}  // namespace ranpool::node
