#pragma once

#include <vector>

#include "protocol/outbox.h"

namespace ranpool::upper {

/// An upper node's outboxes to the servers, and when there was last a sign of each.
class ServerLinks {
 public:
  explicit ServerLinks(protocol::Context& context) : signs_(context.settings.servers, kLongAgo) {
    links_.reserve(context.settings.servers);
    used_.reserve(context.settings.servers);
    for (int server = 0; server < context.settings.servers; ++server) {
      links_.push_back({protocol::Outbox(context, NodeId::server(server))});
    }
  }

  /// For messages about the site. The server gets a datagram at the next flush, even if nothing is added.
  protocol::Outbox& to(NodeId server, int /*site*/) {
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

  /// The server was heard, or a site named it.
  void note_sign(NodeId server, Nanos now) { signs_[server.index()] = now; }
  Nanos last_sign(NodeId server) const { return signs_[server.index()]; }

 private:
  struct Link {
    protocol::Outbox outbox;
    bool used = false;
  };
  std::vector<Link> links_;
  std::vector<Link*> used_;
  std::vector<Nanos> signs_;
};

}  // namespace ranpool::upper
