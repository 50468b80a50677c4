#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "live/address_book.h"
#include "node/envelope.h"

namespace ranpool::live {

/// Where one process sends its datagrams.
class Routes {
 public:
  /// Numbers the distinct addresses from 0.
  using Destination = int;
  static constexpr Destination kNowhere = -1;

  /// `self` is any node of the process. No packet but a bundle is longer than `mtu`, with its IP header, or
  /// than any of the routes takes.
  Routes(const AddressBook& book, NodeId self, std::size_t mtu = UINT16_MAX, int dscp = 0);

  /// Lets all nodes of that kind below `count` join. Before anything sends.
  void make_room(NodeKind kind, int count);

  /// Gives an address to a spare, or to a node that the book lists by name. From any threads, while others
  /// send.
  void join(NodeId spare, Address address);
  /// Sends what is for such a node elsewhere, until it is called without an address. From any threads too.
  void divert(NodeId node, std::optional<Address> address);

  /// The switch, which copies to both receivers, or else each receiver. Either may be kNowhere.
  std::array<Destination, 2> first_hops(const node::Envelope& envelope) const;
  /// Where the network has multicast and the datagram is for two servers, it goes here instead. Each pair has
  /// a group, and each shard a port.
  std::optional<Address> group_of(const node::Envelope& envelope) const;
  /// Those of every pair that this server is in, with the book's servers and all below `servers`.
  std::vector<Address> groups_with(NodeId server, int shard, int servers = 0) const;
  Destination direct(NodeId node) const {
    const auto& of_kind = by_kind_[static_cast<std::size_t>(node.kind())];
    return static_cast<std::size_t>(node.index()) < of_kind.size()
               ? of_kind[node.index()].load(std::memory_order_acquire)
               : kNowhere;
  }

  std::size_t destinations() const { return addresses_.size(); }
  const sockaddr_in& address(Destination destination) const { return addresses_[destination].native; }
  bool bundles(Destination destination) const { return addresses_[destination].bundles; }
  bool has_shards(Destination destination) const { return addresses_[destination].has_shards; }
  /// The longest packet, without its IP and UDP headers.
  std::size_t packet_bytes() const { return packet_bytes_; }
  int dscp() const { return dscp_; }

 private:
  struct Entry {
    sockaddr_in native;
    bool bundles;
    bool has_shards;
  };

  void lead_to(NodeId node, Address address);
  Destination reserved_for(NodeId node) const;
  Entry entry_for(Address address, NodeKind kind) const;

  std::vector<Entry> addresses_;
  std::array<std::vector<std::atomic<Destination>>, 4> by_kind_;
  /// The first of two entries for each node that may join or move, so that none is written while it is in
  /// use.
  std::map<NodeId, Destination> reserved_;
  /// By kind: the first node that the book lacks, and its first entry. Those of the later ones follow.
  std::array<std::pair<int, Destination>, 4> room_{};
  /// With the address that each goes back to.
  std::map<NodeId, Address> diverted_;
  int servers_ = 0;  ///< in the book
  bool bundles_to_servers_;
  Destination switch_ = kNowhere;
  std::optional<Address> multicast_;
  bool office_through_switch_;
  bool gets_bundles_;
  std::size_t packet_bytes_;
  int dscp_;
};

}  // namespace ranpool::live
