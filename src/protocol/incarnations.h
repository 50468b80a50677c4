#pragma once

#include <array>
#include <vector>

#include "node/node.h"
#include "protocol/settings.h"

namespace ranpool::protocol {

struct Context;

/// Keeps every node's life rising, whatever its disk and its clock say. A node starts with its host's guess.
/// Whoever has known that life, or a later one, from another start ignores it and says so, and it takes the
/// next number. So a restart is never taken for the life before it, nor ignored for long.
class Incarnations {
 public:
  Incarnations(const Settings& settings, NodeId self);

  /// Whether the datagram is from the newest known life of its sender, and is for the node to read.
  bool is_current(Context& context, const node::Datagram& datagram);
  /// Of the node's newest known life, or 0.
  Boot boot_of(NodeId node) const { return known_[static_cast<std::size_t>(node.kind())][node.index()].boot; }

 private:
  struct Known {
    Life life = 0;
    Boot boot = 0;
  };

  void correct(Context& context, const node::Envelope& stale, Life known);

  /// By kind and index. A site hears no sites.
  std::array<std::vector<Known>, 3> known_;
  Nanos corrected_ = kLongAgo;
};

}  // namespace ranpool::protocol
