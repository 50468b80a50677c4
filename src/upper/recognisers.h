#pragma once

#include <vector>

#include "node/known_map.h"
#include "protocol/spread.h"

namespace ranpool::upper {

/// The servers that have answered an upper node, such as those that take this start of it for the present
/// one.
class Recognisers {
 public:
  /// The settings outlive it.
  explicit Recognisers(const protocol::Settings& settings) : settings_(settings), has_(settings.servers) {}

  void add(NodeId server) { has_[server.index()] = true; }
  bool has(NodeId server) const { return has_[server.index()]; }

  /// One domain may have been down while this start was replaced, or may forget what it was told, so it takes
  /// two. A pool of two must deliver with one dead.
  bool are_enough(const node::Members& members) const {
    protocol::Spread heard(settings_);
    protocol::Spread silent(settings_);
    for (int index = 0; index < settings_.servers; ++index) {
      const NodeId server = NodeId::server(index);
      if (has(server)) heard.add(server);
      if (!has(server) && !members.of(server).is_idle()) silent.add(server);
    }
    return heard.has_two_domains() || (!heard.is_empty() && !silent.has_two_domains());
  }

 private:
  const protocol::Settings& settings_;
  std::vector<bool> has_;
};

}  // namespace ranpool::upper
