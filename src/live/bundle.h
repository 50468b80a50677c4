#pragma once

#include "base/wire.h"

/// On loopback the sender runs both halves of the kernel's network stack, about 2.5 us for each packet of
/// any size. So datagrams that leave together for one loopback address travel in one packet, as they would
/// share one doorbell of a network card: a mark, their shard, their count, each one's length, then the
/// datagrams. Each keeps its own envelope and keyed check, and the switch queues and charges each by itself.
namespace ranpool::live {

/// No eCPRI message starts so: its revision would be 0.
inline constexpr std::uint16_t kBundleMark = 0x0B0D;
inline constexpr std::size_t kBundleShardOffset = 2;
inline constexpr std::size_t kMaxBundled = 126;
inline constexpr std::size_t kMaxBundleHeaderBytes = 4 + 2 * kMaxBundled;
/// The most that UDP over IPv4 carries.
inline constexpr std::size_t kMaxPacketBytes = 65'507;

/// Calls `visit(Bytes)` for each datagram of a packet. What is not a well-formed bundle counts as one.
template <typename Visit>
void for_each_datagram(Bytes packet, Visit visit) {
  WireReader body(packet);
  std::uint16_t mark = 0;
  std::uint8_t shard = 0;
  std::uint8_t count = 0;
  Bytes table;
  if (!body.get(mark, shard, count) || mark != kBundleMark || count == 0 || count > kMaxBundled ||
      !body.get_bytes(std::size_t{2} * count, table)) {
    return visit(packet);
  }
  WireReader lengths(table);
  for (std::uint16_t length = 0; lengths.get(length);) {
    Bytes datagram;
    if (!body.get_bytes(length, datagram)) return visit(body.rest());
    visit(datagram);
  }
}

}  // namespace ranpool::live
