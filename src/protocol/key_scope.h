#pragma once

#include "node/node.h"

namespace ranpool::protocol {

struct Context;

/// The part of the gate that knows what a sender's key is good for.
///
/// A node that starts may have missed a revocation, and serves no site until the map's store or a peer with
/// the master has told it of them. A server hears the sites meanwhile, since they may have a block's last
/// copy. A DU's upper node may speak to the servers only of its own site.
class KeyScope {
 public:
  explicit KeyScope(node::Host& host) : revocations_(host.revocations()) {}

  bool knows_revocations() const;
  /// Before anything else is made of the datagram.
  bool covers(Context& context, const node::Datagram& datagram) const;
  /// For one from a present start. Returns whether it is not for the node to read.
  bool exchange(Context& context, const node::Datagram& datagram);

 private:
  node::Revocations* revocations_;
  std::map<NodeId, Nanos> asked_;
};

}  // namespace ranpool::protocol
