#include "daemon/role.h"

#include "server/server.h"

namespace ranpool::daemon {

std::unique_ptr<node::Node> Role::make_node(NodeId node, node::Host& host, MutableBytes /*surviving*/) const {
  return server::make_server(deployment.settings, node.index(), host);
}

std::optional<live::FileDisk::Options> Role::disk(const live::AddressBook& book) const {
  if (!has_spool(options, deployment)) return std::nullopt;
  return live::FileDisk::Options{spool_folder(options), book.epoch};
}

}  // namespace ranpool::daemon
