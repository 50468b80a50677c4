#pragma once

#include <deque>
#include <vector>

#include "protocol/outbox.h"

namespace ranpool::upper {

/// An upper node's outboxes to the servers' shards.
class ServerLinks {
 public:
  explicit ServerLinks(protocol::Context& context) : context_(context), settings_(context.settings) {
    grow();
  }
  void grow() {
    const int count = settings_.servers * settings_.shards;
    used_.reserve(count);
    for (auto index = static_cast<int>(links_.size()); index < count; ++index) {
      links_.push_back({protocol::Outbox(context_, NodeId::server(index / settings_.shards))});
      links_.back().outbox.set_shard(index % settings_.shards);
    }
  }

  /// For messages about the site. The server gets a datagram at the next flush, even if nothing is added.
  protocol::Outbox& to(NodeId server, int site) { return to_shard(server, settings_.shard_of_site(site)); }
  protocol::Outbox& to_shard(NodeId server, int shard) {
    Link& link = link_to(server, shard);
    if (!std::exchange(link.used, true)) used_.push_back(&link);
    return link.outbox;
  }

  void on_heard(NodeId server, int shard) { link_to(server, shard).heard = context_.now; }

  void flush() {
    for (Link* link : used_) {
      link->used = false;
      // Submissions come whether it is heard or not, so it cannot tell by itself.
      const bool is_heard = context_.now <= link->heard + kUnheardAfter;
      if (link->outbox.empty() || !is_heard) link->outbox.add(protocol::Hello{is_heard});
      link->outbox.flush();
    }
    used_.clear();
  }

 private:
  static constexpr Nanos kUnheardAfter = millis(10);
  struct Link {
    protocol::Outbox outbox;
    Nanos heard = kLongAgo;
    bool used = false;
  };

  Link& link_to(NodeId server, int shard) {
    return links_[server.index() * settings_.shards + shard % settings_.shards];
  }

  protocol::Context& context_;
  const protocol::Settings& settings_;
  std::deque<Link> links_;
  std::vector<Link*> used_;
};

}  // namespace ranpool::upper
