#pragma once

#include <memory>

#include "server/admission/books.h"
#include "server/liveness/liveness.h"
#include "server/storage/drain.h"
#include "spool/host_spool.h"

namespace ranpool::server {

/// All that a server's shards have in common.
struct Shared {
  Shared(const protocol::Settings& settings, NodeId server, node::Host& host);

  NodeId self;
  Liveness liveness;
  /// Under Policy::kDedicated each site that the map gives this server has a lane of its own.
  int lanes;
  HostBooks books;
  spool::HostSpool spool;
  std::vector<SiteWait> site_waits;  ///< by shard
  std::atomic<int> shards_with_a_lease = 0;
};

/// Does all of the protocol for the sites of one shard, on one core at a time. The arguments outlive it.
std::unique_ptr<node::Node> make_shard(const protocol::Settings& settings, int shard, node::Host& host,
                                       Shared& shared);

}  // namespace ranpool::server
