#include "live/routes.h"

#include <algorithm>

namespace ranpool::live {

Routes::Routes(const AddressBook& book, NodeId self, std::size_t mtu)
    : office_through_switch_(book.office_through_switch),
      gets_bundles_(book.bundle || self.kind() != NodeKind::kServer),
      packet_bytes_(mtu - node::kIpUdpBytes) {
  std::map<Address, Destination> known;
  const auto destination_of = [&](Address address, NodeKind kind) {
    const auto [entry, is_new] = known.emplace(address, static_cast<Destination>(known.size()));
    const bool bundles = gets_bundles_ && (book.bundle || kind != NodeKind::kServer) && address.is_loopback();
    if (is_new) addresses_.push_back({address.native(), bundles, kind == NodeKind::kServer});
    return entry->second;
  };
  for (const auto& [id, address] : book.nodes) {
    auto& of_kind = by_kind_[static_cast<std::size_t>(id.kind())];
    of_kind.resize(id.index() + 1, kNowhere);
    of_kind.back() = destination_of(address, id.kind());
  }
  // A process keeps to one port, so that the switch's threads do not reorder what it sends.
  const auto& ports = self.kind() == NodeKind::kSite ? book.switch_uplink : book.switch_downlink;
  if (!ports.empty() && direct(self) != kNowhere)
    switch_ = destination_of(ports[direct(self) % ports.size()], NodeKind::kSwitch);
}

std::array<Routes::Destination, 2> Routes::first_hops(const node::Envelope& envelope) const {
  const bool fronthaul = envelope.from.kind() == NodeKind::kSite || envelope.to.kind() == NodeKind::kSite ||
                         envelope.also_to.kind() == NodeKind::kSite;
  if (switch_ != kNowhere && (fronthaul || office_through_switch_)) return {switch_, kNowhere};
  const Destination first = direct(envelope.to);
  const Destination second = direct(envelope.also_to);
  return {first, second == first ? kNowhere : second};
}

}  // namespace ranpool::live
