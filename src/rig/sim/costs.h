#pragma once

#include <cstddef>

#include "base/prices.h"

/// What a simulated server pays for everything but the physical layer, whose steps bring their own costs.
/// journal/simulator.md says where each figure comes from. They are before any price: see base/prices.h.
namespace ranpool::rig::sim {

struct DatagramCost {
  Nanos each = 0;
  double per_byte = 0;

  constexpr Nanos of(std::size_t bytes) const {
    return each + static_cast<Nanos>(per_byte * static_cast<double>(bytes));
  }
  constexpr DatagramCost at(double price_each, double price_per_byte) const {
    return {at_price(price_each, each), price_per_byte * per_byte};
  }
};

/// What a round pays outside its turn.
struct TransportCost {
  Nanos poll = 0;
  DatagramCost receive;  ///< the copy, if there is one, and the keyed check
  DatagramCost send;
  /// For each packet. With bundles that is one for each destination in a round, and the whole fronthaul is
  /// one.
  Nanos packet = 0;
};
inline constexpr TransportCost kUdpCost{400, {330, 0.09}, {100, 0.13}, 3500};
inline constexpr TransportCost kDpdkCost{50, {130, 0.05}, {140, 0.06}, 0};

/// The kernel's part is what a transport costs beyond DPDK, and no price changes that.
constexpr Nanos cost_of(const TransportCost& transport, DatagramCost TransportCost::*way, double price,
                        std::size_t bytes) {
  const Nanos own = (kDpdkCost.*way).of(bytes);
  return (transport.*way).of(bytes) - own + at_price(price, own);
}

/// Taking a step from the queue, fetching its job from another core's cache, and completing it.
inline constexpr Nanos kStepCost = 500;
/// A reader takes this many packets at once. It and the round that hands them in each pay for a step.
inline constexpr std::size_t kReadPackets = 32;
/// The LDPC cost table is for warm caches and a core to itself. In a running server the work takes this much
/// longer.
inline constexpr double kLdpcSlowdown = 1.08;

// In the node's turn, which is on one core at a time for each shard.
inline constexpr Nanos kTurnCost = 500;
inline constexpr DatagramCost kHandleCost{700, 0.2};  ///< from a server
/// From a site or an upper node. Its samples and blocks stay where they are.
inline constexpr DatagramCost kKeepCost{340, 0.015};
inline constexpr DatagramCost kComposeCost{100, 0.15};
inline constexpr Nanos kSubmitCost = 80;
inline constexpr Nanos kJobDoneCost = 280;
/// Reading, ranking and refusing a plan's entry, and reading one as standby.
inline constexpr Nanos kRefusalCost = 300;

/// A socket's buffer, and what the kernel counts for a datagram beyond its bytes.
inline constexpr std::size_t kSocketBytes = std::size_t{8} << 20;
inline constexpr std::size_t kSocketOverheadBytes = 576;

}  // namespace ranpool::rig::sim
