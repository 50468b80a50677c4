#include "daemon/role.h"

#include "server/server.h"

namespace ranpool::daemon {

std::unique_ptr<node::Node> Role::make_node(NodeId node, node::Host& host, MutableBytes /*surviving*/) const {
  return server::make_server(deployment.settings, node.index(), host);
}

std::optional<live::FileDisk::Options> Role::disk(const live::AddressBook& book) const {
  if (options.node.kind() != NodeKind::kServer) return std::nullopt;
  return live::FileDisk::Options{.folder = spool_folder(options),
                                 .epoch = book.epoch,
                                 .is_written = has_spool(options, deployment),
                                 .recycles_files = deployment.settings.acks_after_disk()};
}

}  // namespace ranpool::daemon
