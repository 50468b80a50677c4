#pragma once

#include "protocol/port_shares.h"

/// What packets cost a server, in nanoseconds of the machine that the cost tables were measured on.
namespace ranpool::protocol {

inline constexpr Nanos kPerDatagram = 600;
inline constexpr std::int64_t kBytesPerNano = 11;

/// Of bytes that come or go in full packets.
constexpr Nanos crossing(int mtu, std::int64_t bytes) {
  return bytes / kBytesPerNano + bytes * kPerDatagram / mtu;
}
/// The bytes that cost this much.
constexpr std::int64_t bytes_crossing_in(int mtu, Nanos time) { return time * mtu / crossing(mtu, mtu); }

/// The most downlink that the upper nodes hand one server in a slot, in bytes. Receiving it takes an eighth
/// of the cores at most, of which the packets cost more than the bytes where the MTU is small.
inline std::int64_t most_handed_in(const Settings& settings) {
  return std::min(PortShares(settings).submissions,
                  bytes_crossing_in(settings.mtu, kSlotTime / 8) * settings.cores_per_server);
}

}  // namespace ranpool::protocol
