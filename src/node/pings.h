#pragma once

#include "base/bytes.h"
#include "node/envelope.h"

namespace ranpool::node {

/// The types of the messages by which a site compares servers. See protocol/exam_messages.h.
inline constexpr std::uint8_t kExamPingType = 190;
inline constexpr std::uint8_t kSizedPingType = 192;

/// A ping measures the path, so it has a datagram to itself, and a transport sends that by itself. If it
/// shared the fate of a server's other traffic, the busiest server would seem to lose the most.
inline bool is_ping(Bytes datagram) {
  constexpr std::size_t kTypeOffset = kEnvelopeBytes + 1;
  return datagram.size() > kTypeOffset &&
         (datagram[kTypeOffset] == kExamPingType || datagram[kTypeOffset] == kSizedPingType) &&
         read_envelope(datagram);
}

}  // namespace ranpool::node
