#pragma once

#include "live/address_book.h"

/// What can be known of a network before anything is sent. All throw InputError.
namespace ranpool::live {

/// Whether two nodes exchange datagrams.
constexpr bool talk(NodeId one, NodeId other) {
  return one.kind() != other.kind() || one.kind() == NodeKind::kServer;
}

/// The first node of each other process that `self` exchanges datagrams with, or may come to. Sorted.
std::vector<NodeId> peers_of(const AddressBook& book, NodeId self);

/// Groups count up from the book's, one for each pair of servers, and ports one for each of their `queues`.
void check_multicast(const AddressBook& book, int queues);

/// For UDP beyond loopback: every route takes `mtu`, and the node's address is on `vlan`, unless that is 0.
void check_routes(const AddressBook& book, NodeId self, int mtu, int vlan);

}  // namespace ranpool::live
