#include "live/routes.h"

#include <algorithm>
#include <mutex>

namespace ranpool::live {
namespace {

std::mutex changing;

// A container's loopback may have a small MTU.
bool is_on_roomy_loopback(const AddressBook& book) {
  return !book.nodes.empty() && book.nodes.begin()->second.is_loopback() &&
         mtu_towards(book.nodes.begin()->second) >= UINT16_MAX;
}

}  // namespace

Routes::Routes(const AddressBook& book, NodeId self, std::size_t mtu, int dscp)
    : bundles_to_servers_(book.bundle),
      multicast_(book.multicast),
      office_through_switch_(book.office_through_switch),
      gets_bundles_((book.bundle || self.kind() != NodeKind::kServer) && is_on_roomy_loopback(book)),
      packet_bytes_(mtu - node::kIpUdpBytes),
      dscp_(dscp) {
  std::map<Address, Destination> known;
  const auto destination_of = [&](Address address, NodeKind kind) {
    const auto [entry, is_new] = known.emplace(address, static_cast<Destination>(known.size()));
    if (!is_new) return entry->second;
    addresses_.push_back(entry_for(address, kind));
    if (const auto route = mtu_towards(address))
      packet_bytes_ = std::min(packet_bytes_, *route - node::kIpUdpBytes);
    return entry->second;
  };
  std::map<NodeId, Destination> all;
  for (const auto& [id, address] : book.nodes) all[id] = destination_of(address, id.kind());
  const std::vector<NodeId> joining = book.may_join();
  for (const NodeId spare : joining) all.emplace(spare, kNowhere);
  std::array<std::size_t, 4> counts{};
  for (const auto& [id, destination] : all) counts.at(static_cast<std::size_t>(id.kind())) = id.index() + 1;
  servers_ = static_cast<int>(counts[static_cast<std::size_t>(NodeKind::kServer)]);
  for (std::size_t kind = 0; kind < counts.size(); ++kind) {
    room_.at(kind).first = static_cast<int>(counts.at(kind));
    by_kind_.at(kind) = std::vector<std::atomic<Destination>>(counts.at(kind));
    for (auto& destination : by_kind_.at(kind)) destination = kNowhere;
  }
  for (const auto& [id, destination] : all)
    by_kind_[static_cast<std::size_t>(id.kind())][id.index()] = destination;
  // A process keeps to one port, so that the switch's threads do not reorder what it sends.
  const auto& ports = self.kind() == NodeKind::kSite ? book.switch_uplink : book.switch_downlink;
  if (!ports.empty() && direct(self) != kNowhere)
    switch_ = destination_of(ports[direct(self) % ports.size()], NodeKind::kSwitch);
  const auto reserve = [&](NodeId node) {
    reserved_[node] = static_cast<Destination>(addresses_.size());
    addresses_.resize(addresses_.size() + 2);
  };
  for (const NodeId spare : joining) reserve(spare);
  for (const auto& [node, name] : book.names) reserve(node);
}

void Routes::make_room(NodeKind kind, int count) {
  auto& listed = by_kind_.at(static_cast<std::size_t>(kind));
  room_.at(static_cast<std::size_t>(kind)).second = static_cast<Destination>(addresses_.size());
  addresses_.resize(addresses_.size() + 2 * (count - listed.size()));
  std::vector<std::atomic<Destination>> all(count);
  for (int index = 0; index < count; ++index) all[index] = direct({kind, index});
  listed = std::move(all);
}

Routes::Destination Routes::reserved_for(NodeId node) const {
  if (const auto found = reserved_.find(node); found != reserved_.end()) return found->second;
  const auto kind = static_cast<std::size_t>(node.kind());
  const auto [first, entry] = room_.at(kind);
  return node.index() >= first && node.index() < std::ssize(by_kind_.at(kind))
             ? entry + 2 * (node.index() - first)
             : kNowhere;
}

Routes::Entry Routes::entry_for(Address address, NodeKind kind) const {
  const bool is_server = kind == NodeKind::kServer;
  return {address.native(), gets_bundles_ && (bundles_to_servers_ || !is_server) && address.is_loopback(),
          is_server};
}

void Routes::join(NodeId spare, Address address) {
  const std::scoped_lock lock(changing);
  if (const auto diverted = diverted_.find(spare); diverted != diverted_.end()) {
    diverted->second = address;
  } else {
    lead_to(spare, address);
  }
}

void Routes::divert(NodeId node, std::optional<Address> address) {
  const std::scoped_lock lock(changing);
  if (direct(node) == kNowhere) return;
  const auto usual = diverted_.try_emplace(node, Address::of(addresses_[direct(node)].native)).first;
  lead_to(node, address.value_or(usual->second));
  if (!address) diverted_.erase(usual);
}

void Routes::lead_to(NodeId node, Address address) {
  const Destination reserved = reserved_for(node);
  const Destination last = direct(node);
  if (reserved == kNowhere || (last != kNowhere && Address::of(addresses_[last].native) == address)) return;
  const Destination next = last == reserved ? last + 1 : reserved;
  addresses_[next] = entry_for(address, node.kind());
  by_kind_[static_cast<std::size_t>(node.kind())][node.index()].store(next, std::memory_order_release);
}

std::optional<Address> Routes::group_of(const node::Envelope& envelope) const {
  if (!multicast_ || !envelope.is_for_two_servers()) return std::nullopt;
  // Numbered so that a server that joins later changes no other pair's.
  const int low = std::min(envelope.to, envelope.also_to).index();
  const int high = std::max(envelope.to, envelope.also_to).index();
  return Address{multicast_->host + high * (high - 1) / 2 + low,
                 static_cast<std::uint16_t>(multicast_->port + envelope.shard)};
}

std::vector<Address> Routes::groups_with(NodeId server, int shard, int servers) const {
  std::vector<Address> groups;
  for (int other = 0; other < std::max(servers_, servers); ++other) {
    const node::Envelope envelope{
        .to = server, .also_to = NodeId::server(other), .shard = static_cast<std::uint8_t>(shard)};
    if (const auto group = group_of(envelope)) groups.push_back(*group);
  }
  return groups;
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
