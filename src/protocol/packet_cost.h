#pragma once

#include <cmath>

#include "base/prices.h"
#include "protocol/port_shares.h"

/// What packets cost a server, in nanoseconds of the reference server: see base/prices.h.
namespace ranpool::protocol {

inline constexpr Nanos kPerDatagram = 600;
inline constexpr std::int64_t kBytesPerNano = 11;

/// Of bytes that come or go in full packets, before any price.
constexpr Nanos crossing(int mtu, std::int64_t bytes) {
  return bytes / kBytesPerNano + bytes * kPerDatagram / mtu;
}

/// On UDP, these shares of the tables are the kernel's, and no price changes them. Admission cannot tell its
/// transport, so it starts from that one's cost, and learns if packets are cheaper.
inline constexpr double kKernelsOfReceiving = 0.4;
inline constexpr double kKernelsOfSending = 0.7;
inline Nanos to_receive(double price, Nanos by_table) {
  return at_price(std::lerp(price, 1.0, kKernelsOfReceiving), by_table);
}
inline Nanos to_send(double price, Nanos by_table) {
  return at_price(std::lerp(price, 1.0, kKernelsOfSending), by_table);
}

inline Nanos downlink_crossing(int mtu, std::int64_t bytes) {
  return to_receive(kPrices.downlink, crossing(mtu, bytes));
}

/// The most downlink that the upper nodes hand one server in a slot, in bytes. Receiving it takes an eighth
/// of the cores at most, of which the packets cost more than the bytes where the MTU is small.
/// It takes no price, since what is handed in must be encoded and sent too.
inline std::int64_t most_handed_in(const Settings& settings) {
  return std::min(
      PortShares(settings).submissions,
      kSlotTime / 8 * settings.mtu / crossing(settings.mtu, settings.mtu) * settings.cores_per_server);
}

}  // namespace ranpool::protocol
