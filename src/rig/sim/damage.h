#pragma once

#include <optional>

#include "node/node.h"
#include "node/seal.h"
#include "rig/sim/packet.h"

/// An intact datagram always passes its keyed check, so the simulator seals only those that it damages.
namespace ranpool::rig::sim {

/// With its envelope, and room for its tag.
std::vector<std::uint8_t> unsealed(const Packet& packet);

/// The network's side.
class Damager {
 public:
  explicit Damager(int sites) : sites_(sites) {}

  /// What arrives in its place. It has `sealed` if the damage is in a parcel, where the head's check does not
  /// show it. Throws if the whole check does not either.
  PacketRef damage(const PacketRef& packet, std::uint64_t how);

 private:
  int sites_;
  std::optional<node::Sealer> sealer_;
};

/// A server's side, for one life. As in a live server, only whoever reads a parcel finds its damage.
class DamagedParcels {
 public:
  explicit DamagedParcels(int sites);

  /// Points the datagram at a copy of the packet's `sealed`, in `memory`. False if there is no room.
  bool lend(const Packet& packet, Buffer& memory, node::Datagram& datagram);
  node::Sealer& sealer() { return sealer_; }

 private:
  Arena arena_;
  node::Sealer sealer_;
};

}  // namespace ranpool::rig::sim
