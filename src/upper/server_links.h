#pragma once

#include <vector>

#include "protocol/outbox.h"

namespace ranpool::upper {

/// An upper node's outboxes to the servers' shards.
class ServerLinks {
 public:
  explicit ServerLinks(protocol::Context& context) : settings_(context.settings) {
    const int count = settings_.servers * settings_.shards;
    links_.reserve(count);
    used_.reserve(count);
    for (int index = 0; index < count; ++index) {
      links_.push_back({protocol::Outbox(context, NodeId::server(index / settings_.shards))});
      links_.back().outbox.set_shard(index % settings_.shards);
    }
  }

  /// For messages about the site. The server gets a datagram at the next flush, even if nothing is added.
  protocol::Outbox& to(NodeId server, int site) { return to_shard(server, settings_.shard_of_site(site)); }
  protocol::Outbox& to_shard(NodeId server, int shard) {
    Link& link = links_[server.index() * settings_.shards + shard % settings_.shards];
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
  const protocol::Settings& settings_;
  std::vector<Link> links_;
  std::vector<Link*> used_;
};

}  // namespace ranpool::upper
