#include "server/admission/work.h"

namespace ranpool::server {
namespace {

constexpr Nanos kPerBlock = 900;
constexpr Nanos kPerDatagram = 600;
constexpr std::int64_t kBytesPerNano = 11;
// Of those two, what it takes to hand verified samples to their block.
constexpr Nanos kHandedDatagram = 340;
constexpr std::int64_t kHandedBytesPerNano = 66;
// A block is checked, held, copied and relayed, where its samples are only received.
constexpr std::int64_t kPassesOverABlock = 4;

Nanos crossing(const protocol::Settings& settings, std::int64_t link_bytes) {
  return link_bytes / kBytesPerNano + link_bytes * kPerDatagram / settings.mtu;
}

}  // namespace

Nanos copying(std::int64_t block_bytes) { return kPassesOverABlock * block_bytes / kBytesPerNano; }

Nanos uplink_packets(const protocol::Settings& settings, std::int64_t link_bytes, std::int64_t block_bytes) {
  return kPerBlock + crossing(settings, link_bytes) + copying(block_bytes);
}

Nanos reading(int mtu, std::int64_t link_bytes) {
  return link_bytes / kBytesPerNano - link_bytes / kHandedBytesPerNano +
         link_bytes * (kPerDatagram - kHandedDatagram) / mtu;
}

Nanos downlink_packets(const protocol::Settings& settings, std::int64_t link_bytes) {
  return kPerBlock + crossing(settings, link_bytes);
}

Nanos receiving(std::int64_t datagram_bytes) { return kPerDatagram + datagram_bytes / kBytesPerNano; }

}  // namespace ranpool::server
