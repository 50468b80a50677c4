#pragma once

#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace ranpool::upper {

/// What an upper node has seen of each server's lives. It only ever compares the order of its own
/// observations, so that no clock's error can make a server seem to have been up, or gone, for longer.
class ServerSigns {
 public:
  explicit ServerSigns(int servers) : servers_(servers) {}

  void on_datagram(NodeId server, Life life, Nanos now) {
    if (std::exchange(servers_[server.index()].life, life) != life)
      servers_[server.index()].first_heard = now;
    on_named(server, now);
  }
  void on_named(NodeId server, Nanos now) { servers_[server.index()].last_sign = now; }

  Life life(NodeId server) const { return servers_[server.index()].life; }
  /// Its present life was heard before that time.
  bool has_run_since(NodeId server, Nanos time) const { return servers_[server.index()].first_heard < time; }
  /// It has not been heard since that time, nor named by any site.
  bool was_gone_by(NodeId server, Nanos time) const { return servers_[server.index()].last_sign < time; }

 private:
  struct Server {
    Life life = 0;
    Nanos first_heard = kNever;
    Nanos last_sign = kLongAgo;
  };
  std::vector<Server> servers_;
};

}  // namespace ranpool::upper
