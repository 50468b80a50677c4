#pragma once

#include <span>

#include "protocol/spread.h"
#include "upper/boots.h"

namespace ranpool::upper {

/// Which servers can vouch for a site's blocks. Each acknowledged one that the application lacks had holders
/// in two domains of the roll. A server is a *witness* while it is in the roll's boot and has not been
/// replaced. So one of them still has the block, unless the others span two domains.
struct Witnesses {
  /// `heard` is each server's boot, or 0 if it is silent.
  Witnesses(const protocol::Settings& settings, std::span<const BootTag> roll, const Boots& boots,
            std::span<const BootTag> heard)
      : others(settings) {
    for (int server = 0; server < std::ssize(heard); ++server) {
      if (!boots.may_hold(server, roll[server]) ||
          (heard[server] == roll[server] && !boots.is_retired(server)))
        continue;
      (heard[server] == 0 ? silent : restarted).push_back(NodeId::server(server));
      others.add(NodeId::server(server));
    }
  }

  bool are_enough() const { return !others.has_two_domains(); }

  std::vector<NodeId> restarted;  ///< or replaced
  std::vector<NodeId> silent;
  protocol::Spread others;  ///< both of those
};

}  // namespace ranpool::upper
