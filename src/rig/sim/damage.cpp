#include "rig/sim/damage.h"

#include <stdexcept>

#include "rig/network/network.h"

namespace ranpool::rig::sim {
namespace {

constexpr std::size_t kLentBytes = std::size_t{64} << 20;

node::Sealer make_sealer(int sites) {
  return node::Sealer(node::Keyring::derive(node::Key{}, sites), std::make_shared<node::NonceSource>(0));
}

}  // namespace

std::vector<std::uint8_t> unsealed(const Packet& packet) {
  std::vector<std::uint8_t> datagram(packet.size());
  node::write_envelope(packet.envelope, datagram);
  std::copy(packet.messages.begin(), packet.messages.end(), datagram.begin() + node::kEnvelopeBytes);
  return datagram;
}

PacketRef Damager::damage(const PacketRef& packet, std::uint64_t how) {
  if (!sealer_) sealer_.emplace(make_sealer(sites_));
  std::vector<std::uint8_t> datagram = unsealed(*packet);
  sealer_->seal(datagram);
  apply_damage(how, datagram);
  if (sealer_->open(datagram)) throw std::logic_error("a damaged datagram passed its keyed check");
  if (!sealer_->open_head(datagram)) return packet;
  PacketRef damaged(new Packet(packet->envelope, packet->messages));
  damaged->sealed = std::move(datagram);
  return damaged;
}

DamagedParcels::DamagedParcels(int sites) : arena_(kLentBytes, 0), sealer_(make_sealer(sites)) {}

bool DamagedParcels::lend(const Packet& packet, Buffer& memory, node::Datagram& datagram) {
  memory = arena_.copy_of(packet.sealed);
  if (!memory) return false;
  datagram.messages = node::messages_of(memory.bytes());
  datagram.memory = &memory;
  datagram.unchecked = memory.data();
  return true;
}

}  // namespace ranpool::rig::sim
