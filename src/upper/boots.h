#pragma once

#include <vector>

#include "protocol/context.h"
#include "upper/lines.h"

namespace ranpool::upper {

/// What an upper node knows of the pool now: the map, and each server's boot. Its ticks are the time of all
/// that waits, so a stall of this node or a step of its clock makes nobody silent.
class Boots {
 public:
  /// It outlives this.
  explicit Boots(protocol::Context& context)
      : known_(context.host.known_map()), servers_(context.settings.servers) {}

  static BootTag tag_of(Boot boot) { return std::max(static_cast<BootTag>(boot ^ boot >> 32), 1U); }

  void on_heard(NodeId server, Boot boot) {
    Server& its = servers_[server.index()];
    its.heard = now_;
    if (std::exchange(its.boot, tag_of(boot)) != its.boot) ++changes_;
  }
  /// Once a slot.
  void tick() {
    ++now_;
    if (const std::uint64_t changes = known_.changes(); std::exchange(map_changes_, changes) == changes)
      return;
    members_ = known_.members();
    for (int index = 0; index < std::ssize(servers_); ++index) {
      const bool is_idle = members_.of(NodeId::server(index)).is_idle();
      if (std::exchange(servers_[index].is_idle, is_idle) != is_idle) ++changes_;
    }
  }

  Slot now() const { return now_; }
  /// Moves with `of` and `is_idle`.
  std::uint64_t changes() const { return changes_; }
  const node::Members& members() const { return members_; }
  /// 0 until this life has heard the server.
  BootTag of(int server) const { return servers_[server].boot; }
  /// Drained or out, so that it may be stopped at any time.
  bool is_idle(int server) const { return servers_[server].is_idle; }
  /// In slots. A server that serves greets each upper node every 50 ms.
  Slot silence_of(int server) const { return now_ - servers_[server].heard; }
  bool has_heard_all() const {
    return std::ranges::all_of(servers_, [](const Server& its) { return its.is_idle || its.boot != 0; });
  }

 private:
  struct Server {
    BootTag boot = 0;
    bool is_idle = false;
    Slot heard = 0;
  };

  const node::KnownMap& known_;
  std::vector<Server> servers_;
  node::Members members_;
  std::uint64_t map_changes_ = UINT64_MAX;
  std::uint64_t changes_ = 0;
  Slot now_ = 0;
};

}  // namespace ranpool::upper
