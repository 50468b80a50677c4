#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "config/deployment.h"
#include "daemon/node_options.h"
#include "live/dpdk/dpdk.h"
#include "live/port.h"
#include "live/routes.h"
#include "node/counters.h"
#include "node/seal.h"
#include "ops/network_watch.h"

namespace ranpool::daemon {

/// Throws InputError if this node cannot use the deployment's transport on this network.
void check_transport(const NodeOptions& options, const config::Deployment& deployment,
                     const live::AddressBook& book);

/// How one process is attached to the network: by UDP or by DPDK.
class Attachment {
 public:
  /// Binds its sockets, also with DPDK: one that is taken means that the node's last life is still running.
  /// The arguments outlive it.
  Attachment(const NodeOptions& options, const config::Deployment& deployment, const live::AddressBook& book);
  virtual ~Attachment() = default;

  const std::vector<live::Socket>& sockets() const { return sockets_; }
  live::Routes& routes() { return routes_; }

  /// Once, for any process but the switch. `keys` are those of a node that is started by hand.
  std::vector<live::Port*> open_ports(node::Counters& counters, const node::HeldKeys& keys);
  /// All but the nodes and their counters, once the ports are open.
  ops::NetworkWatch::Subject to_watch();
  /// Before whatever a subclass lent the ports goes.
  void close_ports() {
    probe_.reset();
    ports_.clear();
  }
  /// Forgets what has arrived so far.
  void discard() const;
  /// Takes a burst from each port. Whether any of it is from a running node of the pool, even one with other
  /// settings: only a node that runs can tell of that.
  bool hears_pool(node::Sealer& sealer) const;

 protected:
  using Ports = std::vector<std::unique_ptr<live::Port>>;

  virtual Ports make_ports(node::Counters& counters);
  /// Those that any device needs.
  live::DpdkOptions dpdk_options() const;
  live::WallNanos nap() const;

 private:
  Ports open_udp(node::Counters& counters);
  live::PathProbe::Options probe_options() const;

  const NodeOptions* options_;
  const config::Deployment* deployment_;
  const live::AddressBook* book_;
  live::Routes routes_;
  std::vector<live::Socket> sockets_;
  std::vector<live::Socket> group_sockets_;
  Ports ports_;
  std::unique_ptr<live::Card> card_;
  std::unique_ptr<live::PathProbe> probe_;
};

}  // namespace ranpool::daemon
