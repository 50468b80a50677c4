#pragma once

#include <algorithm>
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
    Server& signs = servers_[server.index()];
    if (std::exchange(signs.life, life) != life) {
      signs.first_heard = now;
      ++starts_;
    }
    signs.last_heard = now;
  }
  void on_map(NodeId server, bool removed, Nanos now) {
    Nanos& since = servers_[server.index()].removed;
    since = removed ? std::min(since, now) : kNever;
  }

  /// How many lives it has heard, of all servers.
  std::uint64_t starts() const { return starts_; }
  /// 0 if it has not been heard.
  Life life(NodeId server) const { return servers_[server.index()].life; }
  /// Its present life was heard before that time.
  bool has_run_since(NodeId server, Nanos time) const { return servers_[server.index()].first_heard < time; }
  /// It was removed before that time, and has not been heard since. Silence alone would prove nothing: it may
  /// be serving on the other side of a split.
  bool was_gone_by(NodeId server, Nanos time) const {
    return std::max(servers_[server.index()].removed, servers_[server.index()].last_heard) < time;
  }

 private:
  struct Server {
    Life life = 0;
    Nanos first_heard = kNever;
    Nanos last_heard = kLongAgo;
    Nanos removed = kNever;
  };
  std::vector<Server> servers_;
  std::uint64_t starts_ = 0;
};

}  // namespace ranpool::upper
