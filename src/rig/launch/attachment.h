#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "live/port.h"
#include "live/routes.h"
#include "node/counters.h"
#include "rig/launch/node_process.h"
#include "rig/wire/memif_peer.h"

namespace ranpool::rig {

/// The wire of a run with this address book.
Wire::Shape wire_shape(const Scenario& scenario, const live::AddressBook& book);

/// Throws InputError if this node cannot use the scenario's transport on this network.
void check_transport(const NodeOptions& options, const Scenario& scenario, const live::AddressBook& book);

/// How one process is attached to the network: by UDP, by DPDK, or under `ranpool run` by the wire.
class Attachment {
 public:
  /// Binds its sockets, also with DPDK: one that is taken means that the node's last life is still running.
  /// The arguments outlive it.
  Attachment(const NodeOptions& options, const Scenario& scenario, const live::AddressBook& book);

  const std::vector<live::Socket>& sockets() const { return sockets_; }
  const live::Routes& routes() const { return routes_; }
  /// Null unless the process is on it.
  const Wire* wire() const { return wire_ ? &*wire_ : nullptr; }

  /// Once, for any process but the switch.
  std::vector<live::Port*> open_ports(node::Counters& counters);
  /// Forgets what has arrived so far.
  void discard() const;

 private:
  void open_udp(node::Counters& counters);
  void open_dpdk(node::Counters& counters);
  live::WallNanos nap() const;

  const NodeOptions* options_;
  const Scenario* scenario_;
  const live::AddressBook* book_;
  live::Routes routes_;
  std::vector<live::Socket> sockets_;
  std::vector<live::Socket> group_sockets_;
  std::optional<Wire> wire_;
  std::optional<MemifEnd> memif_;
  std::vector<std::unique_ptr<live::Port>> ports_;
};

}  // namespace ranpool::rig
