#pragma once

#include "config/deployment.h"
#include "daemon/attachment.h"
#include "daemon/process_facts.h"
#include "daemon/spool_folder.h"
#include "daemon/state/node_memory.h"
#include "node/node.h"
#include "protocol/edition.h"

namespace ranpool::daemon {

/// What a process is made of beside the daemon: a MAC and radio, an application or a decoder. As it is, it is
/// a server.
class Role {
 public:
  /// The arguments outlive it. The process completes the deployment from the address book.
  Role(const NodeOptions& node_options, config::Deployment& of) : options(node_options), deployment(of) {}
  virtual ~Role() = default;

  /// Of what outlives the node's crashes.
  virtual std::size_t surviving_bytes(NodeId /*node*/) const { return 0; }
  /// What the last release had, if that was less. It is kept as the start, and zeros follow.
  virtual std::size_t released_surviving_bytes(NodeId node) const { return surviving_bytes(node); }
  /// Whether the node can go on from this memory of another size. It is kept whole, and grows as above.
  virtual bool describes_itself(NodeId /*node*/, Bytes /*surviving*/) const { return false; }
  /// Further parts of the state.
  virtual std::vector<Need> other_needs() const { return {}; }

  /// One life. `surviving` is zeroed before the first, and otherwise as the last one left it.
  virtual std::unique_ptr<node::Node> make_node(NodeId node, node::Host& host, MutableBytes surviving) const;
  /// For each of a server's cores.
  virtual std::unique_ptr<phy::Phy> make_phy() const { return phy::make_phy(deployment.settings.phy); }
  virtual std::unique_ptr<Attachment> attach(const live::AddressBook& book) const {
    return std::make_unique<Attachment>(options, deployment, book);
  }
  /// Nothing for a node that has no use for a disk.
  virtual std::optional<live::FileDisk::Options> disk(const live::AddressBook& book) const;
  /// Once a second, off the slot path, and when the nodes have `stopped`.
  virtual void add_facts(const NodeMemory& /*memory*/, bool /*stopped*/, ProcessFacts& /*facts*/) const {}

  const NodeOptions& options;
  config::Deployment& deployment;
  protocol::TellProgram tell;  ///< empty if the program keeps the sites and carriers of its start
};

}  // namespace ranpool::daemon
