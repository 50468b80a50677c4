#pragma once

#include <vector>

#include "protocol/outbox.h"

namespace ranpool::upper {

/// An upper node's outboxes to the servers.
class ServerLinks {
 public:
  explicit ServerLinks(protocol::Context& context) {
    links_.reserve(context.settings.servers);
    used_.reserve(context.settings.servers);
    for (int server = 0; server < context.settings.servers; ++server) {
      links_.push_back({protocol::Outbox(context, NodeId::server(server))});
    }
  }

  /// The server gets a datagram at the next flush, even if nothing is added.
  protocol::Outbox& to(NodeId server) {
    Link& link = links_[server.index()];
    if (!std::exchange(link.used, true)) used_.push_back(&link);
    return link.outbox;
  }

  void flush() {
    for (Link* link : used_) {
      link->used = false;
      if (link->outbox.empty()) link->outbox.add(protocol::Hello{true});
      link->outbox.flush();
    }
    used_.clear();
  }

 private:
  struct Link {
    protocol::Outbox outbox;
    bool used = false;
  };
  std::vector<Link> links_;
  std::vector<Link*> used_;
};

}  // namespace ranpool::upper
