#pragma once

#include "base/time.h"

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

}  // namespace ranpool::protocol
